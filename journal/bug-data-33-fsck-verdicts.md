# data-33: fsck invalidated intact files, and missed or could not check others

**Found by** a tester of the operator's tools, a model.

**Symptom.** After a lossy recovery, `--repair` made files unreadable whose copy count alone had changed, and listed no path. fsck said `clean` if all copies of an unwritten stripe were from before a truncation. It failed beside a hung data disk, and ignored failure domains.

**Cause.** Any later epoch counted as a loss. Stripes without a disk version were skipped. Stalled and removed servers counted as up.

**Fix.** The repair only skips the epochs, and the data servers decide as for data-16. A second check then lists the paths. The other checks were added.

**Test.** `repair_keeps_a_file_whose_epoch_alone_was_discarded_and_lists_a_changed_one`, `redundancy::fsck_*` and `copies_on_a_hung_disk_are_rebuilt` (`data` suite).
