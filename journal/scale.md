# Running at full size

**Problem.** Every earlier figure came from one machine. `figures-0.1/scale.md` has the hardware and the results on 230. The
binaries included Reno congestion control, hash tables for transactions and a fixed-width rank in handles.

## What did not break

We expected to miss 55 bytes per file and planned a shorter hash and larger blocks. The first populate gave 46, so the format
stayed. We also expected cold filters, compaction stalls, reconnecting clients and fsck to fail at 2 billion files. None needed
a change. During the 30-minute run's first 9 minutes, no log write took over 64 ms. During the populate, with log and store on one
device, they took up to 200 ms.

## Packets, not requests, were the limit

With 3,000 clients on 60 machines, a 4-core server moved 47,000 packets per second; its event loop used 0.4 cores and the
network's tunnel 1.65. From 100 machines, such servers gave one generator a cross-server p99 of 24, 78 and 618 ms at 5,000,
10,000 and 20,000 per second. The 30-minute run therefore took most of its rate from 12 clients that batch.

Its p99 of 198 ms is not fully explained. A bare round trip had a p99 of 16.5 ms, and an operation takes several. One slow machine had
533 iterations above 16 ms, against at most 32 on the others. Fsck was not the main cause: later windows still had 81 to 180 ms.

## 64 servers were no faster than 32

Each server exchanged 50,000 to 85,000 packets per second, because the pause between iterations was limited to 1 ms whatever
the count of peers. We changed the pacing during one run, for 8 s each. Not all generators had left set-up, so only the order counts.

| Period per system call | Limit | Cross-server operations per second |
|---|---|---|
| 25 µs | 1 ms | 418,000 and 440,000 |
| 25 µs | 8 ms | 537,000 |
| 50 µs | 8 ms | 594,000 and 593,000 |
| 100 µs | 16 ms | 503,000 |
| 200 µs | 24 ms | 400,000 |

Longer pauses hurt small clusters: on 16 servers at low load, 2 ms between iterations and 4 ms between client writes made a
stat take 7.8 ms on a 1.5 ms network. So the limit became 1 ms per 16 servers, and the period per call is unchanged.

| Servers | 4 | 16 | 32 | 64 |
|---|---|---|---|---|
| Limit of 1 ms | 99,000 | 293,000 | 414,000 | 417,000 |
| 1 ms per 16 servers | 85,000 | 266,000 | 454,000 | 520,000 |

The change does not affect 4 and 16 servers, so those columns show the noise: 10 to 15%. The second 64-server run also replaced one
machine with 9% steal time, so the sweep is the better evidence. 50 µs per call may gain 10% more; it was not tried on small clusters.

## From 1.95 to 2.7 times

**On paper.** Stripe count -1 stops at 16, so mkdir, rmdir and readdir cost the same on 64 servers, and heartbeats and announcements
add under 2,500 messages per second and server. We therefore left the directory reads alone. Two things do grow. A server has 127
connections instead of 31, in runs with one client per server. And the 32 striped projects cover only a quarter of the servers each, so
a server's share of their entries has a standard deviation of 35%, against 9% with 16 servers.

**Sweeps.** Servers had 2 cores. Settings changed every 8 s within one run, and rates are from the servers' counters, in thousands
of cross-server operations per second. Each cell is one sample unless it lists more. "Waits" means that a paced iteration writes its
packets after its fsync, as in `54645de`. With 1,536 processes per server:

| Server's period | Client's frame delay | 64 servers | The same, waits | 16 servers, mean of four | The same, waits |
|---|---|---|---|---|---|
| Up to 1 ms per 16 servers | 2 ms | 239 | 228 | 120, 125 | 131 |
| The same | 16 ms | | | 162 | |
| 4 ms | 4 ms | | | 161 | 160 |
| 8 ms | 2 ms | 256 | 253 | | |
| 8 ms | 8 ms | | 290 | | 179 |
| 16 ms | 16 ms | | 392 (with a 1 : 1 share) | | 149 |
| 24 ms | 2 ms | | 263 | | |
| 24 ms | 24 ms | 329 | 385, 395 (1 : 1) | | |

