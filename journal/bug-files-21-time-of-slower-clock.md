# files-21: a shared write from a slower clock left the modification time unchanged

**Found by** the file simulator, in 3 of 15,000 seeds. Its checker then excused it.

**Symptom.** Two `stat` calls around a write to a write-shared file returned the same time.

**Cause.** The inode takes the maximum over the stripes, and another stripe had a time from a faster clock.

**Fix.** A commit that raises the disk version of a primary advances the time by at least 1 ns. The checker's excuse is gone.

**Test.** `shared_files::write_changes_the_time_after_a_write_from_a_faster_clock` (simulator), and all file seeds.
