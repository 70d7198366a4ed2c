# Accepted writes appeared in an earlier snapshot

**Found by** a model tester of the operator's tools. After a snapshot, an overwrite, a recovery to a state between the two, and `--accept-discarded-writes`, the snapshot had 8,192 later bytes. fsck was clean.

**Cause.** The recovery loses the inode's record of its clone, so the snapshot shares the live objects again. The acceptance changes their contents like a write, but did not clone them first.

**Fix.** It clones them like any writer. A stripe that cannot be read is lost in the clone, so the snapshot gives `EIO` there and keeps its other stripes. No format changes.
A removed file that only snapshots keep had the same mistake, and is no longer accepted. A snapshot that 0.3.0 has already changed cannot be recognized.

fsck named such a clone, and any removed file of a snapshot, only by its inode number, so a cluster could stay `damaged` without a hint (the same tester). It now also reports `damaged_snapshot` with the snapshot's name and the path.

**Also fixed** (two other model testers): fsck took the whole blocks of an unfinished clone for excess bytes, and `--repair` failed with `EBUSY`. It now leaves these objects to the reclaim worker.

**Tests.** `accepted_writes_appear_in_no_earlier_snapshot` and `object_of_an_unfinished_clone_is_no_fault`.

**Cost.** An acceptance copies the readable stripes of a file that a snapshot has, and fsck scans once more. Each snapshot with damaged contents takes one more pass.
