# shards-14: a directory gained an entry while its times stayed the same

**Found by** a tester of the clients, a model: in 7 to 9% of the renames into a directory that another node also changed.

**Cause.** The coordinator picks a change's time when it plans. A later change can commit first, and the stripe kept the maximum.

**Fix, in part.** Each change of an entry raises its stripe's times by at least 1 ns. Test: `overtaken_rename_changes_the_times_of_a_single_directory`.

**Still open** for a striped directory and the root. A striped directory's times are the maximum over its stripes, and a stripe does not know the others'.
The two copies of the root would differ, because they apply concurrent changes in different orders. Refusing an overtaken change would starve renames into
a busy directory, and fail them for as long as two clocks differ. Expected failure: `overtaken_rename_changes_the_times_of_a_striped_directory`.
