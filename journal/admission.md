# Admission and failure detection

**Problem.** With three replicas, 3,000 clients got 23,000 of 60,000 offered cross-server operations per second. Once a backlog
formed, leases lapsed, clients probed, transactions entered recovery and leaders were deposed, and each of these added load.

**Decision.** Overload forms a queue per client at the coordinator, where a change holds no lock and starts no timer. Only heartbeats,
on their own connection, declare a server failed. [The last section](#the-values-of-the-rules-in-030) has the rules, and
[the lab run](lab-run.md) the method and the final figures. All rates here are from that setup, in cross-server operations per second.

## Each rule's gain

A build with adjustable constants changed them every 16 s within one run at 240,000 offered. Each row is one phase, in order. Caches
were still warming, so compare a row with its neighbours: the two phases with the initial values differ by 11%.

| Phase | Rate | p99 of calls |
|---|---|---|
| Initial values: target latency 150 ms; packets spaced by 4 times the round trip's excess over 40 ms | 86,300 | 2.2 s |
| Event loop period 8 ms | 84,700 | |
| That, and target latency 300 ms | 98,500 | |
| That, and spacing by 6 times the excess over 15 ms | 102,000 | 1.1 s |
| That, without a limit on running changes | 99,500 | 1.2 s |
| Initial values | 96,000 | |
| Without spacing | 97,100 | 2.6 s |

So in 16 s of even overload, neither the limit nor spacing raises the rate measurably. The 40,000 processes bound the backlog, and no
timer fires below a commit latency of 1 s. Without the limit that latency reached 846 ms. Spacing halves the tail.

| Rule | Without | With | Where |
|---|---|---|---|
| Four shards per server: overload | 49,500 | 62,000 | Run 1 |
| The same: after a server is killed | 17,000 | 29,000 to 45,000 | Run 1 |
| TCP acknowledgements delayed, so that replies carry them | 48,700, and 67,000 after they were restored | 90,600 | Run 2 |
| The limit on running changes, once one server's link had collapsed | 47,000 | 66,000 | Run 2 |
| A larger limit when many clients wait | p99 680 ms | 386 ms | Simulator |

### Simulated

`varve-sim overload --servers 6 --scale 30` with the code of a8a8060, seed 1, one run each, and one rule off. `slow-link` gives the rate of seconds
5 to 10, which varies by about 1,500 with any change of timing. [The clients' rules](client-overload.md#each-rules-own-gain), the recovery timeout
among them, and [leader changes](leader-change.md) have their own tables.

| Rule | Scenario | Without | With |
|---|---|---|---|
| Peers' frames first, and a share for each class | `slow-link`; `overload` | 14,500; 62,200 | 17,100; 63,500 |
| The limit on running changes | `slow-link` | 12,900 | 17,100 |
| A separate limit for a slow participant | `slow-link` | 17,800: no gain | 17,100 |
| Turns by client | `flood` | p99 105 ms: no gain | 105 ms |
| Replies carry the queueing delay | `slow-link` | 0.05 probes per operation: no gain | 0.06 |
| A valid leader lease confirms a shard | `slow-link` | 0.11 probes per operation | 0.06 |
| Early renewal | `slow-link` | 15,400, and 0.15 probes per operation | 17,100, and 0.06 |
| Only a full queue refuses; without it, a queue of 1% of the size | `slow-link` | 128 refusals, longest call 7.6 s | None, 6.1 s |
| Staggered checkpoints | `overload`, the usual load after it | p99 135 ms | 96 ms |
| A connection of its own for heartbeats | `slow-link`; `overload` | 17,200; 63,300: no gain, because all connections of a simulated link share one queue | 17,100; 63,500 |
| A hung disk is detected and reported | `hung-disk`, after 7 s | 480 | 22,400 |
| A lagging leader's heartbeats keep it from being deposed | `slow-link` at an eighth of the capacity | No change of leader: no gain | None |
| One of two servers that lose each other yields | One broken link, after 7 s | 20,400, at 3.8 requests per operation | 22,400, at 1.7 |
| Four shards per server, with different successors; without it, one shard | `overload-with-lost-server`, before and after | 60,500 and 53,800 | 62,800 and 56,600 |
| Failure domains | Three servers of one domain are killed, of nine; after 7 s | Two shards stay down; 27,200 and falling | 34,100, all that is offered |

### Background work

One run each, with the rule switched off by a temporary patch. *Simulated* is the setup above with later code. *Counted* is one real
metadata server with two data servers, in a debug build on a loaded machine. Counts show the work saved, not an effect on calls.

| Rule | Method | Without | With |
|---|---|---|---|
| Reclaim in batches of 256 files; without it, of one | Counted: 1,024 files of 70 kB are removed and reclaimed | 1,951 log syncs, 3,147 calls of the shard, 2,048 requests to data servers, 154 kB of log | 16 syncs, 18 calls, 10 requests, 138 kB |
| A scrub reads 4 MiB/s | Counted: one pass over a store of 25 to 28 MB | One read of 25 MB | 68 reads of at most 0.42 MB, at 3.4 MB/s. The total work is the same |
| A server reads 32 MiB/s for copies | Simulated: a server returns with an empty disk under the usual load, with 4.5 million files. The rate and `chunk_bytes` are divided by the scale | p99 of 149 and 207 ms in two windows of 2 s: **no gain** | 148 and 198 ms. Both rebuilds take about 4 s |
| Settlement pauses longer with more shards | Simulated: `overload` with 16 servers | 1,090 announcements per second, 2,689 bytes between servers per operation; a rate of 148,500: **no gain** | 502, 2,583 bytes; 149,100 |
| Settlement pauses longer with more overdue transactions | Simulated: `slow-link`; `overload-with-lost-server` | All counts are equal: **no gain** | |

In that rebuild several servers send to one, so no sender's limit slows it. The simulator has a thirtieth of the real transactions, and an announcement
had under one exception on average. So neither run reaches the case that its rule is for: one sender of many copies, or thousands of overdue transactions.

## Two harsher runs

Both are simulated with 6 servers, and 22,500 offered. Each showed a defect, and **each still misses a target**.

**One client floods with 300,000 processes.** This caused eight changes of leader, and four with later code. The guess was that the simulated
connections lack flow control, but a window of 4 MiB changed nothing. The cause was the test for a slow disk: a write's latency included its wait for
the event loop, whose iterations took up to 210 ms. The log's thread now measures each sync itself.

| | The others' rate | p99, s | Recoveries | Changes of leader; of the map |
|---|---|---|---|---|
| Before | 14,100 | 1.9 | 1,611 | 4; 16 |
| After | 18,100, and 16,200 with the echo timeout below | 1.2 and 1.4 | 0 | 0; 0 |
| Before, with `chunk_bytes` divided by the scale | 19,900 | 0.9 | 0 | 0; 0 |

So the scale exaggerates the iterations: one chunk of a table costs as much as 30. In all three, the others miss their targets of 95% and 300 ms.

**One link has an eighth of its capacity.** It then carries 2,800 packets of clients per second, and has two separate problems:

1. Clients space their packets only after several slow replies. Until then they send 1.5 times the capacity, and the incoming queue reaches 2.7 s,
   because a simulated link drops nothing. Leader leases lapse, and the server leaves eight in-sync sets. One packet per client and second still takes 40% of the link,
   so the queue needs 10 s to drain. **This is not fixed, and breaks P8.**
2. The fixed timeout of an echo, 50 ms, let the server send 10,000 packets per second. So the outgoing queue then reached 2 s, again and again.
   The timeout is now twice the echo's round trip, within 50 to 500 ms.

| Variant | Rate of seconds 5 to 10 | Rate after 15 s or more |
|---|---|---|
| Before | 100 to 900 | 760 |
| **The timeout follows the round trip** | 240 | 6,700 |
| A fixed timeout of 500 ms. Rejected, because three failed peers would then delay all clients | | 5,600 |
| That, and clients accept a long round trip after two samples; after one | | 6,500; 5,400. The queue still reaches 2.7; 1.8 s |
| Only a spacing of up to three round trips instead of 1 s | | 600 |
| Only an event loop period of up to 32 ms. The guess that peers' packets fill the link was wrong: they take 16% | 220 | |

## Overload that did more than queue calls

Overload should only make calls wait their turn.
Two cases did more in the simulator, on 6 servers with 22,500 cross-server operations offered per second:

| Case | Effect |
|---|---|
| One server's link suddenly slows to an eighth of its capacity | The rate falls to about 10,000 per second. In 2 of 17 runs, the map changed, as when that server left two in-sync sets for lag |
| One client floods the cluster from 300,000 processes | The other clients fall to 16,200 per second, with a p99 of 1.4 s. No leader changes |

## What was wrong at first

| First design | Observation | Now |
|---|---|---|
| An adaptive limit per slow participant | In run 1 it fell to 2, because the latency was the network's and not this coordinator's doing. 32,000 changes waited | A quarter of the shard's limit, or of the waiting clients |
| The reported queueing delay omitted those queues | 6,000 to 8,000 probes per second on the affected servers | It covers all queues |
| The unloaded latency was measured again after 1 s | Under lasting overload it only rose | After 10 s, and only near the minimum limit |
| Target latency 150 ms | A busy tunnel adds that much by itself, so the limit held back work that the servers could do | 250 ms |
| Recovery after ten times the commit latency | In run 2 one congested link caused 3,500 recoveries per second, which kept it congested at 60,000 offered | Five times later while the peer answers other transactions |
| A follower is dropped after 500 ms of lag | One was dropped without a fault in run 3 | 800 ms |

**Packets are the limit**, not CPU time: a request cost a server four packets in run 1, and event loops are about half idle at any load.
A server cannot limit what arrives on its link, so clients space their packets by the round trip that they measure.

**Rejected.** A longer event loop period, to fill packets between servers: 90,000 against 90,600 in run 2, and no gain above.

**Open.** At fef37e8, `varve-sim overload slow-network` fails at its default size, with recoveries, changes of the map and too low a rate.
The scripted tests pass. The cause is not diagnosed.

## The values of the rules in 0.3.0

In each iteration, a shard first handles its peers' messages, then clients' confirmations and reports, and starts at most 2,048
queries and 2,048 changes. Its server answers renewals without the shard. Further requests wait in turn by client, unplanned and without locks.

**Admission.** A shard limits its *running* changes: those between their append and their commit. The limit doubles while that raises
the rate, and otherwise grows slowly. It shrinks when the median commit latency exceeds both 250 ms and twice its unloaded value.
Each step also adds 32, or a sixteenth of the waiting clients, so that the shard with the longest path does not starve.

Replies carry the queueing delay, which clients add to their timeouts. A queue that holds 64 MiB refuses its largest clients, and names a time to retry.
If the round trip to a server exceeds its minimum by over 20 ms, a client spaces its packets to that server by six times the excess, at most 1 s.
A loaded server with three or more peers measures the same excess to the median one. Above 50 ms, it spaces its iterations by an eighth of the rest, at most 32 ms. With over 512 clients it
also reports the excess in each renewal, at once if it has doubled, and they space their packets by up to 2 s.
A server with over 512 clients keeps at most 512 packets to them queued on its link; a peer's echo shows that they have left.
An echo times out after twice the recent round trip, within 50 to 500 ms.
Further clients wait in turn, and each gets its replies in one packet. Packets to peers never wait.
While the last renewal of its leader lease is over 300 ms old, a shard queues new requests, for at most 3 s, so that its link drains.
While the shard's server reports a valid leader lease, a client resends a request only after far longer than the reported queue delay.

**Background work.** Shards write their checkpoints at different times. Reclaim handles 256 files per call of the shard, ten times a second, or faster if a pass would exceed half an open lease term.
