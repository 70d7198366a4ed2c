# Comparison with 613eebc

Commit 6bb6533 has quotas, snapshots and the block cache. It precedes late votes and the mount's state machine. Ordinary release builds, median (range) of three alternating runs on 32 cores,
whose virtual CPUs waited for 18 to 75 s in runs of about 100 s. The commands are `scripts/measure-performance`, `measure-file-contents` and `measure-mount`.

| Measure | 613eebc | 6bb6533 |
|---|---|---|
| `climate`, 16 servers, 3 million files, 10 s, thousands per second | 209 (198 to 224) | 213 (213 to 226) |
| Write of 4 KiB, µs | 2,732 (2,552 to 2,803) | 76 (61 to 95) |
| Write of 1 MiB | 8,273 (8,265 to 8,294) | 1,739 (1,601 to 1,795) |
| Sequential read of 4 KiB | 73 (70 to 73) | 32 (21 to 39) |
| Sequential read of 1 MiB | 693 (659 to 717) | **1,192** (1,022 to 1,227) |
| First open and read | 1,271 (1,222 to 1,274) | **1,664** (1,512 to 2,131) |
| Second open and read | 808 (728 to 829) | 325 (238 to 381) |
| Random re-read of 4 KiB, `O_RDONLY` | 361 (339 to 390) | 41 (33 to 43) |
| The same, `O_RDWR` | 347 (321 to 362) | 21 (17 to 24) |
| Append beside `tail -F` | 2,948 (2,613 to 3,483) | 2,637 (2,355 to 2,960) |
| Interleaved shared write | 1,881 (1,863 to 1,950) | 1,977 (1,801 to 2,089) |
| `stat` at depth 6 | 299 (289 to 326) | **384** (322 to 393) |
| `tar -x` of 200 files, ms | 1,500 (1,424 to 1,800) | 1,249 (1,247 to 1,403) |
| Ten `ls -lR` | 1,255 (1,158 to 1,347) | **1,456** (1,386 to 1,639) |
| Five `diff -r` | 1,847 (1,657 to 1,947) | 1,166 (1,103 to 1,294) |
| An idle mount's resident memory, MiB | 73 (73 to 75) | 37 |

The bold figures are regressions. Beside `tail -F`, each append still took 15 metadata requests.

Commit 4e1cdd2, with late votes turned off, has the state machine and no cached entries. The method is the same, with 2,000 lines in the log.

| Measure | 613eebc | 4e1cdd2 |
|---|---|---|
| Append beside `tail -F`, µs | 3,780 (3,335 to 3,882) | 983 (857 to 988) |
| Interleaved shared write | 1,914 (1,792 to 2,586) | 1,198 (1,196 to 1,231) |
| `stat` at depth 6 | 331 (328 to 342) | 316 (311 to 338) |
| `tar -x` of 200 files, ms | 1,752 (1,547 to 1,774) | 1,066 (1,015 to 1,137) |
| Ten `ls -lR` | 1,261 (1,097 to 1,284) | 1,331 (1,072 to 1,431) |
| Five `diff -r` | No result | 881 (854 to 917) |
| `climate` on 16 servers and 16 mounts, cross-server operations per second | 8,413 (7,678 to 8,635) | **7,624** (7,214 to 7,687) |

A timeout of 40 s ended the run of 613eebc during `diff`. The last row is from a separate comparison, and is **a regression of 9%**, although the mounts' CPU time per operation is the same, about 550 µs.
Its cause is unknown. `climate` opens files with `O_RDWR`, so compare the requests and waits of an open and a close first.

## File contents at 72125e29

Three alternating runs of `scripts/measure-file-contents --line-count 4000`, with temporary timers in the shared write. In the third run of 613eebc the virtual CPUs waited for 38 s, so the ratios use its fastest run.

| µs | 613eebc | 72125e29 | Speed ratio | Floor |
|---|---|---|---|---|
| Random re-read, `O_RDONLY` | 354, 399, 1,549 | 17, 22, 16 | 21 | One request: 12 to 22 |
| The same, `O_RDWR` | 338, 356, 1,226 | 18, 25, 17 | 19 | The same |
| Append beside `tail -F` | 3,756, 4,961, 7,185 | 454, 607, 503 | 7.5 | [Four messages and a notification](followed-logs.md#the-floor) |
| Interleaved shared write | 2,007, 2,349, 1,832 | 1,223, 1,544, 1,396 | 1.3 | [Two durable steps](shared-write-latency.md#ior-hard-on-one-machine) |
| First open and read | 1,405, 1,676, 1,321 | 1,828, 1,573, 1,708 | **0.77** | A lookup, the subscription's log write of about 1,000, and the read |
| First sequential read of 1 MiB | 608, 688, 1,466 | 1,106, 1,234, 1,158 | **0.53** | The kernel's allocation of the pages. A read from them takes 431 to 499 |

**Two changes gained nothing measurable.** An open now subscribes while it reads the file's state, and the first open had taken 1,664 µs before. A read-ahead of 4 MiB gave 1,228, 1,226 and 1,092 µs, and one of 16 MiB 1,711, 1,122 and 1,193,
so the earlier gain of 20% on a loaded machine was noise or CPU contention.

**Counts at 184bbd76,** for `dd bs=1M` of a file of 256 MiB that another mount has written, twice each on a loaded machine:

| Per MiB | 613eebc | 184bbd76 |
|---|---|---|
| `read` calls of the mount, which are about its requests | 1.2 | 2.2: a GETATTR and a READ |
| CPU time of the mount, µs | 1,290 and 1,370 | 1,300 and 1,310 |
| CPU time of `dd`, µs | 54 and 56 | 551 and 646 |

So the whole regression is in the reader's kernel time. In its profile, 67% allocates, zeroes and charges pages of 4 KiB, and 22% is the second copy. Only a direct handle avoids those, and the mount must choose one at the open,
before it knows whether the program will map the file. `O_DIRECT` and `O_RDWR` descriptors keep the direct path. A first open waits for its subscription's log write, without which a writer could miss this mount after a failover. Both stay.

**A warm `import numpy, xarray`** sent about 55,000 requests. 50,000 were LOOKUP and GETATTR, nearly all of path walks. 1,030 files took an OPEN, a FLUSH and a RELEASE each, 920 an `ioctl`, and none a READ. So that row depends on the walks.

Commit d0c30224 has late votes, the committed profile, shorter pacing and the mount's short walk steps. Median (range) of three alternating runs on 32 cores, with 16 servers and three replicas. The library's rows have
10 million files and windows of 8 s. The virtual CPUs waited for 2 to 5 s in runs of 100 s, but for 44 s in the first run of 613eebc. No answer was wrong, and fsck was clean.

| Measure | 613eebc | d0c30224 |
|---|---|---|
| `climate` through 16 mounts, as the directories' owner, cross-server operations per second | 8,360 (6,677 to 8,759) | 10,995 (10,931 to 11,034) |
| The mounts' CPU time per operation, µs | 574 (557 to 660) | 393 (391 to 393) |
| `climate`, closed loop, thousands per second | 237 (237 to 242) | 263 (261 to 266) |
| Its p99 at 90,000 per second, ms | 15.6 (15.6 to 16.8) | 8.9 (7.6 to 9.4) |
| At 140,000 | 26.5 (26.0 to 31.2) | 16.5 (13.6 to 18.7) |
| `populate`, thousands per second | 805 (704 to 852) | 984 (939 to 990) |
