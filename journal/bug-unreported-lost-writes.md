# `fsync` confirmed writes that were gone (suspected/1)

**Found by** reading, and confirmed by a model tester with `fsync_confirms_writes_of_crashed_node.py`. A mount appends, another mount's `fstat` shows the new size, and the first is killed.
`fsync` on the second then succeeded after 69 s, with 393,216 of 458,752 bytes.

**Cause.** `flush_foreign_writes` returned success for an expired holder, and nothing remained of a lease that a later writer had ended.

**Fix** (`client/file/foreign_writes.rs`, `namespace/operation/write_loss.rs`). The rule is Linux's: each descriptor that was open gets `EIO` once, and a later one only if nobody has seen the error.

- While an expired holder still has its lease, each open file's next `fsync` fails. The lease stays, so a paused node still loses nothing to a reader. This needs no new format.
- When an eviction ends the lease, the inode keeps it as a `WriteLoss`, with a flag for its first report. A holder that discards returned writes itself records the same (`DiscardWrites`).
  `fsync` asks for it only if the inode has an aborted lease that this open has not checked. A truncation to 0 removes it.
- The holder, and the mount that replaces it after a crash, know exactly which files had buffered writes, and ignore the record. The crash table now lists the client IDs that it covers.

**What is not exact.** The shard cannot know whether an expired holder had buffered anything. A node that dies within 5 s of its last `fsync` therefore causes one needless `EIO` on other nodes.
A mark at the shard before the first buffered write after each commit would be exact, but would add a logged round trip to each `write` and `fsync` pair. Encoding the loss in `eviction_count`
would have worked before `finalize`, but gives one value two meanings.

**Checked for the same mistake.** `syncfs` and `close` promise only the node's own writes. A holder that a probe shows to have no buffered writes causes no error. Shared writes are durable when they return.

**Tests.** `lost_writes.rs` in the simulator. `fsync_of_a_new_descriptor_reports_the_writes_that_a_crash_has_lost` still requires success for the synced file on the replaced mount.

**Cost.** One request at the first `fsync` of each open of a file that has ever had an aborted lease, and about 30 bytes in an inode with a loss.
