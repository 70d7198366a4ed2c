# snapshots-1: one unreachable file keeps all snapshots pending

**Found by** a model tester (`removed_shared_file_blocks_snapshots.py`).

**Cause.** A snapshot waits for the fence of each write-shared file, which needs all its stripes. The fence stayed required after the snapshot was deleted and the file removed.

**Fix, in part.** The fence of a removed file ends once no snapshot uses its objects. `removed_unreachable_file_delays_no_snapshot` shows that.

**Open.** If an earlier snapshot uses them, later ones still wait. That snapshot's own fence is confirmed, so the new one is probably unnecessary, but the inode does not record for which
snapshots a raised fence is, and no proof was made. A file that still has a name must delay the snapshot, or be marked as lost in it.
