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

## An attempt with `ptrace`

A tracer seizes and interrupts the caller while its append waits on a real mount, sets the offset through `pidfd_getfd` and `lseek` once it has stopped, and detaches. A separate process played the mount's part, once per case.
The condition for keeping it was that debuggers, signals and a crash of the mount leave the program unaffected.

| Case | Result |
|---|---|
| No interference | The program reads the corrected offset |
| `strace -p` during the call | **Fails with `EPERM`**, as a thread has one tracer |
| The program runs under `strace` | The seizure fails, so the offset stays wrong just when someone debugs it |
| The tracer is paused after the reply | **The program stays in a tracing stop, and SIGTERM has no effect** until the tracer continues |
| The tracer is killed | The program continues, with the uncorrected offset |

Two of the three conditions fail, by the nature of `ptrace`. In a shared log most appends would be traced. It is not built.
