# data-5: files lacked redundancy while `status` counted none

**Found by** testers of file contents and of the operator's tools, both models.

**Symptom.** Files that were written during a rack's reboot kept both copies in the other rack. Copies on a hung disk were never rebuilt. A file under a loop of `ftruncate` stayed degraded.

**Cause.** Scans did not look at failure domains. A stalled server counted as up. Each truncation raised the epoch, and a comparison needs one epoch.

**Fix.** A stripe with two copies in one domain counts as degraded, and one moves, if another domain is up. The shard notes such layouts, so that a scan follows even if only
the writer was cut off. A stalled server counts as down. A repair that truncations restart makes the shard defer them (data-11).

**Test.** `mirroring::redundancy::copies_*` (`data` suite), and `truncations::file_regains_its_copy_beside_a_loop_of_truncations` (simulator).
