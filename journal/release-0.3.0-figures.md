# The figures of 0.3.0

[The manual](../docs/performance.md) has the medians, the hardware and the commands. This file has each run, in order. [Older figures](figures-before-0.3.0.md) have a file of their own.

## Targets

Ratios are of medians in alternating runs. Rows with a link were measured elsewhere.

| Measure | Target | Reached | Met |
|---|---|---|---|
| Highest rate with a p99 of 20 ms | 2 times 613eebc | 135,000: 1.35 times its best run | No |
| Peak | 1.5 times | 1.26 times | No |
| An idle cross-server rename | 1.2 ms | 1.08 ms; 613eebc has 1.50 here | Yes |
| Client packets per operation | 3.5 | [3% fewer, and a floor of about 4](frames-and-acknowledgements.md#acknowledgements) | No |
| 1,000 renames onto one name | 3 s, and linear to 10,000 | [1.9 to 2.5 s; 10,000 in 12.9 s](contended-keys.md) | Yes |
| `varve rm -r`: log bytes; server CPU | 2 times an unlink's | [One directory: 2.0; 0.7. A tree: 4.8; 1.5](removal-batches.md) | CPU only |
| Shared jobs; 5 reads; `create-shared`; cold `stat` | None slower | 1.26; 1.13; 0.97; 1.04 times | Within the noise |
| Failover | No longer | 1.38 s against 1.33, with overlapping ranges | Within the noise |
| `climate` on 16 mounts | 2.5 times | 1.46 times as root, 1.42 as a user | No |
| `climate` on 4 mounts | 8 times CephFS | 5.7 times | No |
| `stat` at depth 6 | A third of the time | 0.86 of it | No |
| `tar -x` | Half the time | 0.70 of it | No |
| `ls -lR`; `diff -r` | 6; 3 times as fast as CephFS | 1.4; 1.1 times | No |
| Writes of 4 KiB; of 1 MiB; a Fortran log | Twice as fast as CephFS | 4.2; 2.9; 4.2 times | Yes |
| NetCDF-4 | The same | 1.35 times | No |
| A followed log | 10,000 writes per second | 1,310; 613eebc has 298 | No |
| Random re-reads | 20 times | 16 times; [21 in a smaller file](comparison-with-format-4.md#file-contents-at-72125e29) | Not here |
| Warm import | 1.5 times the local disk's time | 3.9 times | No |
| IOR hard | 4 times | 1.55 times in a test of that shape. IOR itself was not run: neither Debian nor conda-forge has it | No |
| An idle mount's memory | 30 MiB | 45 MiB resident, of which 11 are anonymous | No |
| `climate` without a snapshot | At most 3% slower | [0.5% more instructions](snapshots.md#measurements), without the hooks for contents. Not timed by itself | Probably |
| With one every 10 s | At most 10% slower | 8% and 12% slower, and once faster, on a disturbed host | Not shown |
| A snapshot's cut | 1 s | 132 to 236 ms at the peak rate | Yes |
| Its delay of changes | 100 ms | Not measured here | |
| A diff of 1,000 changes among 20 million files | 5 s | [0.36 s](snapshots.md#measurements) | Yes |

[mount-request-costs](mount-request-costs.md#what-prevents-each-target) and [roofline](roofline.md#with-20-million-files) have the floors behind most misses.

## The library against 613eebc

16 servers, three replicas, 64 clients, 20 million files at the start and 30 million at the end. The commits alternated, each with its own generator. 184bbd76 is profile-guided, and 613eebc has no profile. No answer was wrong, and all six fscks were clean.
The virtual CPUs waited for the host for 2 to 3 s in runs of 7 minutes, **but for 257 s in the first run of 613eebc,** all before its closed loop. Rates are thousands per second.

| Measure | Window, s | 613eebc | 184bbd76 | Ratio of medians |
|---|---|---|---|---|
| `climate`, closed loop | 60 | 254, 250, 272 | 317, 320, 322 | 1.26 |
| Its p99, ms | | 74, 68, 71 | 70, 69, 70 | |
| Highest rate with a p99 of 20 ms | 60 | 27.5, 100, 57.5 | 116, 135, 150 | **1.35 against the best run** |
| Its p99, ms | | 11.7, 19.6, 15.2 | 12.9, 18.2, 18.2 | |
| p99 at 60,000, ms | 7 | 29.8, 13.8, 15.5 | 8.7, 8.6, 8.6 | |
| `--shared-jobs` | 5 | 187, 193, 206 | 243, 267, 235 | 1.26 |
| `--reads-per-update 5` | 5 | 215, 217, 227 | 239, 254, 246 | 1.13 |
| `--reads-per-update 0` | 5 | 259, 274, 295 | 328, 283, 304 | 1.11 |
| `create-shared` | 5 | 689, 829, 1,005 | 737, 806, 909 | **0.97**, inside the range |
| `stat`, answered by servers | 5 | 1,973, 2,126, 2,098 | 2,177, 2,143, 2,321 | 1.04 |
| `populate` | | 680, 964, 947 | 1,026, 1,085, 1,056 | 1.12 |
| `rename-tree` with one process on the empty cluster, median in ms | 3 | 1.87, 1.49, 1.50 | 1.08, 1.07, 1.09 | 0.72 |
| A file's rename in `climate` with one process, ms | 3 | 2.08, 1.39, 1.42 | 1.05, 1.01, 1.00 | 0.71 |
| Peak memory of a server, MiB | | 1,023, 1,126, 1,225 | 1,157, 1,183, 1,256 | 1.05 |
| The cluster's directory at the end, GiB | | 9.1, 9.2, 9.6 | 12, 12, 12 | **1.3**, with 4% more files |

**The search is noisy.** It bisects with windows of 7 s, and confirms its result with one of 60 s. A single stall sends it into the lower half for good, so each result is a lower bound. All six confirmations passed at the first attempt.
613eebc had 22.8 ms at 80,000 and 21.8 ms at 60,000 in its third run, but 19.6 ms at 100,000 for a minute in its second. The ratio of the medians, 2.3, therefore overstates the gain.
184bbd76 had 87.6 ms at 120,000 in its first run, directly after an overload at 220,000, and then 12.9 ms at 116,000 for a minute. We did not find the cause.

| Run of 184bbd76 | Offered rate: p99 in ms, in order |
|---|---|
| 1 | 20: 5.5; 60: 8.7; 90: 9.0; 220: 140; 120: 87.6; 60: 9.4; 90: 11.5; 105: 13.2; 112: 14.6; 116: 16.6 |
| 2 | 20: 5.9; 60: 8.6; 90: 9.9; 220: 50.7; 120: 19.1; 180: 37.6; 150: 22.9; 135: 19.5; 142: 23.4; 139: 24.3 |
| 3 | 20: 7.1; 60: 8.6; 90: 9.2; 220: 40.7; 120: 17.3; 180: 22.8; 150: 19.2; 165: 21.0; 157: 25.3 |

## The peak on the final commit

| Commit, each on another guest | Window, s | `climate`, closed loop | p99, ms | `populate` | The virtual CPUs' wait in the whole run, s |
|---|---|---|---|---|---|
| 184bbd76, as above | 60 | 317, 320, 322 | 70, 69, 70 | 1,026, 1,085, 1,056 | 3, 3, 2 |
| 2aa4054d | 30 | 257, 254, 197 | 99, 75, 98 | 943, 912, 532 | 48, 258, 1,338 |
| d2ea654a | 60 | 236, 253, 260 | 71, 76, 62 | 778, 878, 901 | 31, 11, 26 |

**The final figure is 21% below the first.** The guests differed, and the later loops directly followed `populate`, while the first had four minutes of fixed rates between. 613eebc's library did not run on the later guests, so there is no control.
To look for a regression, we alternated 184bbd76 and f546cf9a, which follows d2ea654a, on a loaded machine with 6 empty servers and windows of 8 s: 137, 149, 151 against 161, 151, 148. That shows none.
We then alternated 184bbd76 and 96e223fd, which has the released code and its new profile, on one otherwise idle guest, with 20 million files and windows of 30 s directly after `populate`: 243, 258, 289 against 253, 270, 284.
So the difference came from the conditions.
The manual has the lower figure, because it is the final commit's. The search for the highest rate was not repeated.

## The first working version, snapshots and failover

These ran on the guest of 2aa4054d, whose host was busy, most of all in the third round. The virtual CPUs waited for 64, 59 and 1,008 s during the runs of 2b14d7f, and for 46, 192 and 679 s during those of 2aa4054d with 20 million files. No answer was wrong, and each fsck was clean.

| 16 servers, 20 million files, thousands per second | 2b14d7f, **which has no replicas** | 2aa4054d, three replicas | The same with a snapshot every 10 s |
|---|---|---|---|
| `climate`, closed loop for 30 s | 284, 293, 139 | 257, 254, 197 | 237, 224, 258 |
| Its p99, ms | 77, 82, 161 | 99, 75, 98 | 88, 92, 78 |
| `populate` | 1,021, 1,234, 807 | 943, 912, 532 | |
| 140,000 offered for 7 s, directly after `populate`: completed; p99 in ms | 126, 127, 99; 401, 545, 3,015 | | |

So the peak with three durable copies is about 0.9 times the first version's with one. The window with snapshots always followed the one without, and all five snapshots were kept. The last three of each run took 132 to 236 ms, and the first two 26 to 40 ms.
The host's noise exceeds the snapshots' cost, so that target needs a quiet machine.

| Failover at 60,000 on an empty cluster | 613eebc, `kill` | 2aa4054d, `kill` | 2aa4054d, `pause` |
|---|---|---|---|
| Longest call, ms | 1,327; 1,311; 1,401 | 1,409; 1,311; 1,376 | 1,368; 1,335; 1,376 |
| Seconds until 90% of the rate | 1.2; 1.2; 1.2 | 1.2; 1.2; 1.3 | 1.2; 1.2; 1.3 |
| p99 from 2 s after the fault, ms | 13; 14; 63 | 10; 11; 78 | 10; 10; 66 |

## Mounts against 613eebc and CephFS

Each round ran 613eebc, d2ea654a, CephFS and the local disk in turn, as root, on new clusters. The virtual CPUs waited for 23, 133 and 2 s in the runs of 613eebc, and for 31, 11 and 26 s in the longer runs of the others.
CephFS is Debian's 16.2, with four BlueStore OSDs on files, one active rank, early replies, and neither authentication nor client permission checks. The script is not in the repository.

- The tree has 200 files with log-normal sizes, a median of 4 KiB, and two levels of four directories. `stat`, the random reads and the log loop for 0.5 s.
- `dd` writes 128 MiB, or with 4 KiB blocks until a run takes 0.4 s. The re-reads are of that file of 128 MiB.
- The NetCDF file has four variables of 24 × 96 × 144 floats, with a `sync` after each step. The import is the second one, of only the files that it loads.
- `climate` is `varve bench climate --mount`, for 2 s. CephFS has no count of cross-server operations, so this row counts all.

| Work | 613eebc | d2ea654a | CephFS | Local disk |
|---|---|---|---|---|
| `climate`, 4 mounts and 64 processes, all operations per second | 13,800; 14,300; 15,100 | 21,800; 17,800; 18,000 | 3,110; 3,160; 3,140 |  |
| `stat` at depth 6, µs | 301; 298; 268 | 294; 255; 251 | 616; 626; 621 | 4.5; 3.4; 3.2 |
| `tar -x` of 200 files, ms | 2,330; 2,210; 2,180 | 1,550; 1,650; 1,380 | 663; 853; 722 | 19; 12.6; 15.2 |
| Their second `ls -lR`, ms | 184; 161; 179 | 212; 239; 180 | 265; 292; 300 | 6.9; 6.8; 5.1 |
| Their second `diff -r`, ms | 437; 488; 390 | 255; 311; 315 | 347; 478; 348 | 9.9; 9.5; 6.4 |
| Their `rm -r`, ms | 249; 235; 200 | 222; 260; 185 | 344; 347; 339 | 15.6; 11.7; 12.7 |
| `dd bs=4k conv=fsync`, MiB/s | 1.4; 1.6; 1.7 | 83.8; 92.1; 107 | 22.1; 20.6; 22.5 | 457; 434; 448 |
| `dd bs=1M conv=fsync`, MiB/s | 153; 184; 208 | 659; 536; 661 | 246; 192; 225 | 1,600; 1,610; 1,510 |
| Sequential re-reads of 1 MiB, MiB/s | 1,800; 1,760; 1,870 | 2,560; 2,140; 2,760 | 3,620; 3,130; 4,120 | 9,590; 9,640; 10,200 |
| Sequential re-reads of 4 KiB, MiB/s | 99.6; 122; 131 | 177; 158; 169 | 2,110; 2,180; 2,300 | 3,500; 3,520; 3,310 |
| Random re-reads of 4 KiB, thousands per second | 2.32; 2.54; 2.71 | 39.8; 31.4; 44.1 | 361; 238; 419 | 453; 463; 466 |
| Random first reads of 4 KiB on another mount, per second | 2,430; 2,730; 2,730 | 2,360; 1,930; 2,820 | 1,410; 1,200; 1,560 |  |
| Fortran log, thousands of flushed lines per second | 0.554; 0.499; 0.571 | 24.1; 25.4; 30.8 | 6.04; 5.95; 6.67 | 253; 241; 271 |
| The same without flushes | 19.8; 18.9; 20.6 | 242; 185; 241 | 102; 101; 111 | 409; 401; 414 |
| Writing 5 MiB of NetCDF-4, ms | 816; 751; 656 | 80.1; 90.2; 61.2 | 97; 139; 108 | 19.5; 20; 19 |
| Writing it as Zarr, ms | 564; 693; 618 | 502; 659; 484 | 514; 602; 511 | 210; 182; 192 |
| Warm `import numpy, xarray`, s | 2.88; 2.71; 2.37 | 2.13; 3.18; 2.41 | 3.12; 3.68; 2.56 | 0.667; 0.617; 0.606 |

| With the manual's scripts | 613eebc | d2ea654a |
|---|---|---|
| `climate` on 16 mounts as root, per second | 6,524; 6,832; 7,688 | 9,706; 9,978; 10,540 |
| As an ordinary user, through root's mounts | 7,133; 5,175; 8,166 | 9,947; 10,121; 10,407 |
| The mounts' CPU time per operation of root, µs | 655; 644; 569 | 429; 427; 406 |
| Append beside `tail -F`, µs | 3,361; 4,080; 2,984 | 745; 792; 764 |
| Interleaved write, µs | 1,821; 1,959; 1,731 | 1,167; 1,176; 1,193 |
| An idle mount's resident memory; its anonymous part, MiB | 77; 48 | 45 to 46; 11 |

| `scripts/measure-mount` on the busy host | 613eebc | 2aa4054d |
|---|---|---|
| Ten `ls -lR`, ms | 1,151; 946; 1,003 | 882; 923; 1,308 |
| `stat` at depth 6, µs | 293; 244; 260 | 225; 213; 294 |
| The same as root, below another user's directories | 291; 266; 282 | **318; 323; 419** |
| `tar -x`, ms | 1,583; 1,384; 1,437 | 886; 989; 1,117 |
| `climate` on 16 mounts for 6 s | 6,537; 8,586; 3,270 | 12,036; 10,661; 6,163 |
| The same as root, below another user's directories | 7,455; 8,866; 5,892 | 9,422; 7,933; 3,971 |

**Regressions.** A `stat` below another user's directories takes 15% longer than with 613eebc: the kernel now also reads their ACLs, and the mount makes 18 reads instead of 14.
The second `ls -lR` took 18% longer in the final comparison, but ten in a row took 8% less in the earlier one; both pairs of ranges overlap.
