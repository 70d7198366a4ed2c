# data-1: `fsck --repair` deleted live files on shards that were added while it ran

**Found by** a tester of the operator's tools, a model.

**Symptom.** `set-shards` or `grow` during the data phase of `fsck --repair`: 3 to 11 of 16 new files lost every object, and fsck printed `clean`.

**Cause.** An object whose home was beyond the shard count at fsck's start counted as having no inode, and was deleted without asking any shard.

**Fix.** Such an object is never deleted. After the objects are checked, fsck asks the shards for their count again, and fails if it has risen.
If it has not, the object is reported as `orphan_object` and kept.

**Test.** `mirroring::checks::repair_keeps_the_objects_of_a_shard_that_it_does_not_know` (`data` suite). It plants the object, because the
race itself needs a data phase of seconds.
