# shards-42: a checkpoint never returned after a failed flush

**Found by** a reviewer, a model, by reading RocksDB's error handler.

**Cause.** A store whose damage prevents an ingestion takes its checkpoint through the memtable. With `paranoid_checks` off, RocksDB
sets no background error for a failed flush and does not queue it again, so `flush_cf` waited forever.

**The same mistake elsewhere.** Four more calls wait for a flush or a compaction without a bound:

| Call | Waits while | Now |
|---|---|---|
| A second flush, even without `wait` | One memtable is unflushed, because two would stall writes | Three memtables are allowed |
| Any flush or write | A store has 20 or 36 unmerged files, which is usual while its compactions fail | RocksDB's stalls are off. `StoreWriter` has its own limit, with a timeout |
| The repeated ingestion | The memtable overlaps its file | After the write to the memtable, only the flush is repeated |
| Closing the database | Its final flush fails | It does not flush. The update log has those changes |

A manual compaction and `link_files` also flush. They wait only while a checkpoint repeats its flush, which ends in success or stops the server.
The data servers' index has `paranoid_checks` on, so its failed flush returns an error.

**Fix.** `flush_memtable` starts the flush and polls. It fails once the memtable remains although no flush has run for 200 ms. A fixed deadline
would have stopped a server whose disk is merely slow. The existing loop then repeats it for 10 s, or for as long as the disk is full.

**Cost.** None for an intact store, except that RocksDB starts a second compaction thread at 16 unmerged files instead of 11.

**Tests.** `store::writer::tests::checkpoint_*` (`varve-mds`). Directories with the names of the next tables make the flushes fail.
