# A damaged member with the longest log leaves its shard without a leader

**Found by** simulator seed 1,000,000,100,712: two replicas, a power loss on all servers, and a damaged store on the former leader.

**Cause.** The damaged member had the longer log, so only it could take over, and its replay failed. Its repair fetched the other member's checkpoint, which was
later than its own. A repair is installed only within the log's durable part, and a restarted replica knows that part only up to its own checkpoint until a
leader tells it more. So each repair timed out.

**Fix.** No replica checkpoints beyond the durable position. A complete repair whose point is in the replica's log therefore raises that position.

**Test.** `damaged_member_with_the_longest_log_is_repaired_from_a_later_checkpoint_after_a_power_loss` waited for 60 s without the fix.
