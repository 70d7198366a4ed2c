# shards-2: a lost write in the manifest dropped files silently

**Found by** a tester of the metadata servers, a model.

**How it showed.** About 2 KiB of one server's manifest were zeroed, up to the end of a 32 KiB block. The server took its shards back, up to
383 files gave `ENOENT` or `EIO`, and `status` was healthy.

**Cause.** RocksDB takes zeros for preallocated space, and continues with the next block. The store had its latest checkpoint, which is all
that a start checked, and lacked an earlier one.

**Fix.** Before RocksDB opens the database, and so before it deletes any table, the server walks the manifest's record headers. Zeros that
precede a block with records are damage: with replicas the stores are copied again, and without them the server exits. The loss of the last
records was already detected, because the update log then names a later checkpoint.

**Test.** `store_with_a_zeroed_checkpoint_record_does_not_open` (`varve-mds`).
