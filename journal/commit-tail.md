# What sets the p99 of `climate`

## Method

A trial build wrote a trace of every iteration, every sync of the log and a quarter of the cross-server operations. It read its settings from a shared file, so that variants
alternated in random order every 1.2 to 1.5 s of one run. 16 servers with three replicas and 20 million files, 64 clients, an otherwise idle guest with 32 AMD EPYC cores.
The build was [profile-guided](profile-guided-build.md), and **late votes were off**, because their million seeds had not finished.

## Where the time goes

| Offered rate, 6,144 processes | 100,000 | 160,000 |
|---|---|---|
| Latency p50 / p90, ms | 11.4 / 17.1 | 13.4 / 18.1 |
| p99 of four windows of 4 s | 22, 27, 122, 26 | 80, 23, 23, 23 |
| Iteration: mean interval; busy time p50 / p99 / p99.9, ms | 0.95; 0.75 / 1.9 / 3.5 | 1.21; 1.04 / 2.4 / 3.2 |
| Its mean reads / shards / writes, µs | 96 / 352 / 306 | 125 / 554 / 392 |
| Sync of the log: p50 / p90 / p99, ms | 0.88 / 1.8 / 4.5 | 0.80 / 1.5 / 3.8 |
| Wake-up of the log's thread, p99, ms | 0.6 | 0.2 |
| Event loops busy | 75% | 84% |

- **The body is the chain of iterations.** The median is 11 to 12 of them at either rate, and the p90 only 1.4 times the median. A mkdir with 16 stripes takes 16% longer than a rename.
- **The tail is the disk.** Each operation of the slowest 1% overlapped a sync of over 4 ms, or started late, behind such a backlog. No long iteration, preemption, page fault or late wake-up had a share of 1%.
- **Episodes of slow syncs** occurred in all seven such runs with timed checkpoints. In five, the p99 of all syncs was 7 to 11 ms. The backlog raised a window's p99 to between 80 ms and 1.7 s. Two longer runs with alternating settings had none, which we cannot explain.

Without timed checkpoints there was no such episode, and user time fell from 104 to 83 µs per operation. (The growing tables then caused page faults of 10 ms.) On four servers with stores of the same size, compaction wrote
90 MB in 4 s for 12 MB of checkpoints, and used as much CPU time as the event loops. A store of 14 MB gets a file of 0.2 MB every 4 s at any rate, so all 192 stores were rewritten every 32 s, in the same phase.

**Fix:** a store is compacted after 13 to 19 files instead of 8, depending on its index. The count of 8 [was chosen](store.md) without replicas: every copy pays for compaction, but only the leader for the further filter probes.

## Settings

Means of two or three windows each. The default's own windows differ by about 10%.

| Variant | p50 / p99 at 160,000, ms | 3,072 processes, thousands per second | 208 processes, 16 clients |
|---|---|---|---|
| Default: 25 µs per socket call, at most 1 ms | 15.7 / 27 | 166 | 31 |
| **10 µs per call** (kept) | | | **40** |
| No pause | | | 39 |
| 50 µs per call | | | 23 |
| At most 0.5 ms, which resembles 10 µs per call at this load | 13.3 / 28 | 186 | |
| At most 1.5 ms | 15.9 / 34 | 164 | |
| Polling instead of the pause | 13.8 / 27 | 178 | 34 |
| Batches queue behind the running sync, without waiting for the loop | 14.5 / 33 | 184 | 30 |
| A sync that has ended during the writes is reported at once | 14.8 / 28 | 172 | 31 |
| Writes wait for the running sync | 15.7 / 29 | 167 | |
| Clients served every 2 ms, peers at once | 14.7 / 26 | 156 | |
| Only their replies every 2 ms | 13.9 / 27 | 178 | |
| The log's thread on its event loop's CPU | 16.6 / 35 | 177 | 31 |
| The log's thread on the CPUs of compaction | 23.5 / 100 | 133 | |
| Outcomes are flushed after 20 ms instead of 5 | 15.8 / 34 | 179 | 31 |
| Clients never hold calls | 14.7 / 30 | 182 | |

Variants that should change nothing here reached 174 to 177 in the closed loop, so the default's 166 is low, and only the pause has a clear effect. We had assumed that it saves CPU time.
With 208 processes an operation took 543 µs with 25 µs per call, and 550 with 10, although its TCP segments rose from 16 to 20. Never returning memory, no huge pages and unpinned servers removed no episode.

**Not built: a second sync in flight.** Queued batches remove part of the same wait, and gained nothing clear. Recovery also tells damage from a torn write by the rule that a batch is durable before the next is written.

On separate machines, whose network is limited by packets, shorter periods raised the p99. So a loaded server whose round trip is 2 ms or more keeps 25 µs per call.

## Result

613eebc against late votes, 10 µs per call, the later compaction and a profile that was 80 minutes of commits old. 16 servers, 20 million files, **one run each**. The host was busy: the virtual CPUs
waited for 0.05 to 1 core, which is given in brackets. Timing began before a million seeds of late votes had passed, and while one failed seed was being examined. No answer was wrong, and fsck was clean.

| `climate`, p99 in ms | 613eebc | New |
|---|---|---|
| 60,000 per second for 10 s | 27.5 (0.26) | 13.0 (0.05) |
| 120,000 for 10 s | 40.4 (0.26) | 13.8 (0.05) |
| For 60 s | 31.9 at 90,000 (1.05) | 23.0 at 120,000 (0.6); 59 at 150,000 (1.0) |

| Closed loops of 2 to 6 s, thousands per second; both waited for 1 core | 613eebc | New |
|---|---|---|
| `climate`, 12,288 processes | 208 | 212 |
| 208 processes on 16 clients | 26.5 | 40.0 |
| `--shared-jobs` | 85 | 100 |
| `--reads-per-update 5` | 115 | 124 |
| `--old-reads-per-update 5`, whose stats are cold | 19.4 | 21.1 |
| `stat` | 823 | 947 |
| `create-shared` | 393 | 591 |

**Twice the rate within 20 ms is not shown,** and the peak is level on this host. `measure-performance max-rate` gave no result: it demanded that no operation stay unsent, but a few always do at a window's end.
It now allows those of 20 ms, and has not run since.

A traced build without the profile then alternated settings in one run, while its CPUs waited for 0.4 cores:

| | Serial appends | Late votes | With queued batches |
|---|---|---|---|
| 150,000 per second: p50 / p99, ms | 20.2 / 38 | 16.7 / 31 | 15.8 / 35 |
| 208 processes, thousands per second | 33 | 41 | 38 |
| One process: p50 of cross-server operations, ms | 1.94 | 1.34 | 1.37 |

With the log's thread on its event loop's CPU, the last row was 1.23 ms; under load that placement had no clear effect, so it was not kept.
This run had no episode of slow syncs in 40 s. But its event loops were 93% busy, and user time was 134 µs per operation, so the compaction's own gain is not measured.
