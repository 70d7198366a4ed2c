# Fault tolerance of 0.1

This was a page of the manual at 5b4a1df, which had no replicas. [Performance](../../docs/performance.md) has the current figures.

Measured behaviour of 16 metadata servers under faults, at an offered 60,000 cross-server operations per second (about 168,000
of all kinds). [Benchmarks](../../docs/benchmarks.md#fault-runs) defines the scenarios, [Architecture](../../docs/architecture.md#fault-model) the fault model,
and [Scale](scale.md#power-loss) has real power loss.

The servers and the load generator shared a KVM guest with 32 AMD EPYC cores and one virtual disk. Its host had other load, so
latencies vary widely between runs. Settings are the defaults. Every run ended with no wrong answer, all transactions
settled and a clean fsck. Cells with three values list three runs. **Bold** values miss their target.

| Target | Result |
|---|---|
| Every transaction has one outcome on all servers, over 100 crashes | Met, with both workloads |
| Operations that avoid a slow or dead server keep 90% of their rate | Met: 99.8% or more. With 40,000 processes on 1,000 clients, **89 to 90%** from 1 to 3 s after a kill |
| Their p99 at most doubles | Met with a paused or dead server. With a slow disk, 1.4 times on a quiet host, and **up to 3.2 times** on a busy one |
| Their p99 before the fault is at most 20 ms | 9 ms on a quiet host; 18 to **43 ms** on a busy one |
| A restarted server answers within 1 s, and 90% of the rate is back within 2 s | Met: at most 0.47 s and 0.84 s, also with a second server dead |
| A dead server leaves no lock after 2 s, and logs do not grow | Met |
| Memory grows by at most 10% from 2 to 10 minutes with a dead server | Met: 6%, and 0.4% in the last 4 minutes |

## Crashes

```sh
varve fault-run crashes [--workload striped-mkdir]
```

Each crash kills one, several or all servers. All logs are compared, transaction by transaction.

| One run of 100 crashes | `climate` | `striped-mkdir` |
|---|---|---|
| Servers killed | 274 | 218 |
| Records in doubt at the restarts | 20,165 | 349,327 |
| The most in one crash | 5,399 | 31,136 |
| Transactions in doubt that committed everywhere | 7,680 | 152,659 |
| Transactions in doubt that aborted everywhere | 4,837 | 44,453 |
| Transactions compared | 6.99 million | 10.45 million |
| Transactions with two outcomes | 0 | 0 |

## One slow server

```sh
varve fault-run pause
varve fault-run slow-disk
varve fault-run broken-connections
```

*Isolated* operations are those whose lookups and participants avoid the slow server. Other clients stat and list directories
that are striped over it throughout.

| | Paused | 200 ms per fsync | Target |
|---|---|---|---|
| Isolated share of all operations | 98% | 95% | |
| Isolated operations completed, % of offered | 99.9, 100.0, 99.9 | 99.9, 99.9, 99.9 | 90 |
| Their p99 before the fault, ms | **22**, **22**, **23** | 19, 19, 18 | 20 |
| Their p99 after the first second, ms | 32, 31, 29 | 32, **61**, **37** | Twice the above |
| Job starts per second, before and during | 2,370 and 4,130 | 2,350 and 4,710 | 90% |
| Directories placed on the server, of those sent after the first second | 0, 0, 0 | 0, 0, 0 | 0 |

On a quiet host, three runs of `slow-disk` had a p99 of 8.7 ms before the fault and 11.8, 11.8 and 11.3 ms during it.

Job starts rise because a process whose operation waits for the slow server starts another job.

In one run of `broken-connections`, 300 peer connections broke and 2,289 attempts were aborted. Every operation succeeded
exactly once.

## Restart

```sh
varve fault-run restart [--dead-server 1]
```

40,000 processes on 1,000 clients wait for the server for 6 s, and then resend. Times count from the start of its process.

| | All others up | A second server dead | Target |
|---|---|---|---|
| Records in doubt at the start | 5,276, 5,438, 5,417 | 5,428, 5,245, 5,337 | 5,000 |
| First answer, s | 0.42, 0.46, 0.31 | 0.44, 0.47, 0.46 | 1 |
| 90% of the rate, in every later 0.5 s window, s | 0.70, 0.69, 0.62 | 0.81, 0.84, 0.84 | 2 |
| Isolated operations completed before the restart, % of offered | | **89.2**, **90.0**, **90.2** | 95 |

With a second server dead, the rate is that of the operations that avoid it. The start then waits 250 ms for that server,
which overlaps the replay of the log. Before the restart, the generator's threads are saturated, and limit the completed share.

The log is longest when a saturated server is killed while it writes a checkpoint. These times to serving are for one server
under `varve bench create` or `unlink`, on a machine of the same kind with other load. The first two starts had a warm page
cache, and the last two a cold one.

| Log | Time to serving, s |
|---|---|
| 50 MB of creates | 0.38, 0.53, 0.43, **1.16** |
| 32 MB of unlinks | 0.96, 0.62, 0.39, 0.35 |

## One dead server

```sh
varve fault-run dead-server --duration 600
```

One run, in which server 0 stayed dead for 10 minutes:

| Figure | Value | Target |
|---|---|---|
| Time until no transaction was in doubt | 0.08 s | 2 s |
| Directories on healthy servers that could not be listed and changed | 0 of 2,742 | 0 |
| Job starts per second, 1.5 to 2 s after the crash | 4,254 | Above 0 |
| Isolated operations completed | 100.0% of 162,000 per second | 90% |
| Their p99, before and during | **43 ms** and 41 ms | 20 ms, and twice the first |

| Mean per healthy server | After 2 minutes | After 6 minutes | After 10 minutes |
|---|---|---|---|
| Log | 32 MiB | | 32 MiB |
| Unsettled transactions | 578 | | 433 |
| Resident memory | 169 MiB | 179 MiB | 180 MiB |
| Files | 65,298 | | 60,908 |

The log and the allocators keep the most space that they have needed, so a burst of load raises both.

One run with `--duration 120` had nothing in doubt after 0.02 s, no blocked directory, 100.0% of the isolated operations, and
a p99 of **27 ms** before and 30 ms during the fault. From 24 s to its end, memory grew by **15%** (145 to 167 MiB) while the
files per server doubled (32,086 to 65,371).