The 24 ms rows include the placement below, and the 329 also has the 1 : 1 share. We had blamed peer packets, but **the clients' packets cost
more**: the 2 ms limit on a client's delay made it send up to a dozen frames per iteration of the server. With twice the processes, a client delay of
32 ms, and one machine with 45% of a core stolen replaced:

| 64 servers | Placement as before | Stripes avoid a full window |
|---|---|---|
| Up to 4 ms | 430 | |
| 24 ms, waits | 542 | 543, 514, 576, 570, in this order |
| Twice the busy time, up to 32 ms, waits | 501 | 539 |
| The same, without waiting | | 469 |
| Twice the busy time, up to 24 ms, waits (chosen) | | 525, 560 |
| The same, with a client delay of 16 ms | | 394 |

**Kept.**

| Change | Gain by itself | Why in this form |
|---|---|---|
| A client's delay is twice the latency of the server's fastest replies, from 2 to 32 ms | As a fixed delay: 32% on 16 servers, 46% on 64 | A fixed long delay would also hold calls behind those that wait for a faulty server |
| Beyond 16 servers, the period is twice the busy time | With the next, 17%; a fixed 24 ms gave 26% | A fixed long period would add its latency at moderate load too |
| Such an iteration waits for its fsync | 15 to 20% at 24 ms or more; at most 9% at 12 ms or less | It saves a period twice per transaction |
| The score of a server for a stripe is divided by the coordinator's window usage | About 6%, close to the noise | Needs no message, and shows both hot and slow servers. Not for single directories, since a server's own usage is 0 |

| Final runs, built without link-time optimization | Before | After |
|---|---|---|
| 16 servers, four sets of machines, in alternating order | 139, 135, 137, 141 | 209, 181, 198, 170 |
| 64 servers | Not run | 504, 532, 501 |

The first and last "before" runs lacked one of their eight generators, whose set-up ended late. On 16 servers of 4 cores with 64 clients,
the client's change gave 225 against 205 in a closed loop, and at an offered 100,000 a p99 of 88 ms against 94 and 160. On one machine
under a load average of 50, three pairs at that rate gave 1,245, 987 and 737 ms against 1,262, 950 and 233; that needs repeating on an idle one.

**Why not 3 times.** The client's change helps 16 servers too, so the bar rose from 410,000 to 570,000. In the first 64-server run the
median event loop was busy 75% of the time, and seven were above 90%. Four of those coordinated 12,000 to 17,000 changes per second against
a typical 9,000, as holders of hot project directories would; one had 60% of a core stolen. Their prepares were already up
to 45% below the median, but placement cannot move a project. An 8 ms period would gain 16 servers about 10% more on this network, and lower the ratio. We did not
apply it there, because 2 ms already lost 12% on one machine (`server-speed.md`).

Not tried: more than 16 stripes for the busiest projects, and choosing a job's stripes from a fixed group of servers.

## What limits 16 servers of 4 cores

All CPUs of one server for 6 s, at 250,000 per second with 20 million files:

| Thread | Cores |
|---|---|
| Idle | 1.75 |
| Event loop: 0.64 in user code, 0.23 in the kernel | 0.87 |
| The network's tunnel | 0.47 |
| RocksDB compaction | 0.40 |
| Kernel workers | About 0.25 |
| Store reads, checkpoints and the log | 0.18 |

So the peak is set by **the event loop, not the tunnel**. It takes 20 µs per client request, peers' work included, and 1,000,000 per second
would allow 5.7. No function exceeds 6% of it; the largest are `memmove`, the allocator and `get_stripe`, the cache misses of `server-speed.md`.
Reaching the target needs several event loops per server.

No rate kept a p99 of 20 ms: 2,500 per second had 25 ms and 5,000 had 30 ms. At those rates one server had 0.9 cores stolen and seven
more had 0.1 to 0.35, and a rename's four network hops and two fsyncs already took 6 ms. From 20,000 per second, a server sent 60,000 to 72,000
packets per second, which is the tunnel's limit, and the median rose with the rate. The 406 ms at 60,000 is unexplained. At an offered 200,000,
16,384 processes were too few, and completed 171,000.

