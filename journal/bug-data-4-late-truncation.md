# data-4: a dropped or delayed truncation erased later, synced writes

**Found by** a tester of the library, a model. The delayed form was a lead of the tester of file contents.

**Symptom.** On a write-shared file, a write, sync and close that followed a dropped `truncate` left an empty file, in 49 of 49 runs.
In the simulator, the delayed truncation of a paused node emptied a file that another had rewritten and flushed.

**Cause.** A dropped call left its barrier unknown to its own client, whose next write was then ordered before it. The shard compared the generation only under an exclusive lease.

**Fix.** A truncation without a result expires the client's state, and raises the epoch before its next write. The shard always compares the generation, and for a
write-shared file the time of the last write. After a refusal, the sender tolerates writes for twice the age of its call, so that continuous writers cannot starve it.

**Failed attempt.** A tester of this fix showed that another node's loop of `utimensat`, which raises the generation, starved truncations for 24 s. Without a
writer, an unchanged digest of the contents now suffices too (`truncation_of_a_distant_client_ends_beside_a_loop_that_sets_the_time`).

**Test.** `truncations::dropped_truncation_does_not_erase_a_later_write` and `delayed_truncation_of_a_dead_client_does_not_erase_a_later_write` (simulator).
