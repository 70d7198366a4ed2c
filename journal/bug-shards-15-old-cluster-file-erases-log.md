# shards-15: an old cluster file let a server erase log blocks of the only copy

**Found by** a tester of the metadata servers, a model, by reading.

**How it showed.** After `set-replicas 1`, a server started with the earlier cluster file while a block of its log gave `EIO`. It erased the
block, which held an acknowledged create, and ran.

**Cause.** The cluster file alone decided whether other servers could replace what the start gave up, for the log and for the manifest.

**Fix.** After damage, the server first reads its log without changing it, and takes the replica count of the latest readable cluster map.
It gives up nothing if that is 1, and erases no block if it finds no map. A read that fails is repeated without read-ahead, because one bad
block fails a whole large folio.

**Test.** `old_cluster_file_does_not_let_a_server_erase_the_log_of_the_only_copy` (`failover`).
