# Roofline of the climate workload

## From measured costs

One idle machine with 32 virtual CPUs ran 16 servers with three replicas and 64 shards, and 12 generator threads in a closed loop. Costs are CPU time per
cross-server operation, from the threads' counters in [the pacing sweep](event-loop.md). They predate the prefetching of [cost-of-shards](cost-of-shards.md).

| Processes | 3,072 | 12,288 |
|---|---|---|
| Cross-server operations per second | 167,000 | 248,000 |
| TCP segments per operation | 4.0 | 2.0 |
| Event loops: user code, µs. About two thirds are the state machines | 51 | 42 |
| Event loops: kernel | 38 | 18 |
| Generator and client library | 55 | 42 |
| Log threads | 10 | 6 |
| Other threads of the servers, between their bursts | 2 | 4 |
| Sum | 156 | 112 |

The two columns differ by 2.0 segments and 44 µs. If all of that is the packets', a segment costs 22 µs: 14.5 on the event loops, of which 10 in the kernel.
That leaves 31 µs on the event loops, and 68 µs in all, that no batching removes.

| Bound, extrapolated from those two columns | Per second | 248,000 is |
|---|---|---|
| 16 event loops at today's cost | 267,000 | 93% |
| 32 CPUs at today's cost, evenly loaded | 286,000 | 87% |
| 32 CPUs, with half the segments | 356,000 | 70% |
| 32 CPUs, with free packets | 470,000 | 53% |

So more threads per server cannot gain over 15% on this machine, and 400,000 per second needs at most 0.55 segments per operation. A p99 of 20 ms pulls
the other way: 3,072 processes already have 24 ms, with 4 segments. Both together need cheaper state machines and a cheaper generator.

One idle caller's link takes 1.5 ms. Its two fsyncs in series take 0.33 ms each on average, and each step waits for the slowest of three on one disk. Half of 1.6 ms would
leave under 0.15 ms for six hops and four hand-offs between threads.

## With late votes

These are derived from the figures above, not measured. [Late votes](late-votes.md) shorten the path, and remove no work.

| | Serial appends | Late votes |
|---|---|---|
| Hops and fsyncs in sequence | 6 and 2 | 5 and 1; 2 fsyncs if one server has copies of both shards |
| An idle rename, with 0.5 ms for the slowest of three fsyncs and 0.15 ms per hop | 1.9 ms | 1.25 to 1.6 ms |
| A loaded rename, in periods of the event loop | 5.8 | About 4.4 |
| Messages per participant, without leases | 4 | 6 |

So the CPU bounds stay: 190,000 per second, twice the earlier rate within 20 ms, needs at most 84 µs on each of 16 event loops that are always busy, against 89 at that rate's batch sizes.
[Shared frames](frames-and-acknowledgements.md) and fewer system calls should save about 4% of that.

A profile of late votes on a machine with a load average of 140 was as flat as the earlier ones: `memmove` had 3.7%, the allocator's fast path 2.1%, prefetching 1.5%, and the client cache's `IndexMap` 2.8%.
Its rate was 30 times too low, so periodic work such as the scans of the transaction table is overstated in it. The next profile needs an idle machine.

## With 20 million files

[A trace](commit-tail.md) of a profile-guided build at 160,000 per second, with serial appends, gave these costs per operation:

| | µs |
|---|---|
| 16 event loops, 84% busy | 84 |
| Checkpoints and compaction, at 8 files per compaction | About 21 |
| All threads: user; kernel | 104; 70 |

32 CPUs at 174 µs allow 184,000 per second at that batch size, and 190,000 needs 168 µs with no idle time. The median is 11 to 12 iterations with serial appends, and the p99 at least 1.7 times the median. So 20 ms needs iterations of about 1 ms,
or 1.2 ms with late votes, at which each request and reply still has its own packet. The kernel's 70 µs are therefore what stands in the way; only fewer connections would reduce them.

## The first estimate

Written before the first run, from the hardware figures that we were given and from counting messages. It is an
estimate; `server-speed.md` has the profiles that followed.

### One job

A job with n = 8 results on 16 servers, with one lookup per change:

| Operation | Count | Participants each | Cross-server |
|---|---|---|---|
| striped mkdir, rmdir | 2 | 16 | 2 |
| create | 8 | 1 | 0 |
| rename to the final name | 8 | 1.94 | 7.5 |
| rename into the archive | 1 | 2 | 0.94 |
| link into the index | 8 | 1.94 | 7.5 |
| unlink, both names | 16 | 1.94 | 15 |
| All changes | 43 | 104 records appended | 33 |
| stat (three quarters fetch a remote inode) | 43 | 1.7 | |
| lookup of a link's source, of the run directory | 10 | 1 | |
| readdir (two rounds over 16 stripes) | 1 | 32 | |

So 600,000 cross-server operations per second are 18,200 jobs, 1.77 million client requests, 1.9 million appended
records and 2.1 million server-side reads per second. A peer sends four messages per remote participant (record, vote,
outcome, confirmation): 61 remote participants and 62 remote reads make 370 peer messages per job.

### One 32-core machine

| Cost | Unit cost | Per job | Cores at 18,200 jobs/s |
|---|---|---|---|
| Participant: decode, lock, validate, append, apply, forget | 1.5 µs (about 12 hash table operations, 3 of them cache misses) | 156 µs | 2.8 |
| Server-side read | 0.6 µs | 70 µs | 1.3 |
| Client library and load generator | 2 µs per request | 194 µs | 3.5 |
| TLS, checksum and copies | 1 ns per byte, 45 kB | 45 µs | 0.8 |
| Store: 4.5 µs per key written, 2 µs per Bloom miss | 0 to 75 writes, 9 misses | 18 to 355 µs | 0.3 to 6.5 |
| Sockets: 9 µs per frame (write and read) | 2,048 client and 240 peer directions | | 20.6 at one frame per ms; 5.1 at one per 4 ms |
| fdatasync: 60 µs of CPU, at most 1,000/s per server | | | 1 |

Frames dominate. With 64 clients, a client connection carries 1.7 requests per millisecond, so unpaced it costs more to
send a request than to execute it. With client frames every 4 ms and peer frames every 1 ms the sum is 17 to 23 cores,
which puts the roofline at 830,000 to 1,130,000 cross-server operations per second. A change takes two client frames,
two peer frames and two fsyncs in sequence, so that pacing gives about 9 ms on average, within the 20 ms limit.

The disk takes 1.9 million records of about 150 bytes: 290 MB/s in 16 streams, against a measured 550 MB/s at 64 KiB
per fsync.

### Sixteen 4-core machines

At 1,000,000 per second each server handles 1,900 jobs' worth per second: 0.43 cores in the state machine, and 16 kB
per job each way, or 30 MB/s of the 130 available. Packets are scarcer: a machine manages about 41,000 request and reply
pairs per second, so 79 connections must average less than 520 frames per second each, one per 2 ms. With a 1.3 ms round
trip the latency is about 8 ms. The roofline is then the state machine's thread, near 1.5 million per second.
