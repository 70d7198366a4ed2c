# Figures before 0.3.0

The manual had these figures until [those of 0.3.0](release-0.3.0-figures.md) replaced them. Each names its commit.

## One machine

16 metadata servers with default settings (three replicas, 64 shards) and the generator, with 64 clients, share a KVM guest with 32 AMD EPYC
cores, 125 GiB of memory and one virtual disk. Cells give the median and range of three runs of commit 0bcdf4a, each on a new cluster with
20 million files. No answer was wrong, and fsck was clean after each run.

| Workload | Thousands per second | p99 of cross-server operations, ms |
|---|---|---|
| `climate` in a closed loop, cross-server operations | 250 (248 to 251) | 65 (65 to 67) |
| The same at a fixed rate | 60 | 15.5 (14.7 to 16.0) |
| `populate` | 895 (887 to 920) | 40 (39 to 40) |

A server's memory peaked at 788 MiB. The host had other guests: the virtual CPUs together waited for at most 0.09 cores. The timed windows
of `climate` last 8 and 10 s, so its figures are not those of sustained load.
Commit d7b9d99, whose default is one shard per server, reached 330,000 per second in alternating runs, and a p99 of 10.5 ms at the fixed rate:
see [the comparison](comparison-with-format-2.md).

```sh
cargo build --release
target/release/varve cluster start --dir cluster --metadata-servers 16 --data-servers 0
export VARVE_CONFIG=cluster/cluster.toml THREADS=12
DURATION=8 scripts/measure-performance populate climate=closed
PROCESSES=3072 CLIMATE_DURATION=10 scripts/measure-performance climate=60000 fsck
```

Each run then timed one command at a time on an empty cluster with 16 metadata servers, four data servers and two copies of contents.
The mount's tree has 1,000 files with a median size of 4 KiB, below four levels of directories with four subdirectories each.
Most of these files, and all that `varve cp` copies, are small enough for their inodes to hold their contents.
At that commit, a mount still used the kernel's page cache. It now reads a file from its servers again after its last `close`, and the
rows for the mount have not been measured since.

| Command | Time |
|---|---|
| On a mount: `tar -x` of the tree | 7.34 s (6.69 to 7.70) |
| `ls -lR`, repeated | 1.13 s (1.10 to 1.28) |
| On the mount: `diff -r` against the local tree, repeated | 1.28 s (1.28 to 1.39) |
| `stat` of one of its files, mean of 5,000 calls | 354 µs (348 to 397) |
| `dd bs=4k` of a 64 MiB file that was just read | 0.36 s (0.36 to 0.37) |
| `rm -r` of the tree | 1.72 s (1.69 to 1.99) |
| Without a mount: `varve cp -aT` of 20,000 files of 4 KiB in 200 directories | 2.17 s (2.16 to 2.22) |
| The same again, with no file changed | 1.97 s (1.93 to 2.05) |
| The same again with `--quick` | 1.23 s (1.21 to 1.25) |

### Since version 0.2.0

The fixes in the changelog's "Unreleased" part have these costs. Six metadata servers and four data servers with default settings, two mounts and the generator share a
KVM guest with 32 AMD EPYC cores. Cells give the median and range of three alternating runs, each on a new cluster. The tree is `crates/` of 8f045c8.

| Measure | 8f045c8 | 3b5b644 |
|---|---|---|
| `varve bench climate --duration 6`, thousands of cross-server operations per second | 127 (98 to 130) | 126 (115 to 127) |
| The same, 4 s after one metadata server was killed | 120 (119 to 127) | 99 (97 to 99) |
| On the mount: `diff -r` against the local tree, repeated | 0.80 s (0.77 to 0.83) | 1.19 s (1.00 to 1.30) |
| Reading a file of 1 GiB with `dd bs=1M` | 0.80 s (0.79 to 0.81) | 0.47 s (0.44 to 0.49) |
| 10,000 random reads of 4 KiB among its first 2,000 blocks | 0.92 s (0.89 to 1.23) | 3.84 s (3.82 to 4.16) |
| `varve rm -r` of the tree | 0.12 s (0.10 to 0.15) | 0.13 s (0.13 to 0.16) |
| `varve find --delete` of 100,000 files from `varve bench populate` | 0.19 s (0.16 to 0.28) | 1.00 s (0.98 to 1.00) |

With `--replicas 1`, each commit takes three fsyncs, and `varve bench climate --duration 6` reached 126,000 (92,000 to 130,000) per second at commit 1471261.

### File contents

`scripts/measure-file-contents` on the same machine: default mounts by root, four metadata and four data servers. Median (range) of three runs of commit 72125e29, with `--line-count 4000`.

