# What the later fixes of 0.3.1 cost

fd55b8f8 (0.3.0) against 70623189, alternately, three runs each without a warm-up, on one machine with 32 cores. Each cell has the runs in order. The fixes were measured together, [the first ones](cost-of-0.3.1-fixes.md) included.
The release profile of 70623189 is that of d06f8c66, so it **predates the later fixes**, whereas 0.3.0 has its own. The host was contended, most of all in the first run of each commit. The wait is known only for a whole run of 190 to 220 s.

No `climate` run had a wrong answer, and fsck was clean after each failover.

| | fd55b8f8 | 70623189 |
|---|---|---|
| The virtual CPUs' wait for their host, s | 293, 39, 81 | 680, 37, 17 |
| **`measure-mount`, 4 servers** | | |
| `climate` on 16 mounts as root, cross-server operations per second | 8,910, 13,973, 10,556 | 6,090, 9,708, 13,316 |
| Then as an ordinary user | 13,184, 13,824, 9,812 | 4,634, 13,411, 13,531 |
| Then with a quota on that user's inodes and bytes | 13,671, 13,942, 10,230 | 4,983, 13,713, 13,114 |
| 10,000 warm `stat` calls, ms | 2,557, 2,472, 2,533 | 3,599, 3,159, 2,547 |
| The same on the local disk | 41, 40, 40 | 64, 41, 41 |
| Ten warm `ls -lR`, ms | 1,020, 979, 1,069 | **1,816, 1,473, 1,126** |
| The mount's CPU time for them | 900, 860, 900 | **1,110, 1,120, 980** |
| The same `ls -lR` on the local disk | 45, 37, 41 | 58, 51, 42 |
| **`measure-performance`, 4 servers, `PROCESSES=6144`** | | |
| `climate=closed`, 6 s, thousands per second | 255, 267, 255 | 152, 260, 252 |
| `climate=60000`, 8 s, p99 in ms | 12.4, 9.0, 9.4 | 20.2, 9.3, 8.8 |
| **`varve fault-run failover FAULT --threads 12 --seed 1`, 16 servers** | | |
| `kill`: the longest call, ms | 1,303, 1,303, 1,368 | 1,343, 1,327, 1,343 |
| Its p99 before the fault, ms | 34.8, 7.7, 7.7 | 17.4, 6.7, 5.1 |
| Its p99 from 2 s after the fault, ms | 38.9, 13.8, 13.3 | 26.6, 10.8, 9.2 |
| `pause`: the longest call, ms | 1,376, 1,327, 1,368 | 1,434, 1,384, 1,262 |
| Its p99 before the fault, ms | 26.6, 10.2, 6.7 | 13.8, 6.7, 5.4 |
| Its p99 from 2 s after the fault, ms | 41.0, 12.3, 10.8 | 23.6, 10.8, 7.7 |
| **Python loops of 2 s on 2 mounts, 4 metadata and 4 data servers, iterations per second** | | |
| Sequential writes of 4 KiB | 18,214, 25,442, 24,679 | 18,100, 25,219, 26,013 |
| Write 100 bytes, `fsync` | 460, 576, 593 | 437, 554, 592 |
| Both mounts append 100 bytes to one file, sum | 400, 564, 613 | 397, 553, 588 |
| Append 100 bytes, with `tail -f -s .1` on the other mount | 1,603, 2,290, 2,400 | 1,162, 2,426, 2,546 |
| Lock and unlock with `flock` | 498, 615, 569 | 407, 615, 664 |
| The same with `lockf` | 487, 578, 522 | 358, 594, 645 |
| Both mounts lock one file, write 100 bytes and unlock, sum | 222, 261, 262 | 177, 264, 318 |
| Run a copy of `true` | 523, 614, 636 | 479, 660, 750 |
| Open a file of mode 644, write 100 bytes, close | 501, 484, 578 | 340, 511, 565 |
| The same with mode 755 | 505, 504, 535 | **272, 333, 356** |
| Copy `true`, run it, remove it | 72, 81, 84 | 74, 79, 98 |
| **`varve cp -a` of 20,000 files of up to 21 KB into that cluster** | | |
| First copy, s | 2.87, 2.53, 2.62 | 2.93, 2.60, 2.40 |
| Second copy, to another directory, s | 2.84, 2.41, 2.49 | 2.80, 2.47, 2.32 |

## What these runs show

- **Opening, writing and closing an executable file is a third slower:** about 1 ms more for each cycle, also against mode 644 in the same run. The likely cause is [the claim for `ETXTBSY`](bug-running-program-is-overwritten.md). Running a program is no slower.
- **`ls -lR` is probably slower.** All three runs were slower than each of 0.3.0, as in [an earlier comparison](latency-against-0.3.0.md). In the quietest run it took 10% more time and 9% more of the mount's CPU time than 0.3.0's median,
  with the same count of FUSE requests (43,900). In the other two runs, the local disk was slower too. These runs do not separate the fixes from the outdated profile.
- **The `stat` loop and root's `climate` are undecided.** Their medians are worse, by 25% and 8%, but in the quietest run the loop is within the range of 0.3.0, and `climate` is 5% below its best run. The `stat` loop's FUSE requests are unchanged (131,000).
- In its two quiet runs, 70623189 was within 6% of 0.3.0's best run for an ordinary user's `climate`, with and without a quota, and for the library's `climate`. A loss of a few percent is neither shown nor excluded.
  The same holds for small writes and appends. Locks and `varve cp -a` show no loss.
- The longest call in a failover stays between 1.26 and 1.44 s, against a target of 2 s.

The first run of 70623189 is much worse in most rows. It had the longest wait for the host, and its commands on the local disk were slower too.
