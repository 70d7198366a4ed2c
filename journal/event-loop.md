# Pacing the event loop

## Problem

Under load the event loop sleeps until 1 ms after the start of each iteration, or up to 4 ms on a slow network, and it waits for its shards' threads.
A rename waits for seven such periods. We expected a loop that neither sleeps nor waits to raise the peak rate and to lower the tail.

## The sweep

One build took its settings from a file, which changed every 2 or 3 s within a run of `climate`. It ran on an idle machine with 32 virtual CPUs, 16 servers,
three replicas and 64 shards. An *interval* is the least time between two packets to one endpoint, or between two fsyncs. Each figure is one phase, in thousands of
cross-server operations per second. The two runs with 12,288 processes had opposite orders, and their rates drifted by more than most rows differ.

| Sleep, ms | Interval for a peer / a client / the log, ms | 12,288 processes | 3,072 processes | Their TCP segments per operation |
|---|---|---|---|---|
| 1, which resembles the old loop | None | 195, 248; 230, 240 | 158, 167 | 4.0 |
| 2 | None | 235; 248 | 134 | 3.7 |
| 1 | 0 / 3 / 0 | 230; 260 | 158 | 4.0 |
| 0 | None | 216; 251 | 167 | 4.6 |
| 0 | 0.5 / 2 / 0.5 | 250; 263 | 177 | 4.1 |
| 0 | 1 / 1 / 0 | 225; 260 | 170 | 4.0 |
| 0 | 1 / 3 / 0 | 218; 249 | 167 | 3.9 |
| 0 | 1 / 3 / 1 | 232; 250 | 169 | 3.8 |
| 0 | 2 / 4 / 2 | 230; 240 | 157 | 3.5 |
| 0 | 1 / 3 / 1, and shards on their threads | 226; 239 | 171 | 3.9 |

**The guess was wrong for one machine.** With 12,288 processes an iteration takes 3 ms, so the loop never slept. It is [limited by CPU time](roofline.md).
A long interval for clients saves few packets, because a connection has little more than one reply packet per request packet anyway.

| Other attempt | Result by itself | Kept |
|---|---|---|
| `O_DIRECT` for the log | Log threads 1.2 to 1.7 cores either way. An idle link 1.60 ms against 1.47 | No |
| No `TCP_QUICKACK` call per write | 246, 254 and 170 thousand, next to phases with 248, 230 and 167. It is 1% of the event loop | No |
| Polling for 0.1, 0.5 or 2 ms before blocking | An idle link 1.53, 1.28 and 1.28 ms against 1.60. One caller then occupies 2.7, 7 and 12 cores instead of 1.1 | No |
| No transparent huge pages | 193 and 211 thousand against 214 and 223, with 6,144 processes | No |
| Never returning freed memory | 223 and 220 thousand against the same | No |

## Causes of the tail

| Cause | Evidence | State |
|---|---|---|
| The generator's bursts | With 1,000 clients at 60,000 per second, the median change went from 16 to 120 ms within seconds, with every setting and 7 to 13 idle cores | [Fixed](load-generator.md) |
| The first touch of a huge page | In a profile of three event loops on a shared machine, all 24 stretches of 2 ms or more in one function were the kernel zeroing a page, for up to 9 ms. Probably the host had to map its 512 small pages | Open: without huge pages the rate falls |
| Queueing in a closed loop | An iteration handles all input that arrived during the previous one | Open: iterations have no time limit |

Growing tables and freezing a checkpoint did not show in that profile, which ran `climate` for 20 s on a small namespace.

## Pacing per endpoint: built and reverted

The commit "Pace packets per endpoint instead of sleeping" has the complete design. Any input starts an iteration, the loop never waits for a shard or an fsync,
and the host holds only an endpoint that has just had a packet. Two rules came from reasoning about its first form:

- Load is the count of distinct endpoints per interval, not of packets. Otherwise one fast caller would be throttled to 8,000 calls per second.
- A client gets the long interval only if it has sent nothing since its last packet. Otherwise every sequential call would take 3 ms.

| Test | Sleeping loop | Per endpoint |
|---|---|---|
| Simulator, 8 servers at the usual load: p50 / p99, ms | 47 / 120 | 43 / 112 |
| Its `slow-link`, both halves, per second | 13,400, 16,800 | 17,200, 23,000 |
| Its `slow-network` | 9,400, 10,800 | 8,500, 11,600 |
| Four servers and the generator on one 8-core machine, at 15,000 per second; five machines: p50 of rename, ms | 14, 77, 35, 66, 24 | 10, 67, 58, 42, 17 |
| The same: cross-server p99 | 214, 324, 237, 279, 142 | 92, 247, 193, 242, 165 |
| Eight servers on separate 8-core machines: one idle caller's link, ms | 15.8, 17.4, 18.4 | 18.2, 16.6, 17.2 |
| The same with 50 clients per generator: p50 of link / p99, ms | 29 / 57 at 24,900 per second | 33 / 66 at 20,000; 35 / 71 at 12,500 |
| Their servers' TCP segments per operation | 37 | 31; 37 |

The simulator's first column predates the clients' pacing per connection, so its gains may not all be this change's. Of twelve loaded runs on separate machines, eight gave nothing
and the others lacked some generators, because we allowed too little time for their set-up.

**Decision: the sleeping loop stays.** The new one is better in the simulator's `slow-link`, within the noise on one machine, and slower in the only samples from a real network.
Its first form also used 17% more CPU time on the event loops at 60,000 per second. It passed the simulator's tests and the failover suite, but before direct acknowledgements;
the commit that combines both was neither compiled nor tested. The case in which it should gain most is unmeasured: a closed loop on servers whose shards have their own cores.

**Not built.** lz4 on peer connections: no run here was limited by bytes, and its 3.4 µs per operation would add 6% to the event loops. Confirmations that wait for another frame:
under load every peer gets a packet in each period anyway.

The sweep took 7 core-hours, and the separate machines 15.
