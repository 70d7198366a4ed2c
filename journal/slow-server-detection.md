# Which server is slow?

One of 16 metadata servers that stalls for 30 ms in every 100 raised everyone's p99 from 10 to 42 ms, and only a slow disk was noticed.
This entry is about the verdict (`varve-replica/src/health/latency.rs`). `evacuation.rs` acts on it after 6 s, and has the hold times.

Real figures are from dev builds on a shared 32-core machine with a load average of 40 to 400. That made it a good test for false verdicts, and a poor one for times.

## What is measured

| Option | Verdict |
|---|---|
| The times of heartbeats, which format 5 has | Not built. At a fixed 100 ms they lock to the stall's phase, and they have no field for a result |
| The acknowledgements that leaders already time | Not built. A follower that resumes acknowledges its *latest* append, which hides the stall. A server without shards has none, and would need probes too |
| Probes: 200 per second and server, to the peers in turn, at random intervals, on the commit connection | Chosen. Each server gets 200 samples per second at any cluster size. It needs format 6 |

A probe carries the previous round trip to the same peer, so each server has all samples about itself, and broadcasts only a summary, five times per second.
It adds its own log writes, and the time for which its shards' threads had work but no CPU. Below 100 requests per second in the cluster, nothing is probed.

**Cost** (16 servers, 1,500 operations per second, where few probes share a packet): 5,355 → 5,710 TCP segments and 242 → 253 ms of CPU time per server and second
(one run without probes, two with). The event loop reads its CPU clock at most every 2 ms, and so does each shard's thread.

## The rule

A slot is 200 ms. The reference is the slowest peer of the faster three quarters, so at most a quarter are outliers (and at most 4). A slot is late from twice the
reference plus at least 2 ms on. The server's *low* quantile is compared with the reference's *high* one: 11 of 15 slots against its third slowest, 4 of 4 seconds against its
slowest, or 7 of 16 seconds against its second slowest. So the limit rises with the noise that all servers have.

| Fault | Outlier after (real, 16 servers, 4,000 per second, one run) | p99 healthy → slow → evacuated (simulator, 6 servers, fast hardware) |
|---|---|---|
| 30 ms of 100 | 2.2 s; ends 0.9 s after the stalls | 4 → 32 → 6 ms |
| 100 of 1,000 | 3.5 s; ends after 3.2 s | 4 → 84 → 5 |
| 50 of 1,000 | 3.3 s | |
| Random, 20 to 30 of 200 | 3.7 s | 4 → 76 → 6 |
| 10 of 200 | Never: the peers' own tail was 4 to 7 ms, and the p99 only rose from 10.8 to 12.3 ms | 4 → 11 → 5 |
| 5 to 10 ms more per packet | Not run: the kernel has no netem | 4 → 22 → 5 |
| Two servers, 30 of 100 | | 4 → 33 → 5 |
| One shard's thread, 30 of 100 (ptrace; 4 servers) | 3.0 s | |
| A link with a quarter of its capacity (usual hardware) | | 70 → 950 → 86, after 20 s |

## What failed, and wrong guesses

| First version | What happened | Now |
|---|---|---|
| A fixed margin of 6 ms for stalls once per second | On the starved machine, a server was evacuated without a fault, once in 11,000 server-seconds. The scheduler had stalled it for 15 to 35 ms about once per second, for 17 s: 2.1 to 2.6% of the time | Sparse stalls must take 4% of the time |
| A rule for the median round trip, a fixed margin of 2 ms, and a lower limit once a server is an outlier | At a load average of 250 to 400, one evacuation without a fault in 8,200 server-seconds: a starved server's median was 9 ms against 1.6 | The fastest tenth instead of the median. The margin grows with the peers' slowest round trip, and only an evacuated server has the lower limit. In a replay of the rules for the tail on those traces, the longest false verdict is 1.8 s of the 6 s needed (3.6 s with the fixed margin), and the injected faults count as before |
| Ignore the quarter of the observers with the longest round trips to this server | Those are the ones that saw its stalls. With 6 servers, random stalls took 10 s to count, and 10 of 200 never did | |
| Ignore the observers that have long round trips to most servers | A stalling observer has too few long ones to rank. They raised its peers' tails, and prolonged a verdict to 6 s, so rotating stalls caused an evacuation. One slow link between two servers accused both | An observer discards a sample if its own timer was late meanwhile. A server ignores the peers to which its *own* probes are slow |
| 100 probes per second | With the first two changes above missing, a 10 ms stall was seen in about half of the slots | 200. Its own gain was not measured |
| Subtract twice the CPU time of the longest iteration | In the simulator, all servers have such iterations, which were then counted twice: here and in the reference | Only the excess over the reference's |
| An outlier's reference may grow only slowly, because the copies that replace it slow its peers | When the whole machine became saturated, a brief verdict lasted for the 6 s | Only once it is evacuated |
| Compare log writes with all peers' | The followers of the only busy shard were outliers beside idle disks | Only with peers that write as regularly |
| Count a hung disk too | The simulator's `hung-disk` evacuated the server 8 s after its failover, and the p99 rose to 376 ms | An impaired server is no outlier |
| A standing queue on a link counts like a stall | A congestion of 10 s (`slow-link`) began an evacuation just before it ended | It needs 9 s, because a burst of load causes such a queue too |

I expected the simulator's overload shape to show the hard case. It does not: its scale turns single frames into bursts of 20 to 30 ms, and the stall only raises its
p99 from 70 to 88 ms. The scenarios for slow servers therefore switch to unscaled hardware.

## Load is no fault

A delay is divided by the ratio of the server's load (requests and bytes) to the reference's. A standing queue does not count at all from a ratio of 1.1 on,
and neither does any delay while the server fetches a copy. In the simulator, `hot-server` (six times the load), `slightly-hot-server` (1.3 times, near the peak),
`long-overload`, `slow-network`, `rebuilt-server` and `starved-servers` had no outlier at any time.

## The other scenarios, with 16 servers

One seed each, before this work and at a85984a4, which also has the clients' new packet spacing. The ten scenarios without slow links have the same rates within 5%,
the same map changes and no outlier. The three with slow links miss their expectations at this size in both versions:

| Operations per second | Before | a85984a4 | The same without probes |
|---|---|---|---|
| `slow-link`, second half | 22,900 | 26,000 | Not run |
| `slow-network`, both halves | 7,500; 9,100 | 7,400; 6,800 | 7,200; 7,900 |
| `very-slow-link`, the 10 s after the repair | 43,000 | 29,000, with an evacuation of that server | 54,000 |

The last two are worse. Both runs are in a collapse, where one seed shows little, but the evacuation in the last row comes too late to help.

The audit with `--slow-servers` (150 s, 35 faults, 5 evacuations) had no violation. On 16 separate machines whose network has a p99 of 20 to 45 ms, the first version
moved no shard in 9 minutes, and did not count stalls of 30 ms in 100 either.

## Limits

- If more than a quarter of the servers are slow, or more than four, none is an outlier.
- A slow server hides in the noise of its peers. On the saturated machine, where their round trips reached 40 ms, stalls of 30 ms did not count.
- A congested link does not count on a server with 10% more load than the reference.
- A kernel that accounts stolen time as CPU time makes a stall within an iteration look like work. At a high utilization, that delays or prevents the verdict. Not tested.
- A shard's thread is not measured once the server leads nothing, so only the growing return delay bounds that cycle.
- Nothing is compared before `varve upgrade finalize`, or without replicas.
