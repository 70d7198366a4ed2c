# A repair deleted the only intact copies

**Found by** a model tester of the operator's tools. Drains had moved files' copies while the replica that was later recovered was down. `fsck --repair` then deleted the new copies
of 6 of 6 files as orphans, and `--dry-run` listed no deletion.

**Cause.** fsck took "the inode does not list it" for proof that an object is redundant. The dry run stopped at the object's later epoch, which the repair removes before it deletes.

**Fix.** An object whose inode exists is deleted only after all bytes of the file were read from the listed copies, in the inode's present epoch. Otherwise fsck prints `kept object`, and the file is `lost_data`.
The proof must be positive: `check_file` returns an empty report for copies with a later epoch, so `check_readability` has three results. The dry run and the repair print each deleted or truncated object.

**Not done: adoption.** The inode has nothing to compare the object with. A copy that had not finished joining looks like one with holes, so an adoption could return zeros.
The objects stay until the file is removed or rewritten. An object without an inode has no name, size or layout, and is still deleted, as the dry run announces.

| Other deletions | Result |
|---|---|
| The worker's deletion of a damaged, unlisted object (`repair/scan.rs`) | **The same mistake:** its other blocks could be the last ones. It now needs the same proof |
| The worker's removed and extra copies | Already verify the remaining copies |
| A joining copy, which overwrites an unlisted object | Needs a confirmed copy |
| Reclaim | Deletes only the listed objects of a removed file |

**Tests.** `repair_keeps_the_only_copy_of_a_file_that_has_moved_since_the_restored_state` and `dry_run_lists_the_deletions_and_truncations_of_the_repair`. The worker's case has none.

**Cost.** `--repair`, also with `--dry-run`, reads each file that has an unlisted object through its machine, once for each such object.
