# shards-5: a staggered power loss left shards without a leader

**Found by** a tester of the metadata servers, a model.

**How it showed.** One of six servers was killed 1 s before the others, and another never returned. Four of 24 shards had no leader after 60
s, although an intact member of each was running.

**Cause.** The sets had shrunk to two in that second. A restarted member may be on an old disk, so it needs a second member to compare its
log with.

**Fix.** While a set has two members and should have more, a position is durable only once a server outside the set has stored it as a
*watermark*. A restarted member seals and reads the watermarks of all those servers, and takes over if its log reaches them. Relying on the
positions that peers log each second was rejected: an old disk could then silently lose the last second. The cost: in such a set, a commit
takes a further round trip and fsync, uses no direct acknowledgements, and needs a third running server. A power loss in the milliseconds
between a change of the entry and its first watermark still needs `varve recover`, which loses nothing.

**Test.** `power_loss_after_one_failure_and_a_server_that_never_returns_loses_nothing` (`failover`). In `varve-replica`:
`set_of_two_survives_a_power_loss_after_which_one_member_never_returns` and
`member_of_a_set_of_two_does_not_take_over_alone_on_an_old_disk`. `recovery_prefers_the_complete_copy_and_saves_the_longer_one` now stops
one more server, because its shard would recover by itself.

**During the removal.** A second tester, a model, showed a longer window: the first watermark waited for a follower that had failed unnoticed. It is
now the leader's log end, and is sent at once (`leader_takes_over_after_a_power_loss_although_its_last_follower_had_failed_unnoticed`). That did not help
before it was stored, or if only that follower returned. The first watermark therefore permits no commit. If no recorder has a later one, all durable
records predate the removal, and the member compares its log with the removed member's, as in a set of three. Each member stores who was removed.
Test: `power_loss_at_any_moment_of_a_removal_needs_one_current_member` (`varve-replica`).

**After an upgrade.** A set of two from format 3 has commits without watermarks. A member on a disk from before the removal learned of that removal after the
upgrade, reached the removed member's log, and served without those commits. Requiring a first watermark would have undone the previous fix. So
the recorded membership has a new value in format 5, and only a disk with that value may use the removed member's log: an upgrade stops all servers, so every
entry from the one that listed it on has had a leader that records watermarks. The cost: a set of two needs both members at its first start after the upgrade, unless
it has a watermark. Test: `set_of_two_from_before_the_watermarks_needs_both_members` (`varve-replica`).

**Still open.** The shard needs `varve recover` if the removed member's log is longer, or if the power fails between another change of a set of two and
its first watermark. Expected to fail at times: `power_loss_during_the_removal_of_a_member_needs_no_recovery` (`failover`).
