# Speed against 0.1

**Problem.** Replication, client leases and coherent files added work, and the state machines became cheaper. Nothing had measured
their sum on a whole cluster.

**Method.** That of [the manual at that time](figures-before-0.3.0.md#one-machine): 16 servers and the generator on one 32-core virtual machine, 20 million
files, 64 clients. 5b4a1df and 713b2a8 alternated three times, each with its own generator. No answer was wrong, and all nine fscks were clean.
The one-operation workloads ran for 3 s in a closed loop. Cells list the runs in order. Rates are thousands per second.

| Figure | 5b4a1df | 713b2a8, one replica | Ratio of medians | Ratio of the third runs | 713b2a8, three replicas |
|---|---|---|---|---|---|
| `climate`, cross-server | 294, 279, 326 | 350, 365, 383 | 1.24 | 1.17 | 312, 330, 329 |
| Its p99, ms | 47, 45, 38 | 49, 50, 46 | | | 56, 54, 59 |
| `climate` at 160,000/s, p99, ms | 24, 43, 19 | 30, 14, 27 | | | |
| `climate` at 60,000/s, p99, ms | | | | | 28, 33, 100 |
| `link` | 501, 509, 566 | 622, 777, 734 | 1.44 | 1.30 | |
| Its p99, ms | 41, 38, 35 | 40, 34, 35 | | | |
| `create-shared` | 1,311, 1,395, 1,438 | 1,375, 1,554, 1,530 | 1.10 | 1.06 | |
| Its p99, ms | 25, 22, 19 | 18, 28, 29 | | | |
| `striped-mkdir` | 137, 158, 178 | 134, 183, 196 | 1.16 | 1.10 | |
| Its p99, ms | 72, 32, 26 | 67, 36, 28 | | | |
| `populate` | 890, 1,284, 1,394 | 1,255, 1,279, 1,421 | 1.00 | 1.02 | 1,029, 1,094, 1,107 |
| Its cross-server p99, ms | 201, 29, 27 | 36, 35, 34 | | | 62, 46, 45 |
| Peak memory of a server, MiB | 624, 616, 629 | 650, 692, 706 | 1.11 | 1.12 | 725, 731, 714 |
| Cores that waited for the host | 2.07, 0.57, 0.06 | 0.37, 0.05, 0.03 | | | The same runs |

The host took more CPU from the first two runs of 5b4a1df, so the ratios of medians overstate the gains. Both third runs were undisturbed.

- **Gains.** Only the rates of `climate` and `link` have ranges that do not overlap.
- **Regressions.** A server uses 11% more memory. In the third runs, the p99 was higher in `climate` (closed loop and fixed rate),
  `create-shared` and `populate`; the ranges overlap.
- **The goal of a 20 ms p99 is missed** in two of three runs at 160,000 per second on both commits, and in all three at 60,000 with three
  replicas. The 100 ms occurred on an undisturbed host, and its cause is unknown. The failover runs had 11 to 20 ms at that rate before their fault, on an
  unpopulated cluster. Here the run directly follows `populate` and a closed loop, so compaction of 48 stores on four CPUs and one disk is a suspect.
- **Three replicas** cost 10% of `climate`'s peak rate on loopback. They cost [far more on a slow network](lab-run.md).

**Not measured.** `stat`, `create`, `rename-tree`, `readdir`, `unlink`, and the one-operation workloads with three replicas.
