# The load generator

## Problem

The generator shares the machine with 16 servers, must stand for up to 40,000 processes on 1,000 clients, and must
not hide a stall or a wrong answer.

## Decisions

**Threads own clients.** Each thread runs a single-threaded runtime with its clients, their sockets, one timer and its
histograms. Waking another core costs more than an operation, so nothing crosses threads but one lock per 100 ms.

**One timer on a 1 ms grid.** Tokio's timers round up to a millisecond and then wait in `epoll_wait`, which rounds
again; counted from the scheduled time, that would be latency. A `timerfd` expires on the grid, and scheduled times
are defined to lie on it.

**Offering a rate of cross-server operations.** Whether an operation is cross-server is known only from its reply.

1. Advance the schedule only after cross-server replies. Exact, but the other operations then have no scheduled
   time of their own. Not built.
2. A fixed ratio per workload. Wrong as soon as the server count, the read ratio or a fault changes the mix. Not built.
3. Space all operations by a moving average of the cross-server fraction (chosen). The first version started the
   average from the set-up, which has no reads, with a fixed window of 1,024: a short run at 5,000 per second got
   3,714. The average now starts with the load, and its window grows from 16.

**One schedule per thread, not per process.** At first each process added the current gap to its own schedule. Processes
that were due together got the same gap, so every fluctuation of the average pushed them closer, round after round. With
10,000 processes, some 100 ms intervals had no operation due and others had twice their share, and the bursts counted as
the file system's latency. It passed for noise of the machine until the offered counts showed the empty intervals. Each
thread now has one evenly spaced schedule, from which idle processes take their turn. That left an oscillation between
2,900 and 6,500 operations per interval, because all processes began with a change and then read in step. With reads in
the last operations of the set-up, intervals differ from their mean by at most 14%.

**The window must span the processes.** With 40,000 processes on 12 threads, changes took 120 to 300 ms on servers that were partly idle,
and a quarter-size run completed between 12 and 5,244 operations per 100 ms. Cached reads complete before changes, which lowers the average and
raises the rate of all operations; and each process reserves its time a whole round ahead, so one round's mix sets the next round's density. A
model of one thread with 3,333 processes and a file system of constant latency reproduces it:

| Mean latency of a change, ms | Reported p99 with a window of 1,024 | With 128 operations per process |
|---|---|---|
| 5 | 9 | 7 |
| 15 | 237 | 19 |
| 40 | 243 | 52 |

So earlier latencies at a fixed rate, with thousands of processes per thread and five reads per update, were partly the generator's. Our first fix
counted an operation when it was sent, with a predicted outcome. It left the second delay: the p99 fell only from 231 to 266 ms to 175 to 212 ms, and
the offered rate was 8% short. With 16 operations per process, the oscillation of a model without jitter still grew slowly. Runs with `--faulty-servers` keep the short window.

Six 8-core machines then each ran four servers, 250 clients and 10,000 processes at 15,000 per second, once with each window. The fewest operations per 100 ms rose from
20 to 49 to 586 to 1,160. The median rename fell from 142 to 266 ms to 14 to 172, but the p99 only from 276 to 489 ms to 142 to 520; that remainder is unexplained.
The completed rate was up to 5% above the offered one over 6 s, against at most 3% off before. The full-size run was not repeated.

**Steady purging.** At 60,000 per second over 40,000 processes, a job with five reads per update takes 22 s, so purging
would start after a minute, with all processes at the same step. Set-up runs two jobs and a random count of further
changes at full speed instead.

**A shorter set-up.** The set-up's closed loop was limited by packets, not by operations, so each generator now runs both
jobs of all its processes on one client, whose frames are full. In a model of the job mix, a lead-in of up to 43 changes is as
even as one of up to 86: unlinks are 32 to 37% of each ten changes, against 33 to 36%. Making the archived runs directly saves
almost nothing, because only the rename puts a result's final name on another shard than its inode, which makes its purge
cross-server. Phases let one set-up serve many rates.

**Names are functions of keys.** A run is a key and a count, and a populated file's path follows from the seed and its
index. Listings are compared by a sum of hashes of name and inode.

**Traces.** Directory parts and names are stored once, and each line becomes about 12 bytes. A 3.5 GB trace of 25.9
million lines, with 9.6 million distinct names, takes 1.4 GB and 19 s to read on a heavily loaded machine.

## Where the time goes

One thread, 2,048 processes of `climate`, on a loaded machine: the generator's own functions have about a fifth of the
samples, nearly all on the first loads from a resumed task's state. The rest is the client library, of which the
cache lookup in the path walk is the largest part, and the kernel. Prefetching a task's state when it is woken is untried.
