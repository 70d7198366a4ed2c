# bytes-48: a lease ended without proof that its pages were gone

**State: open.** The attempt below was one change for bytes-17, -44, -47 and -48. Three tests hung with it, one for an unknown cause, so none of it was merged, and its tests were not either.

**Found by** reading `fuse_reverse_inval_inode`, which discards the result of its invalidation. A page that stays could be dirtied without the lease, and its stores were then lost.

**Attempt.** Before it releases a lease, the mount counts the file's pages with `cachestat`, apart from those of waiting READs, and invalidates again until there are none. `mincore` would need
an `mmap`, which itself drops pages and ignores the result.

**Cost.** One open of the file by the mount for each release. A mount that cannot reach itself cannot count, and still trusts the invalidation.

**Its test.** `stores_survive_invalidations_that_leave_their_pages`, whose preloaded library drops two of three invalidations.

The core of the patch, in `Barrier::drop_all_pages` before `release_lease`. `has_kernel_pages` sums `cachestat` over `running_reads.list_unlocked_ranges`, through `InodeDirectory::use_file`:

```rust
while self.file.find_lease().is_some_and(|lease| lease.is_valid()) && self.file.has_kernel_pages().await? {
    self.file.state.lock().pages.restore_pages(vec![0..MAX_FILE_BYTES]);
    self.drop_pages(ALL_PAGES).await?;
}
```
