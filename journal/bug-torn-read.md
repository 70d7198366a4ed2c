# A read returned part of a write (suspected/7)

**Found by** a model tester, with `read_returns_torn_write.py`: beside `O_SYNC` writes of the same mount, 10 of 29,000 reads had an extending overwrite's bytes
with the previous length.

**Cause.** The suspected one was that `read_range` returned its ninth attempt unvalidated. That was true, but the validation under the exclusive lease was also incomplete.
It asked only whether a write-through was running *at the end* of the read. A write that began and ended during the read passed, and so did every buffered write.
So the *first* attempt could be torn as well: with the old length, or with older buffered bytes on top of the newer stored ones. The simulator's model checks each byte by itself, and could not see that.

**Fix.**

- Under the exclusive lease, the file's state tracks the ranges of running reads (`state/running_reads.rs`), and each write marks those that it overlaps.
  A marked read is repeated once, while the flush starts no batch (`batch_order`). Writes are still buffered meanwhile, and the lock is fair, so neither side starves.
- Without a writer, the second attempt needs no validation, by proof instead of by count. Its state was fetched during the call, and each later change of committed bytes starts an epoch,
  which makes the data servers refuse the read. All file seeds of the simulator now depend on that.

**Options that failed.** Holding `lease_order` against writers, as the triage proposed: `discard_batch` only tries that lock, so a waiting reader could have cost a mapping its lease.
The first version of `batch_order` deadlocked, because the flush woke the waiters of one batch only when it started the next. The seeds found that.

**Checked for the same mistake.** Every bounded loop of the file client, the mount's page cache and the workers. These fail or take a safe path at their bound: `truncate.rs` (copies instead of linking),
`discard_batch`, `stripe_copies.rs`, `cover_stamp` (sends the unit), `rewrite_bad_blocks`, `wait_for_renewals`, `placement.rs`, `set_immutable`, `store_page`, `file_repair.rs` and `reclaim.rs`.
`read_shared`, `snapshot_read.rs` and `add_uncommitted_writes` repeat until their deadline. `CopyChecker` reports no fault for a file that changed during all four of its checks, which was passed on to the work on fsck.

**Tests.** `concurrent_reads.rs` in the simulator (all three fail without the fix), and the seeded bugs `read_not_validated` and `read_ignores_a_later_write_of_its_client`.

**Cost.** One small allocation per read under the exclusive lease. A read that overlaps a write of its own mount is made twice, and delays the file's next batch by one round trip.
A read of a file that has changed since the previous read saves one check of the inode.
