# A change of leader under load

**Problem.** A takeover takes 1.1 s and a handover 0.2 s, but with 3,000 clients the longest calls took 2.4 to 3.8 s and 1.6 to 2.2 s
([run 3](lab-run.md)). The guess was that the lost leases cause this, because queries double.

**Finding.** That guess was wrong for a single failure. A trace of all packets in `varve-sim overload` showed:

| Observation | Change |
|---|---|
| Clients space their packets, but the successor sent two for each that it received. Its outgoing queue stayed at 100 to 260 ms for 1.5 s, and each commit crosses that queue several times | A window of 512 packets to clients, clocked by echoes from peers. The queue is now in the host, where a client's replies merge and peers pass |
| A quarter of those packets were grants of a stat's remote inode | The entry's shard relays the grant with its reply |
| With 6 servers, the longest calls were in doubt at the failure, aborted, and then refused, which cost a backoff and a round trip | The new leader keeps the duplicate's arguments and plans again |
| A client kept a pause of 1 s after the queue had drained | A short sample lowers the estimate and ends the pause |
| A former leader served for 0.1 s without granting leases, and closed channels before it knew its successor. Its link queued for 500 ms | It stops when the leases end, and closes once the map names the successor. Clients do not answer that with a `Close` |
| After a power loss, clients refill their caches with one query per key | One request restores 64 recently used keys per shard |
| On real machines, a returned server got 3,000 handshakes with its first shard | The map summary names it 4 s earlier, and clients connect at a random time within 2 s |

Restored leases are new grants of current values. The client keeps only the keys, so no lease outlives its leader and the safety argument is unchanged.

## Each change's own gain

**Simulated**: `varve-sim overload --scale 30`, seed 1, one run each, with one change off. The longest call varies by about 0.1 s with any change of timing.

| Scenario | Off | Longest call, s | Also |
|---|---|---|---|
| `killed-server`, 16 servers | All | 2.39 | 46,800 per second in the first 2 s |
| | None | 1.76 | 59,700 |
| | The window | **2.72** | 47,500 |
| | Restored leases | 1.71 | 1.53 instead of 1.44 requests per operation in the next 4 s |
| | Relayed grants | 1.66 | p99 of the third second 317 instead of 117 ms |
| | The early end of a pause | 1.60 | That p99 is 391 ms |
| `hung-disk`, 6 servers | All | 2.02 | With 16 servers, 3.22 |
| | None | 1.61 | With 16 servers, 1.72 |
| | The duplicate's arguments | 1.78 | 62 refusals instead of none |
| `restarted-server`, 16 servers | All | At least 2.1 | |
| | None | 0.78, and 0.62 at the returns | With 6 servers, 0.52 |
| | The earlier stop | 0.78 and 0.79 | |
| | The delayed `Close` | 0.77 and 0.72 | |
| `power-loss`, 16 servers | None | 3.9 | 70,500 per second in the third second |
| | Restored leases | 3.8 | **41,600** |

The simulator has no cost for a handshake, so the early connection was measured only together with the rest, in run 4.

## Rejected

| Option | Result |
|---|---|
| A handover passes on the leases | Not built. It would save at most the margin of 0.1 s, in which the map changes and the successor replays anyway |
| The leader stops 0.2 s before its successor may serve | 0.64 instead of 0.78 s, simulated. But an idle shard then pauses for 215 ms, over the 150 ms that the replica tests allow |
| Packet spacing grows by at most a quarter of the elapsed time | 1.57 instead of 1.76 s after a kill, simulated. In run 5, no gain: 2.1 to 2.5 s at four faults, 1.4 to 2.0 s at four restarts. The commit "Let a client's packet spacing grow only with the duration of congestion" is reverted |

## What remains

On real machines, a handed-over shard serves again after 0.2 to 0.3 s. Its successor then receives 18,000 to 22,000 requests in one second,
against the usual 8,500, and calls of 1.3 to 1.5 s end for another second. The simulator shows half of that, and **the difference is not explained**.
Untried: handing over a stopping server's shards one at a time, and opening channels to the successor before the handover.