| Call | µs |
|---|---|
| `tar -x`, per file | 5,678 (5,414 to 6,887) |
| The first open and read of a small file; the second | 1,708 (1,573 to 1,828); 216 (216 to 261) |
| Sequential write of 4 KiB; of 1 MiB | 38 (36 to 39); 1,459 (1,452 to 1,822) |
| Sequential read of 4 KiB; of 1 MiB | 34 (26 to 35); 1,158 (1,106 to 1,234) |
| Random read of 4 KiB; the same again | 375 (366 to 421); 17 (16 to 22) |
| An append beside `tail -F` on another mount | 503 (454 to 607) |
| An interleaved write of 47,008 bytes by four mounts | 1,396 (1,223 to 1,544) |

## 3,000 clients on separate machines

16 servers of 8 virtual cores held 21 to 29 million files, with the default three replicas and 64 shards. 100 machines of 2 cores ran 3,000
clients with 40,000 processes. Rates are cross-server operations per second; with these reads, all operations are eight times as many.

```sh
varve bench climate --threads 1 --clients 30 --processes 400 --rate 600:300,600:300,2400:30,600:105 \
    --reads-per-update 5 --old-reads-per-update 0.1 --warm-up 30 --start-at TIME    # on each machine
```

The network was a tunnel in user space, which moves about 100,000 packets per second and machine, far fewer than Ethernet. It sets the
rate: the servers were half idle, although other guests took up to a quarter of one's CPU time. Varve has not been measured on a physical network.
Figures are of the metadata code of commit a8a8060, or with an asterisk, of d85d68d and a7b42d6. No call failed, no answer was wrong, and fsck was clean.

| Offered | Runs | Completed | p99 of changes | Requests per cross-server operation |
|---|---|---|---|---|
| 60,000 for 5 minutes | 2 in succession | 60,000 | 180 and 205 ms; the medians are 66 and 61 ms | 1.95 and 1.86 |
| 240,000 for 30 s | 1 | 113,000 | 0.6 s from the call | 1.84 |
| 60,000 for 2 minutes through 3,000 mounts, on machines of 8 cores* | 1 | 61,000, with the backlog of a cold start | 8.1 s with that backlog; 0.8 s from the call | 2.76 |

A bare TCP echo from 3,000 clients, at 11,000 requests per second and server, had a p99 of 27 ms before these runs and 16 ms after them.
Without a fault, the longest call in 5 minutes took 0.8 and 0.9 s.

The backlog of the overload took 73 s to clear, and the p99 was then at its usual value. The longest call took 2.5 s. Overload caused no change
of leader and no recovery. If one shard is much slower than the others, a client's calls there wait for one turn each, which took up to 23 s in all.*

### Failover

| Event at 60,000 | Runs | Longest call, s | Rate |
|---|---|---|---|
| A server is killed | 3 | 2.1 to 2.4 | At least 38,000 in each second, and 55,000 after 2 s |
| A server is paused | 3 | 1.9 to 2.5 | At least 55,000 |
| A server's disk hangs | 3 | 2.0 to 2.2 | At least 54,000 |
| A server is cut off | 3 | 1.9 to 2.5 | At least 52,000, and 57,000 after 2 s |
| That server receives its shards back | 12 | 0.9 to 1.6, once 2.4 | At least 56,000 |
| All servers restart after SIGTERM, one every 14 s | 1 | 1.3 to 2.0 for each server, once 3.1 | At least 52,000, once 41,000 |
| A server restarts with an empty disk | 1 | 1.7 | 60,000 over 40 s, with a p99 of 426 ms |
| All servers lose power for 2.5 s, and one stays down | 1 | 6.2 | 54,000 from 4.4 s after the start |
| Two servers are killed* | 1 | 2.7 | 29,000 for 2 s |
| A server is stopped for 5 ms of every 10* | 1 | 1.1 | 60,000, with a p99 of 410 ms and all copies in sync |
| Another client creates 176,000 files per second* | 1 | 0.6 | 60,000, with a p99 of 188 ms |

## 3,000 mounts on 2 billion files

One lab run at commit 8318f3ed, on the same kind of network: 16 servers with `--store-cache-mib 4096`, and 100 machines with 30 mounts each, all of 8 virtual cores.
The hosts took up to half of a machine's CPU time, and a bare TCP echo had a p99 of 1.8 s before the run and 0.27 s after it. The [journal](where-the-time-goes.md) shows where the time went.

| Measure | Result |
|---|---|
| 60,000 offered for 60 s | All completed. Changes took 82 ms in the median and 1.5 s at the p99, or 7.6 s with the backlog of the cold start |
| 240,000 offered for 20 s | 95,000 |
| `stat` of a random old file, median | 173 ms through mounts, 52 ms from 80 library clients |
| `varve fsck`, beside 60,000 from those 80 clients | 420 s |
| A server is destroyed under that load | The longest call took 1.4 s. Its replacement had all copies after 238 s |

