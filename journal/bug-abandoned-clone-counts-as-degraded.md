# An abandoned clone kept `varve status` unhealthy for two minutes

**Found by** a tester, a model, who also guessed the cause.

**Symptom.** After a data server was down for 2 s under snapshots and overwrites, `status --check` reported one file that lacks a copy for about 130 s. fsck reported none. A rolling restart waits for that check.

**Cause.** A clone starts with the layout of its source, and so can lack a copy. If the source changes before the clone is finished, the clone is abandoned.
The repair worker must not change an unfinished clone, so its queue entry stayed degraded for two passes of the reclaim worker.

**Fix.** An unfinished clone is queued as an unlinked file. It becomes degraded when it is finished, which is also when a snapshot starts to use it.

**Test.** `snapshot_contents::clone_counts_as_degraded_only_once_it_is_finished` (simulator). The tester's run was not repeated.
