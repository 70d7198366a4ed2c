# bytes-44: a read-only mapping missed another node's store

**State: open.** The attempt below was one change for bytes-17, -44, -47 and -48. Three tests hung with it, one for an unknown cause, so none of it was merged.

**Symptom.** A load was up to 2 s older than a `pread` on the same node.

**Cause.** Other nodes dropped their pages only at the writer's `msync`, `fsync`, `close` or unlock, or at their periodic refresh.

**Attempt.** A node publishes each page lease before it admits a READ under it. Subscribers then have no pages, and their next READ recalls the lease. So the publication of write-backs is gone.

**Rejected.** Publishing at each grant, before the kernel has its size: two nodes that each need the lease for their size would wait for each other's notices.

**Cost.** One round trip for each lease, and a notice for each other node that has the file open.

**Its test.** `read_only_mapping_follows_another_mounts_store_at_once`.

The test is on main as an expected failure. The core of the patch, with `LeaseState::publication: Arc<OnceCell<()>>` renewed for each lease, and required by `try_admit_reads`:

```rust
// In `prepare_reads` once the kernel has the leased size, and in `apply_leased_size` from its second poll.
let publish = || self.context.client.publish_change(InodeId(self.number.0));
publication.get_or_try_init(publish).await?;
```
