# Admission and failure detection

**Problem.** With three replicas, 3,000 clients got 23,000 of 60,000 offered cross-server operations per second. Once a backlog
formed, leases lapsed, clients probed, transactions entered recovery and leaders were deposed, and each of these added load.

**Decision.** Overload forms a queue per client at the coordinator, where a change holds no lock and starts no timer. Only heartbeats,
on their own connection, declare a server failed. [The protocol](../docs/protocol.md#overload) has the rules, and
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

Batched reclaim, the bounded shares of copies and scrubs, and the settlement rate limit were **not measured apart**: these runs have no reclaim,
no cost for reading a store, and too few transactions in recovery.

Two harsher runs break P8 in the simulator. With one link at an eighth of its capacity, the rate falls to 900 and followers leave their sets;
service is normal once the link is. One client that floods with 300,000 processes causes eight changes of leader. Neither was investigated.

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
