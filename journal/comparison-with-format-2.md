# Speed against format 2

**Problem.** Format 3 brought admission control, four shards per server, two copies of file contents and an import that compares contents.
Nothing had measured what they cost together on one machine.

**Method.** That of [the manual at that time](figures-before-0.3.0.md#one-machine). In each comparison, d7b9d99 and the newer commit alternated three times, each with its own generator
and its own defaults: 16 shards and one copy of contents, against 64 shards and two copies. No answer was wrong, and all twelve fscks of the
populated clusters were clean. Cells list the runs in order. A bold ratio marks ranges that do not overlap.

## With direct acknowledgements and inline files

0bcdf4a adds [direct acknowledgements](direct-acknowledgements.md), [cheaper shards](cost-of-shards.md), [inline files](small-files.md) and
[a mount that polls](mount-speed.md) to the commit of the next section. It was measured before a rebase added two fixes:
one to the repair of damaged stores, and one to reads on a mount during truncations. The comparison took about 7 core-hours.

| Figure | d7b9d99 | 0bcdf4a | Ratio of medians |
|---|---|---|---|
| `climate`, thousands of cross-server operations per second | 326, 330, 333 | 250, 248, 251 | **0.76** |
| Their p99, ms | 55.0, 51.7, 50.9 | 66.6, 65.0, 64.8 | **1.26** |
| `climate` at 60,000/s, p99, ms | 10.4, 12.4, 10.5 | 16.0, 15.5, 14.7 | **1.48** |
| `populate`, thousands per second | 908, 1,042, 1,149 | 920, 887, 895 | 0.86 |
| Its cross-server p99, ms | 108, 45.3, 38.9 | 38.7, 39.7, 39.7 | 0.88 |
| Peak memory of a server, MiB | 739, 723, 717 | 785, 759, 788 | **1.08** |
| Stores and logs, MiB | 6,369, 7,610, 8,106 | 6,535, 6,430, 6,629 | 0.86 |
| fsck, s | 2.53, 2.58, 2.86 | 1.70, 1.86, 1.89 | **0.72** |
| Mount: `tar -x`, s | 7.08, 7.41, 6.88 | 7.34, 7.70, 6.69 | 1.04 |
| Mount: repeated `ls -lR`, s | 1.24, 1.12, 1.17 | 1.10, 1.28, 1.13 | 0.97 |
| Mount: repeated `diff -r`, s | 1.42, 1.38, 1.13 | 1.28, 1.39, 1.28 | 0.93 |
| Mount: repeated `stat`, µs | 362, 375, 376 | 354, 397, 348 | 0.94 |
| Mount: reread of 64 MiB in 4 KiB calls, s | 0.431, 0.445, 0.638 | 0.368, 0.355, 0.356 | **0.80** |
| Mount: `rm -r`, s | 1.57, 1.70, 1.75 | 1.72, 1.99, 1.69 | 1.01 |
| `varve cp -a`, s | 1.62, 1.65, 1.66 | 2.16, 2.17, 2.22 | **1.31** |
| Its second pass, s | 0.70, 0.69, 0.65 | 1.97, 2.05, 1.93 | **2.88** |
| A pass that compares only sizes and times, s | The same runs | 1.21, 1.25, 1.23 with `--quick` | **1.80** |
| Cores that waited for the host | 0.02, 0.13, 0.02 | 0.01, 0.09, 0.02 | |

d7b9d99 itself was faster than in the earlier comparison, by 8% in `climate` and 20% in `tar -x`, so compare the two tables by their ratios.

- **`climate` is still 24% slower than with format 2**, against 29% before. Its p99 at 60,000 per second is still 48% higher, although below the goal of 20 ms in each run.
- **`tar -x` and `rm -r` are level with format 2 again, and no faster.** Of the mount's figures, only the reread gained beyond the ranges.
- **Imports remain slower** in all three passes.
- **A server's peak memory is now higher** than with format 2. No run isolated the cause.

## Before those changes

| Figure | d7b9d99 | 5f77598 | Ratio of medians |
|---|---|---|---|
| `climate`, thousands of cross-server operations per second | 306, 300, 317 | 204, 217, 224 | **0.71** |
| Their p99, ms | 54.5, 54.5, 55.6 | 80.9, 78.3, 75.3 | **1.44** |
| `climate` at 60,000/s, p99, ms | 34.6, 13.2, 12.7 | 26.8, 18.6, 19.6 | 1.48 |
| `populate`, thousands per second | 894, 1,004, 998 | 779, 786, 781 | **0.78** |
| Its cross-server p99, ms | 97.8, 48.9, 50.9 | 50.9, 51.2, 50.9 | 1.00 |
| Peak memory of a server, MiB | 740, 730, 710 | 686, 697, 698 | **0.95** |
| Stores and logs, MiB | 7,887, 8,307, 7,986 | 6,153, 5,946, 5,900 | **0.74** |
| fsck, s | 2.82, 3.23, 2.95 | 1.88, 2.09, 1.83 | **0.64** |
| Mount: `tar -x`, s | 8.06, 9.72, 8.87 | 11.0, 11.4, 10.9 | **1.24** |
| Mount: repeated `ls -lR`, s | 1.33, 1.18, 1.08 | 1.19, 1.25, 1.38 | 1.06 |
| Mount: repeated `diff -r`, s | 1.42, 1.61, 1.72 | 2.04, 1.45, 1.32 | 0.90 |
| Mount: repeated `stat`, µs | 452, 408, 401 | 386, 432, 416 | 1.02 |
| Mount: reread of 64 MiB in 4 KiB calls, s | 0.621, 0.433, 0.515 | 0.545, 0.457, 0.497 | 0.97 |
| Mount: `rm -r`, s | 2.02, 1.92, 1.77 | 2.53, 2.16, 2.11 | **1.13** |
| `varve cp -a`, s | 1.83, 1.85, 1.80 | 2.75, 2.78, 2.82 | **1.52** |
| Its second pass, s | 0.80, 0.76, 0.72 | 2.38, 4.72, 2.33 | **3.13** |
| A pass that compares only sizes and times, s | The same runs | 1.41, 1.39, 1.30 with `--quick` | **1.83** |
| Cores that waited for the host | 0.08, 0.14, 0.08 | 0.13, 0.07, 0.10 | |

**The shard count explains the loss of `climate`.** d7b9d99 and 819ea4e alternated three times with each count, on an empty namespace,
in thousands of cross-server operations per second:

| Shards | d7b9d99 | 819ea4e |
|---|---|---|
| 16 | 251, 271, 313 | 266, 271, 290 |
| 64 | 218, 224, 263 | 206, 221, 228 |

No run isolated the other causes, so these are suspects:

- **Writing small files took 24% longer on a mount and 52% longer in an import.** Each file was synced on two data servers, and here
  all of them share one disk. [One copy against two](file-data.md#figures-before-030) showed a similar cost for new files, 38%.
- **A repeated import takes three times as long.** It now reads both sides, [by design](import.md). That does not explain `--quick`,
  which reads no contents and takes 1.8 times as long as the old second pass.

At 60,000 per second, the p99 was below the goal of 20 ms in two of three runs on both commits.

## Not measured

One replica and the one-operation workloads: [their last figures](comparison-with-0.1.md) are those of 713b2a8.
