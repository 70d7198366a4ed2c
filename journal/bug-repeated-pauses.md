# A server that paused repeatedly never timed out a dead peer

**Found by** a model tester of the evacuation of slow servers. 0.3.0 has it too.

**How it showed.** Of six metadata servers, one stalls for 300 of each 600 ms, and another is killed. A `mkdir` on all shards failed after 30 s.
So it did if the stalling server (250 of 400 ms) had the last in-sync copy of a shard.

**Cause.** `Replicator::set_time` restarted the observation after each own pause of 250 ms, and `measure_wait` counted only from there.
The timeouts are 0.5 to 1.3 s, so none expired. The peers heard the server within their 500 ms, and did not replace it.

**Fix.** `PauseHistory` (`varve-replica/src/health/pauses.rs`) records the pauses, and `measure_wait` returns the time in which the server ran.
For 250 ms after a pause, the times before and after it are not added, so the server reads its queued messages before a wait from before the pause grows.

The same mistake had a second place. A tick directly after a pause of over 400 ms finds no quorum, because the messages are unread, and that restarted the timeouts too.
Now they restart only if the voters have been silent for `failure_timeout` of running time. Without pauses, that is the same tick as before.

**Options that I rejected, by reasoning.**

- A wait of zero during the grace period: a server whose running intervals are shorter than that period would still never time out.
- Not counting the grace period at all: the same.

**A wrong guess.** My first test required an unchanged map beside pauses of 350 in each 500 ms. There the paused server yields its own shards, with the same events before and after the fix.
The test now requires that no other server is removed or deposed.

**The users of the observation start.** No wait ends earlier than its timeout in real time, because the running time never exceeds that.

| User | Effect |
|---|---|
| Leases, and the wait before a new leader serves | They use the clock directly, and are unchanged |
| Takeover, a follower's condition, cancelling a copy, replacing a voter or a failed target | They now accumulate. The rebuild delay of 10 minutes had also restarted at each pause of the map proposer |
| Deleting a surplus copy | Still 3 s of running time, and a confirmation from each member |
| The backoff for flapping peers | Unchanged: an outage that includes an own pause is not counted |

**Tests.** `varve-replica/tests/replication/repeated_pauses.rs`: the two tests with dead peers fail without the fix. A unit test pins the grace period.

| Time of the `mkdir`, one run each on a loaded machine | 0.3.0 | Fixed, dev profile |
|---|---|---|
| Dead follower, stalls of 300 in 600 ms | Fails after 30 s | 1.4 s, also with load |
| Last copy, 250 in 400 ms | Fails after 30 s | 4.0 s |
| Last copy just after an evacuation's handover, 300 in 1,200 ms | No evacuation | 1.7 s |

**Cost.** At most 512 KiB for the history. A peer that was already silent before this server's pause no longer gets a whole new timeout after it.
Failover by a stalling server takes longer in proportion to its stalls.