An earlier run on other machines, with 8 generator machines, had a peak of 275,000 and a p99 of 52 ms at 100,000. We did not repeat it with the earlier
code on these, so the difference may be the machines, the count of clients or the code.

## Power loss with a second server dead

The first attempt never reached 90%, because it was not a fault run and every process ended up waiting for the dead server. As a fault run it did,
but the criterion is weak: with 40,000 mostly idle processes, the rate stayed above 83% while an ordinary server was down. Only the loss of both
copies of the root stopped it.

That run had 200 million files on 16 servers of 4 cores. Two of its three starts missed 1 s: they took 0.89, 1.26 and 1.18 s. With cold caches on 4 cores, recovery took 0.46 to 0.82 s, of which reading the log took 0.17 to 0.26 s. About 0.2 s came
before it, and the wait for the dead peer added 0.25 s after it. That wait now overlaps recovery: a peer that has accepted no connection for 250 ms of it is as silent as the check against an old disk requires.
The repeat in `figures-0.1/scale.md` has 8 cores, so it does not show this change's own gain.

## One thread could not send the lab's replies

The lab's load is 31,000 operations per second and server, each in its own packet. Earlier runs never gave a server that: on one machine
16 servers and the generator run out of CPUs first, and on separate ones the network does. So we ran a quarter of the cluster, 4 servers,
with all 3,000 clients and idle cores to spare. **Each server saturated at 28,000** on a busy host. `writev` had over half of the event loop's samples;
on loopback that includes the receiver's TCP code.

| Option | Estimated capacity | Verdict |
|---|---|---|
| Fork and join around the reads and the writes | 2 times | One descheduled thread would stall all clients |
| Threads that own the client sockets | 3.5 times | Needs a second form of backpressure, and a second code path for small machines |
| Lend the socket to a thread for one write | 2.2 times | Chosen: a lent socket is like a blocked one, which the loop already handled |

Only the third was built. With it the same servers completed 34,000 each, with the loops about 65% busy. `figures-0.1/performance.md` has the
alternating runs on an idle host, where the old code also completed the rate, and the gain is in latency alone. Reads are now the largest socket cost of the loop.

## A burst that never ended

A scaling run started 147,000 processes at once on each of four 16-server clusters. One cluster stopped for good: nine minutes later, without
clients, every event loop was still at 100% with 90,000 transactions in doubt. A second lost most of one run. `job-start --processes 300000`
reproduced it on one machine at the first attempt. The overload test had missed it, because 49,152 processes queue for less than the 1 s timeout.

Once the queue exceeds that timeout, all 16 participants recover every transaction, and repeat their 16 queries every second. That is more
work than the servers can do, so the queue stays above the timeout. The simulator cannot show this, since its servers take no CPU time.

| 300,000 mkdirs at once, on a shared machine | Duration, s | In doubt on one server, at most |
|---|---|---|
| Before | Stopped after 45 s without progress | 259,585 |
| 8,192 recovery messages per tick | 8.3, 7.8, 9.4 | 34,403 |
| That, and windows that add up to 65,536 per participant | 6.1, 6.3, 5.8 | 0 |

The first change alone also settled the stuck cluster's logs in 17 s. The second only avoids entering recovery, so it would not be enough on slower servers.

## A retry storm

The repeat of the lab's run started three generators at once on each of 100 machines: 9,000 clients and 120,000 processes, each beginning
with a striped mkdir. Every generator failed at its 120 s timeout. Each server moved 160,000 to 260,000 packets per second, and committed 200 to 400 changes.
The cluster was idle again as soon as the clients had gone. That cost the run its sweep of rates.

`tc tbf` on one machine reproduced it (`figures-0.1/scale.md` has the command). Once latency passes 250 ms, every connection with a waiting call sends a
probe four times a second. Refused calls retry within 200 ms, each with a further probe, and every answered probe reset their backoff. Lost packets make
servers declare each other down, which causes more refusals. The clients' demand therefore stayed above the limit.

