# The figures of 0.3.0

[The manual](../docs/performance.md) has the medians, the hardware and the commands. This file has each run, in order. [Older figures](figures-before-0.3.0.md) have a file of their own.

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
