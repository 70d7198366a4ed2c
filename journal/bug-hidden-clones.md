# One old snapshot kept the space of all later, deleted ones

**Found by** a model tester (`deleted_snapshots_keep_their_clones.py`): 353 MiB instead of 48 after 20 deleted snapshots.

**Cause.** Each partial clone was retained for all snapshots from the file's `first_epoch` on, although the older ones find those offsets in earlier clones.

**Fix.** A clone's inode is retained only from the first epoch for which some offset of it is in no earlier clone. The file's list keeps the whole range.
Narrowing the list too would drop the entry with its snapshots, and a mount of 0.3.0 that reads one of those would then take the live objects for it.

So the list still grows while the old snapshot exists. From 256 entries on, each first overwrite after a snapshot copies the whole file, and that space returns. Clones that 0.3.0 has made stay until the old snapshot goes.

**Test.** `deletion_frees_the_clones_that_earlier_clones_hide_from_an_older_snapshot`.