| Seconds for the burst, at 200,000 packets per second | Queue of 100 ms | Queue of 1 s |
|---|---|---|
| Before | Stopped after 60 and 94 s; server 0 had committed 4% of its share at most | No commit on server 0 until stopped |
| One congestion level per client (fd3431a) | 21, 26 | Finished the burst, then stalled while removing its directories |
| That, and a full window makes a request wait | 22 | |
| That, but without the shared window | 28 | |
| One level per server, which also extends the silence timeout | 64, 68, 62 | 29 |
| That, and a retry ignores the level of its blocker | 54, 66, 63 | |

The level per client was faster, but a review showed that one slow server then delayed retries and reconnections to healthy ones, which breaks P5.
The level per server first delayed a retry for its blocker too. The [independent check](independent-check.md) found that this also breaks P5,
because a retried mkdir may avoid that server. The window changes made no clear difference and were dropped. In the two runs that we sampled, server 0 had 99% of its changes well before the
end. The rest may be handshakes that wait for their 60 s timeout; we did not confirm that.

Without a limit, the burst took 12.2, 14.5 and 10.8 s before, with 8.4 to 12.2 million packets, and 12.2 and 11.9 s with the level per server, with 6.0 and 6.2 million. At
100,000 packets per second both designs stall. Counting timed-out attempts as congestion might fix that, but a server without power gives the same
timeouts, and its return must be seen within 2 s.

## From 2.7 to 3 times

Thousands of cross-server operations per second. Each row has its own machines, except that rows 2 and 3 share theirs. A 64-server cell is one run.

| Cores per server | Processes per server | Change | 16 servers | 64 servers | Ratio |
|---|---|---|---|---|---|
| 2 | 3,072 | The 32 busiest projects have a stripe on every server | 205, 210, 219; one stuck | 617 | 2.9 |
| 2 | 6,144 | They have 16 stripes | 239, 243, 237, 257 | 613 | 2.5 |
| 2 | 6,144 | A stripe on every server | The same runs | 706 | 2.9 |
| 2 | 6,144 | That, and single directories on all servers | 242, 243, 251, 227 | 696 | 2.9 |
| 4 | 6,144 | The same | 327, 341, 324, 334 | 1,001 | 3.0 |

The wider stripes gain 15%, although one server had 0.6 cores stolen in the run without them. They left some servers with twice the median of
coordinated changes. The cause was placement: a single directory stayed on its entry's server, so all 968 small projects were on the 16 servers of
`/index`. The fix took the busiest server from 21,000 changes per second to 13,500 and **gained no throughput**, probably because stripes had already avoided those
servers. It is kept because it also spreads the files.

On 2 cores the tunnel competes with the event loop, and takes 0.48 cores with 64 servers against 0.39 with 16. We expected 3.5 times on 4 cores and got 3.02.
The median loop there was only 69% busy, against 93% with 16 servers, so the pacing or the slowest machine now sets the rate. We chose the 4-core machines
after the 2-core ones had missed, and the margin is within the noise.

## Wrong guesses and mistakes

- A pacing sweep on 16 servers showed the same rate for every setting, and we looked for a lock. The generators were not running
  together: set-up waits for its longest job, which has up to 1,000 results and takes a minute at 20 ms per change. Give `--start-at`
  100 s.
- Latencies at a fixed rate were inflated until the generator spaced its operations evenly (`load-generator.md`). The stat latencies
  at the three sizes predate that fix.
- We reformatted 48 of 64 servers while the others ran. Each refused to start, because a peer remembered its earlier disk.
- Set-up jobs of `varve bench` now have at most 100 results, which shortens the wait for `--start-at` by about a minute. The limit
  first applied to fault runs too, by mistake: see [fault-runs.md](fault-runs.md#a-dip-that-was-the-generators).
- The repeat of the lab's run gave its 100 client machines one core each, to fit the budget. They were saturated, so it gave no latency
  figure. Its fsck of 500 million files on 4 servers got 380 s, although the same count per server had needed 445 s.
- The first fsck was ended by a power loss test, and exited with the cause. It does not resume.

## Left alone

Zeroing fresh pages took 11% of a server's CPU during the populate, probably because the allocator returns each evicted cache
generation to the kernel. Fsck scans with one thread per server.
