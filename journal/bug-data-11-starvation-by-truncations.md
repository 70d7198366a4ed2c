# data-11: truncations starved other calls, and a hung disk stopped reclaim

**Found by** a tester of file contents, a model.

**Symptom.** Beside another node's loop of `ftruncate`, appends gave `EIO` and reads took up to 35 s. With one hung disk, most objects on the other servers were not deleted.

**Cause.** The inode forgot truncations that a pending append had yet to learn of. Each truncation restarted the other calls. Each batch of deletions waited 30 s for the stalled server.

**Fix.** The inode keeps the truncations that follow a pending append, and the 17th waits. A call that truncations have restarted twice makes the shard defer them for twice the
call's age, at most 2 s, after which they run for at least a quarter as long. Deletions skip a stalled or silent server.

**Failed attempt.** Deferrals that doubled from 20 ms took over 3 s to let the truncation of a distant client through. Giving up on a silent server left the object of
an interrupted deletion damaged for the length of a metadata outage (simulator seed 2000000101679), so failed deletions are repeated every half term.

**Test.** `truncations::calls_of_a_distant_client_*` and `append_succeeds_*` (simulator); `reclaim::hung_disk_does_not_delay_*` (`data` suite).
