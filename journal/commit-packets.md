# Pacing only the commit packets

## Problem

Where the round trip is long, a loaded event loop ran every 2 to 4 ms, and a commit visits four servers. At a round trip of 5.4 ms and a period of 4 ms, a rename took 30 ms, of which 13.5 are on the wire. The targets were 20 ms,
and 40 for the p99 of changes. [Shorter periods](where-the-time-goes.md#pacing-on-separate-machines) sent half as many packets again, gained nothing in the median, and raised the p99 up to fivefold.

A visit cost a whole period, not half of one, because an iteration read its input, waited for up to two fsyncs, and only then wrote.

## Question for separate machines

If the loop runs often and only the packets to peers are spaced, how far does a rename's latency fall, at which interval, and what does that cost in the p99, the peak rate and CPU time?
One machine has neither the round trip nor a network whose delay rises with its packets. The smallest cluster that has both, and the lab's 15 peers per server, is 16 servers with 3,000 library clients on 12 machines.

A second run, on servers of 4 cores, asks whether the design that follows from the first keeps its gain, at lower and higher loads too, and whether running shards on the event loop returns the CPU time that more iterations cost.

## Result

**The targets are missed.** On separate machines the median rename falls by a tenth, from 28 to 25 ms, and the p99 of changes stays at 95 ms. The servers use 8% less CPU time, and the peak is no lower.

| Kept, for a loaded server whose round trip is 2 ms or more | Gain by itself |
|---|---|
| A period of over 1 ms is *divided* into iterations 0.5 ms apart. Only one of them writes to the commit connections, so those carry as many packets as before | Median rename: 4% on separate machines, 16% with their round trip raised to 5.4 ms, 36 → 28 ms in the simulator |
| In a divided period, a shard runs on the event loop for up to 4 KiB of input instead of 1 | A further 7%, and 9% of the CPU time |

A fast network, a congested link and a busy server in a cluster of over 16 keep one iteration per period.

## Method

A temporary switch changed the variant on all servers every 5 s, in random order, under one load of `climate` with the lab run's reads. Latencies count from the call, in a window's last 4 s.
**The hosts' stolen CPU time decides the latency:** one variant's median was 23 ms in one window and 79 in another. So each figure is a geometric mean after a fit to equal stolen time, with one slope for all variants.
Medians then have a standard error of 1 to 8%, and **a p99 has 7 to 55%**. No call failed and no answer was wrong. fsck ran after the last run, and was clean.

## Which interval

Servers of 8 cores, from which the hosts took 0.4 to 3.2. The control's echo had a median / p99 of 2.7 / 31 ms before and 1.7 / 22 after; only 2 of 12 machines had connected for the second. Six windows each at 60,000 per second, and three at 300,000 offered.

| Time between commit packets; between iterations, ms | Rename p50 / change p99, ms | Commit packets per server and second | Cores of the server; of its machine | Peak, thousands per second |
|---|---|---|---|---|
| Unchanged: 1.7 to 3.7; the same | 38 / 201 | 5,950 | 0.93; 2.27 | 247 |
| 2; 2 | 35 / 156 | 6,140 | 0.93; 2.28 | |
| 4 for each peer; 0.5 | 32 / 112 | 3,410 | 0.97; 2.29 | 266 |
| 4 for all peers at once; 0.5 | 33 / 170 | 3,410 | 0.98; 2.28 | |
| 3 for each; 1 | 32 / 143 | 4,360 | 0.97; 2.25 | |
| 2 for each; 1 | 32 / 215 | 6,140 | 0.98; 2.31 | |
| 2 for each; 0.5 | 29 / 111 | 6,120 | 1.00; 2.43 | |
| 1 for each; 0.5 | 31 / 253 | 9,910 | 1.00; 2.50 | |
| 4 or 2; twice the busy time | | | | 244; 247 |

With 0.5 ms, the pause here also lasted until the running fsync had ended, for up to 1.5 ms.

- **A budget of packets is not better.** At 60,000 per second every peer has an urgent message in each millisecond, so a budget is always spent and acts as a fixed interval. At 5,000 per second an unpaced server already sends 9,000 commit packets per second,
  so a budget that suits the high load would delay the low one. The existing period follows the count of socket calls, and is near zero there. It stays.
- **No pacing of commit packets at all,** on servers of 4 cores: 15,900 packets instead of 5,670, a median of 41 ms instead of 38, and 12% more CPU time on the machine.
- An interval for each peer is no better than one for all, and needs a time per connection.

## The design that landed

Commit 6357b62f with the switch, servers of 4 cores, from which the hosts took 0.05 to 0.6. The control had 2.8 / 44 ms before and 2.9 / 30 after. In the measured build, the larger threshold for threads also applied to the few undivided periods.

| Load; windows | Variant | Rename p50 / change p99, ms | Range of the windows' p50; p99 | Cores of the server; of its machine | Packets sent per server and second |
|---|---|---|---|---|---|
| 60,000; 8 | Unchanged | 28.1 / 95 | 25 to 32; 66 to 136 | 0.90; 2.11 | 14,800 |
| | Divided | 27.1 / 103 | 23 to 37; 81 to 116 | 0.91; 2.17 | 15,900 |
| | **Divided, 4 KiB** | **25.3 / 95** | 23 to 32; 66 to 118 | 0.83; 2.09 | 15,600 |
| | Divided at 1 ms | 27.9 / 115 | 23 to 44; 78 to 392 | 0.90; 2.15 | 16,300 |
| | Divided at 1 ms, 4 KiB | 26.8 / 100 | 24 to 32; 60 to 153 | 0.80; 2.05 | 16,100 |
| The same, round trip raised to 5.4 ms; 4 | Unchanged | 52.9 / 175 | 47 to 62; 114 to 243 | 0.80; 1.87 | 12,600 |
| | Divided | 44.6 / 207 | 41 to 59; 111 to 1,155 | 0.88; 2.05 | 12,100 |
| | **Divided, 4 KiB** | **42.6 / 237** | 39 to 58; 169 to 470 | 0.82; 1.98 | 12,300 |
| 12,000; 3 | Unchanged | 22.5 / 72 | 20 to 26; 54 to 89 | 0.57; 1.76 | 15,600 |
| | Divided | 19.5 / 88 | 19 to 25; 76 to 109 | 0.60; 1.80 | 16,600 |

The higher p99 in the last two groups is within its error of 8 to 40%, but a loss there is not excluded. With the raised round trip, the period was 4 ms.

| 300,000 offered, four windows | Thousands per second | At equal stolen time |
|---|---|---|
| Unchanged | 181, 212, 153, 167 | 191 |
| Divided | 196, 204, 170, 180 | 198 |
| **Divided, 4 KiB** | 199, 211, 176, 206 | 203 |

The event loop is now busy for 73% of the time at 60,000 per second instead of 44%, because it does the shards' work. At saturation their inputs exceed the threshold, and it is busy for 62%.

### In the simulator, and a shorter period that was reverted

A long round trip is no queue, so 3fb32e39 counted only 3 ms of its minimum for the period. That had no effect on the separate machines, whose minimum was 2 ms; the simulator's is 6.
But a server judges by its median peer, so the healthy ones then sent one with a slow link up to twice as many packets. ed3d4f67 reverts it.

16 servers, one seed unless a cell lists more. `slow-link`, `very-slow-link` and `slow-network` miss their expectations at this size in all versions, and their rates vary much.

| | Unchanged | **Divided** | Divided, and the shorter period |
|---|---|---|---|
| Usual load: p50 / p99 of changes, ms | 36 / 92 | 28 / 83 | 25 / 80 |
| `overload`: per second; p99, ms | 152,500; 358 | 153,200; 360 | 153,600; 360 |
| `slow-link`, second half, thousands per second | 30.8, 32.0, 10.7 | 27.4, 33.2, 23.8 | 25.5, 26.6, 26.1 |
| Its refusals | 202, 560, 1,258 | 3,716, 875, 1,058 | 8,132, 5,565, 5,181 |
| `slow-network`, second half | 10.0, 7.1 | 10.5 | 8.4, 9.3 |
| `very-slow-link`, both halves | 26.1; 1.4 | Not run | 25.4; 1.4 |
| `overload-with-lost-server`, afterwards | 142.9 | Not run | 143.5 |
| `killed-server`: longest call, ms | 1,599 | Not run | 1,649 |

## Where the time goes

**16 servers and 12 machines of 4 cores, 3,000 library clients and 2 million files: not the full size.** The eight windows of the landed variant at 60,000 per second.

| | Measured | Limit |
|---|---|---|
| 3.6 million cross-server operations at saturation | 18 s | 13.4 s, from the bare echo of [the earlier run](where-the-time-goes.md#the-table), on machines of 8 cores |
| A rename: median; slowest 1% | 25 ms; 97 ms | 9.9 ms: five hops of an echo beside the load, whose median is 3.7 ms, and an fsync of 0.7. The echo's own p99 is 35 ms |
| A change: median; slowest 1%; longest call | 25 ms; 101 ms; 0.5 s | |

| | Half | 90% | Last | Long tail |
|---|---|---|---|---|
| Set-up of the jobs, s | 28.1 | 29.0 | 29.5 | 0.5 |
| A client machine's p99 of changes, ms | 89 | 123 | 144 | 21 |
| A server's mean request, ms | 14.9 | 16.7 | 17.5 | 0.8 |

| Share of all cores | Computing | Sending: the tunnel and kernel threads | On disk | Waiting for the host's CPU | Idle |
|---|---|---|---|---|---|
| Servers | 21% | 35% | 5%; the disk is busy for 18% | 7% | 35% |
| Client machines | 22% | 23% | 0% | 17% | 48% |

The rows exceed 100%, because a thread's time includes some that the host took.

The last ones were the machines from which the host took most. That correlates with a server's mean request at 0.83, and with a client machine's p99 at 0.75. The busiest server had 5% more changes than the median one.

**Packets.** A server sends 15,600 and receives 20,900 per second on the cluster's interface. Its machine's TCP counters show 60,000 and 54,000, because the tunnel carries each packet over loopback and then over TCP again. That explains the 70,000 of earlier runs.

**Slow servers.** In three runs of 10 to 18 minutes no shard moved without a fault, and in the last, which had the detector of 6357b62f, no server was judged slow. One that was then stopped for 30 ms in every 100, for 45 s, was not judged slow either.
The p99 of changes was 105 to 390 ms per 5 s with it, and 170 to 715 in the 15 s before: on this network such a stall is within the noise.

## What stands in the way

The fastest tenth of renames take 16 ms, and the median 25. A commit waits for the slowest of four followers and for about ten wake-ups, on virtual CPUs that the host delays; the control's p90 is about four times its median.
Removing all pacing does not lower that median. The p99 is three times the echo's, whatever the variant. Whether a quiet network with a round trip of 5.4 ms reaches 20 ms is not measured:
the simulator's hops take 15 ms and its median is 28, and the one-machine test bed was useless at a load average of 200.

## Mistakes

The runs took 95 core-hours, of which about 50 answered other questions than intended. In the first load, eleven generators started before the old files existed, and exited; the twelfth gave the figures for 5,000 per second.
The second cluster ran a stale binary, because its build had failed in the last step: dependencies that were compiled with an earlier `release.profdata` do not link with the rest. Its settings meant no pacing there, which gave the figures for that variant.
