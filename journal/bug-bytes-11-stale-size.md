# bytes-11: a stale size gave wrong offsets and lock ranges

**Found by.** Testers of the mount and of real programs, both models.

**Symptom.** Records that were appended under `flock` were reported at 0, 0, 9 and 9. Two nodes held one `SEEK_END` lock. `lseek` used the
old size after a failed `statx`.

**Cause.** The mount never refreshed the size of a write-only handle, and ignored the failure of its `statx`.

**Fix.** All handles [are refreshed](direct-io.md#the-kernels-size): at each lock, and twice a second. If the refresh of an `lseek` or lock
fails, so does that call.

**Still open.** The kernel computes both values from its cached size before any request. The reply to a WRITE has only a count, and a lock
request has no `l_whence`. So they are wrong between another node's write and the next refresh. The appended bytes are in the right place.

**Tests.** `kernel_size::append_under_a_lock_gives_the_offset_of_its_record`,
`kernel_size::asynchronous_reads_and_locks_from_the_end_follow_another_mount`. Expected to fail:
`fuse_limits::append_offset_and_lock_range_follow_another_mounts_write_at_once`.
