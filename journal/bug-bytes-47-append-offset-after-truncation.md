# bytes-47: an append had a wrong offset after another node's truncation

**Cause.** A node with a mapping lowered its kernel's size only under the exclusive lease. The truncating node keeps that while it has dirty pages, and otherwise for its time slice, which
exceeds 100 ms for one lease in 64. After 100 ms, the truncation returned without that size. Without a mapping, the same happened after a READ had blocked the refresh for 1 s.

**Why the lease.** Only a `statx` lowers the size. It then waits for the READs beyond that size, and zeroes their pages, whatever the file contains by then.

| Option | Result |
|---|---|
| A `statx` without the lease, which takes the lease if a READ blocks it | Not built. Until it ends, the size must not be raised. A node with dirty pages that extends the file waits for that raise, and keeps the lease: a deadlock |
| The same, failing the READs that block it | Not built: a busy mapping would often get `SIGBUS` |
| Lowering through a short READ | Not built: that needs the page of the new size, which may be the blocked one |
| Holding the truncating thread after its reply, on a locked page | Not built: its kernel accepts no size meanwhile, so two truncations would wait for each other |
| A `statx` without the lease, after 100 ms without a READ | Attempted, in a change that hung three tests. It leaves the size too large while a fault waits, and can give a false `SIGBUS` |
| Refusing an append at the old size | Not built: most appenders never read their offset |
| **Leave the size too large, and hold the file's lock until it is lowered** | Built (`excess_size.rs`) |

All earlier options tried to lower the size sooner. But an append reads the size under the file's lock, and the mount can hold that lock by delaying the GETATTR of its own `lseek`. It confirms
the notice once it has the lock. The truncation then returns, its node gives up the lease, and the size is lowered as usual. Page faults and the lease need no such lock.

**What remains** needs a call that overlaps the truncation, as bytes-11 does. If a write on this node holds the lock, it may be waiting for the truncating node, so the mount only queues behind it.
A lock range with `SEEK_END` uses the size without the file's lock, and SETLK shows only the resulting range. It was wrong until the truncating node had written back its pages.

**Lock ranges.** The mount cannot delay that call before the kernel has computed the range. But the kernel keeps no copy of a FUSE lock, so the mount may grant another range. It reads `l_whence` from the caller's memory, and
computes the range again from the file's size. That takes a thread, so it does so only on an open file whose kernel size has ever been too large. Untraceable callers keep the kernel's range.
`lock_from_the_end_follows_the_truncation_of_a_file_that_both_mounts_map` got the start 300 for 100.

**Test.** `append_offset_follows_the_truncation_of_a_file_that_both_mounts_map` got the offset 310 for 110 in its first round.

## 32-bit and untraceable callers

The mount now also decodes i386's `flock` and `flock64`. `i386_lock_from_the_end_follows_the_truncation_of_a_file_that_both_mounts_map` got the start 295 for 95.

An untraceable caller stays open. Its request is the same for `SEEK_END` and `SEEK_SET`, and does not say when the kernel has read the size. So the only safe answer is `ENOLCK` for each partial range, and for each partial unlock,
once the size has been too large. That was not built: on a user's mount under Yama every caller is untraceable, and SQLite and MPI-IO, which use only `SEEK_SET`, would then fail and keep their locks.
