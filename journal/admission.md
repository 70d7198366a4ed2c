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

The detector, the recovery timeouts, the settlement rate limit, batched reclaim and staggered checkpoints were not measured apart.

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
