# A reader of a deleted snapshot got newer bytes

**Found by** a model tester (`deleted_snapshot_returns_newer_bytes.py`): 1 MiB of 8 was written after the snapshot, and `varve restore` copied such bytes with status 0.

**Cause.** A reader finds a snapshot's bytes through the live inode, which describes only the snapshots that its shard retains. For a deleted one, the inode can point to the live objects in two ways:

1. The clone of the deleted snapshot is dropped, and `first_epoch` still includes it.
2. A unit was thawed for an earlier snapshot. After the deletion it is overwritten again without a clone, and the next cut forgets that it was thawed.

**Fix.** After it has read a state whose epoch is later than the snapshot's, the reader sends one query at the snapshot to the same shard, which gives `ESTALE` after the deletion.
A state that passes stays valid while its objects accept its epoch. Mounts, the library, `restore` and `backup` all read through that function. No format changes.

The report's sketch, raising `first_epoch`, fixes only the first way: the test of the second failed as well, and the inode has no record from which a server could decide it.
The shard raises it all the same, which covers the case of `rotate` for mounts of 0.3.0.

| Also checked | Result |
|---|---|
| Names, attributes, inline bytes and late states | The shard checks the snapshot and opens its view of the store in one step, and the cleanup is logged later |
| A cached state whose objects are reclaimed | The data server gives `MissingObject` for a committed version, and the reader reads the state again |
| A cached state of an unchanged file | Each first overwrite and each truncation starts an epoch |

**Tests.** `reader_of_a_deleted_snapshot_gets_no_later_bytes_*` in the simulator's `snapshot_contents.rs`.

**Cost.** One more metadata query for each opened file that has changed since its snapshot.
