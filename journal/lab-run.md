# 3,000 clients on separate machines

**Problem.** At daac42a, with three replicas, 3,000 library clients completed 23,000 of 60,000 offered cross-server operations per second,
with a p99 of 27 s and six changes of leader. Each server had about 1,000 transactions in recovery. One replica completed all of them.
[Admission](admission.md) and [the clients' rules](client-overload.md) were built in response.

**Method.** [Figures before 0.3.0](figures-before-0.3.0.md#3000-clients-on-separate-machines) has the setup, the command and the final figures. Each
fault lasted 11 s. A hung disk is a frozen file system. The control, a TCP echo, ran before and after run 4, but only after run 3 and there from 82 machines.

| Run | Commit | Core-hours | 60,000 offered | 240,000 offered |
|---|---|---|---|---|
| Trial on 6 servers | | 2 | | |
| 1, with 2 million files | 0ca8ddf | 51 | All, p99 3.9 s | 62,000, with failovers |
| 2, with 2 million files | 7ae6420 | 40 | All, p99 140 to 240 ms | 90,600 |
| 3, with over 20 million files | d85d68d, a7b42d6 | 356, of which 110 for the mounts' machines | All, p99 279 ms | 115,500, 108,000, 101,500 |
| 4, with over 20 million files | a8a8060, before a rebase and one condition on when leases are restored | 162 | All, p99 180 and 205 ms | 113,000 |
| 5, with 3 million files: four faults and four restarts | That, with [gradual spacing](leader-change.md#rejected) | 33 | All | |

Run 3 began with a build whose constants were adjustable. Set to those of d85d68d, it gave the rows for half the CPU time, the flood and two
killed servers. The overloads ran in the table's order, as the store grew. The second included the return of one rebuilt shard.

## Against the targets

| Target | Run 3 | Run 4 |
|---|---|---|
| One fault: no call over 2 s | **Missed**: 2.4 to 3.8 s | **Missed** in 9 of 12: 1.86 to 2.48 s, median 2.18 |
| Restart: no call over 500 ms | **Missed**: 1.6 to 2.2 s, three servers | **Missed**: 1.3 to 3.1 s, median 1.7, all 16 servers. Without a fault, calls take up to 0.9 s here |
| Rebuild: p99 at most doubled | **Missed**: 623 ms over 30 s, against 279 | **Missed**: 426 ms over 40 s, against 180 to 205. That includes eight handovers |
| 3,000 mounts: 60,000 at 2.6 requests per operation | The rate is met. **Missed**: 2.76 requests, falling from 3.3 to 2.56 as caches filled | Not run |
| Power loss: 90% within 5 s of the start | **Missed**: 6.4 s | Met once: 4.4 s |
| 60,000 for 5 minutes, at 2.2 requests per operation | Met once | Met twice, in succession |
| 100,000 of 240,000, without a change of leader, a recovery or a failed call | Met three times. Once, two followers left their sets for lag | Met once |
| The usual p99 within 5 s of the backlog's end | Met twice. Once it varied between 160 and 570 ms for another 15 s, while a server lost a quarter of its CPU time. This is the latency from the call: a few generators needed up to 35 s more for their own backlog | Met once, within 1 s |
| One fault: no failed call; 90% of the rate within 2 s; the usual p99 within 10 s | Met 12 times, in windows of 1 s. The p99 was 110 to 350 ms after 10 s, and 130 to 560 ms just before | Met 12 times. The p99 was 160 to 460 ms after 10 s |
| Two faults: 90% within 3 s | Met once | Not run |
| Half the CPU time; a flood | Met once each | Not run |

The runs used different machines, whose speeds vary. In run 4, faults came every 24 s, so some coincided with the last handover of the previous one.
During one return of shards, a server without a fault left two in-sync sets for lag, and a call took 2.4 s.

## Changes of leader

A change of leader ends all leases of a shard. In the next 2 s, queries double in the whole cluster, and most of the increase goes to the new
leaders. Their links congest, so clients space their packets and a call of several round trips takes seconds. With 64 clients on one machine,
the same failover takes 1.3 s, and a restart 0.25 s.

A returned server at first received its four shards at once, and also 3,000 TLS handshakes. It now receives one every 2 s:

| Return of shards | Lowest rate over 2 or 3 s | Longest call, s |
|---|---|---|
| At once, to one server | | 2.1 |
| At once, to two servers | 46,000 | 7.0 |
| One at a time, to one server; 12 runs | 58,000 in the first four | Median 1.6, at most 5.7 |

These are the figures of run 3. [Leader changes](leader-change.md) has what was changed for run 4.

## Calls of 9 to 23 s under overload

The servers' metrics of run 3 show the cause. All queued changes, up to 17,235, were on one server, which had lost 15% of its CPU time.
A turn of its queue took 1.0 to 1.9 s, so a shard with 3,000 waiting clients started only about 2,000 changes per second. Each client gets one
change per turn and has 13 or 14 processes, which collect at the slowest shard. The last of them waits 14 turns: 14 to 27 s.

| Option | Result |
|---|---|
| Order of arrival for each client's first 16 changes | Simulated, one link at half its capacity: the longest call falls from 3.0 to 2.5 s, and the rate by 4%. Rejected: a client's only request would wait for the whole queue |
| The limit's increment counts up to 16 changes per client instead of one | Chosen, because the shard with the queue should get a larger share of its server. No effect in the simulator, which forms no such queue |

In run 4 the longest call took 2.5 s. No queue formed there, so **that run does not show that the change works**.

## Machine time

All runs on separate machines since d7b9d99 used 798 core-hours. The last 264 were about 195 for failover, 26 for file data, 28 for direct
acknowledgements and 15 for pacing.
