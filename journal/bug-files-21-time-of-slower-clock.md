# files-21: a shared write from a slower clock left the modification time unchanged

**Found by** the file simulator, in 3 of 15,000 seeds. Its checker then excused it.

**Symptom.** Two `stat` calls around a write to a write-shared file returned the same time.

**Cause.** The inode takes the maximum over the stripes, and another stripe had a time from a faster clock.

**Fix.** A writer's commit advances the time by at least 1 ns. The checker's excuse is gone.

**Failed attempt.** Advancing it with each new disk version of a primary also did so for a stripe that a new segment had replaced (seed 3000000200407).

**Test.** `shared_files::write_changes_the_time_after_a_write_from_a_faster_clock` (simulator), and all file seeds.
