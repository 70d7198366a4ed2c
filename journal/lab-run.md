# 3,000 clients on separate machines

**Problem.** At daac42a, with three replicas, 3,000 library clients completed 23,000 of 60,000 offered cross-server operations per second,
with a p99 of 27 s and six changes of leader. Each server had about 1,000 transactions in recovery. One replica completed all of them.
[Admission](admission.md) and [the clients' rules](client-overload.md) were built in response.

**Method.** [Performance](../docs/performance.md#3000-clients-on-separate-machines) has the setup, the command and the final figures. Each
fault lasted 11 s. A hung disk is a frozen file system. The control, a TCP echo, ran only afterwards and from 82 of the 100 client machines.

| Run | Commit | Core-hours | 60,000 offered | 240,000 offered |
|---|---|---|---|---|
| Trial on 6 servers | | 2 | | |
| 1, with 2 million files | 0ca8ddf | 51 | All, p99 3.9 s | 62,000, with failovers |
| 2, with 2 million files | 7ae6420 | 40 | All, p99 140 to 240 ms | 90,600 |
| 3, with over 20 million files | d85d68d, a7b42d6 | 356, of which 110 for the mounts' machines | All, p99 279 ms | 115,500, 108,000, 101,500 |

Run 3 began with a build whose constants were adjustable. Set to those of d85d68d, it gave the rows for half the CPU time, the flood and two
killed servers. The overloads ran in the table's order, as the store grew. The second included the return of one rebuilt shard.

## Against the targets

| Target | Result |
|---|---|
| 60,000 for 5 minutes, at 2.2 requests per operation | Met, in one run instead of three |
| 100,000 of 240,000, without a change of leader, a recovery or a failed call | Met three times |
| The usual p99 within 5 s of the backlog's end | Met twice. Once it varied between 160 and 570 ms for another 15 s, while a server lost a quarter of its CPU time. This is the latency from the call: a few generators needed up to 35 s more for their own backlog |
| One fault: no failed call; 90% of the rate within 2 s; the usual p99 within 10 s | Met 12 times, in windows of 1 s. The p99 was 110 to 350 ms after 10 s, and 130 to 560 ms just before |
| One fault: no call over 2 s | **Missed**: 2.4 to 3.8 s |
| Two faults: 90% within 3 s | Met once |
| Power loss: 90% within 5 s of the start | **Missed**: 6.4 s |
| Half the CPU time; a flood | Met once each |
| Restart: no call over 500 ms. Rebuild: p99 at most doubled | **Missed**: 1.6 to 2.2 s; 623 ms over 30 s. Three servers restarted, not all |
| 3,000 mounts: 60,000 at 2.6 requests per operation | The rate is met. **Missed**: 2.76 requests, falling from 3.3 to 2.56 as caches filled |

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

**Open.** A planned handover could pass on the leases, and clients could connect to the successor before it. Under overload, the queue forms at
the slowest server, and a few calls wait there over four times as long as the p99; the cause was not found.
