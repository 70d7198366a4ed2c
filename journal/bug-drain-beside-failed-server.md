# `remove-server` waited 10 minutes beside a dead or yielding server

A model tester found it: with one server dead or yielding, `remove-server` of another took 595 s on an empty file system.

**Cause.** A draining server leaves a shard's set only when the set has all its other copies. A failed target gets a substitute only after the rebuild delay, which spares the copying after a reboot.

**Fix.** Beside a draining member, a failed target gets its substitute after 6 s, as it already did beside an evacuated member. Those are the two cases in which a member waits to leave.

**Cost.** A reboot during a drain causes extra copies of the shards that both servers hold.

**Test.** `drain_does_not_wait_for_the_rebuild_delay_of_a_dead_or_yielding_server`.
