# A server that ran for under 50 ms between pauses never took over

A model tester found it after the fix for repeated pauses. The server ran for 40 ms between pauses of 300 ms, and the other members of its shards were killed.

**Cause.** Its only tick in each running period came before it had read the queued heartbeats. At each tick it thus heard no quorum, which forbids a takeover. It also sent a heartbeat only in every second period.

**Fix.** After a pause, the tick interval starts at a sixteenth and doubles, so a tick follows the queued messages.

**Rejected.** Delaying the first tick until a quorum is heard: servers that pause together would send each other no heartbeat.

The tester's case now takes over after 11 s in each of three runs on a loaded machine, because the timeouts count only running time. Before, three runs took 11.5 s, 13.5 s and over 30 s, and the tester's five all failed.

**Cost.** Five more ticks after each pause of 250 ms. A running period must still exceed about 3 ms.

**Test.** `member_that_runs_for_less_than_a_tick_interval_takes_over_from_dead_members`. The older tests missed it because the harness read all messages before each tick.
