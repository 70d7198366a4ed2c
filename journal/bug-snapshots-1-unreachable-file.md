# snapshots-1: one unreachable file keeps all snapshots pending

**Found by** a model tester (`removed_shared_file_blocks_snapshots.py`).

**Cause.** A snapshot waits for the fence of each write-shared file, which needs all its stripes. The fence stayed required after the snapshot was deleted and the file removed.

**Fix, in part.** The fence of a removed file ends once no snapshot uses its objects. `removed_unreachable_file_delays_no_snapshot` shows that.

If an earlier snapshot had the file, later ones still waited. The inode does record for which snapshots the fence is: `UnfencedWrites::first_epoch`. Cuts are serial, so each earlier snapshot is sealed or dropped.
A writer in the old epoch can change only bytes beyond that snapshot's size, or units that it reads from clones. `removed_unreachable_file_of_an_earlier_snapshot_delays_no_snapshot` now passes.

**Open.** A file that still has a name must delay the snapshot, or be marked as lost in it. Its writers need no metadata server, so without a reachable copy nothing can stop their writes at a known point.
