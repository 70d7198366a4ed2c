# bytes-11: a stale size gave wrong offsets and lock ranges

**Found by.** Testers of the mount and of real programs, both models.

**Symptom.** Records that were appended under `flock` were reported at 0, 0, 9 and 9. Two nodes held one `SEEK_END` lock. `lseek` used the
old size after a failed `statx`.

**Cause.** The mount never refreshed the size of a write-only handle, and ignored the failure of its `statx`.

**Fix.** All handles [are refreshed](direct-io.md#the-kernels-size): at each lock, and twice a second. If the refresh of an `lseek` or lock
fails, so does that call.

**Second fix.** With [subscriptions](subscriptions.md), both values follow every write that has returned.

**Still open.** The kernel computes an append's offset before its request, and the reply has only a count. No error makes it repeat the call. So the offset
is wrong if another node's write overlaps the append. Refusing such appends would break shared logs, whose bytes are right.

Three more ideas fail by the source of Linux 6.12. A count above the request's gives `EIO`. The kernel rejects `ERESTARTSYS` in a reply. An `lseek` by the mount on a copy of the
descriptor races with the caller's own, because `SEEK_CUR` sends no request.

**Tests.** `kernel_size::append_under_a_lock_gives_the_offset_of_its_record`,
`kernel_size::asynchronous_reads_and_locks_from_the_end_follow_another_mount`. `kernel_size::append_offset_and_lock_range_follow_another_mounts_write_at_once`.
Expected to fail: `fuse_limits::concurrent_appends_leave_the_offsets_of_their_records`.
