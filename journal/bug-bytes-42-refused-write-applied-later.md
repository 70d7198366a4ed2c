# bytes-42: a refused write was applied later

**Found by.** A model that read the code, and then reproduced it.

**Symptom.** Another program filled the data disks during an append. The append gave `ENOSPC`, and its retry stored the record twice.

**Cause.** A durable write (`O_SYNC`, or any write on a mount without buffering) was a buffered write and then a flush. The flush keeps buffered
writes after a refusal, because it takes them to have returned.

**Fix.** `File::write_prefix_durably` makes the write a batch of its own, as for a write without a grant. A refusal discards that batch and aborts the lease.
It no longer releases the lease after each write, as `flush` did. It does drop the file's mapped pages first, as `O_SYNC` always has.

## The same mistake in shared appends

A test of 24 kinds of write found that a refused *shared* append left zeros: `[A × 589825, 0 × 98304, C × 2]`. Its range stayed reserved, so the next append
started behind it.

| Option | Result |
|---|---|
| Lower `reserved_size` when no append is pending | Not built: an expired append is no longer pending, but may still write its range |
| Lower it when a barrier is confirmed and no append is pending; a refused writer raises a barrier | Kept. Each refused shared append costs one barrier |
| Below 4 GiB of free space, append under the exclusive lease unless every stripe has a grant | Kept. A full disk then refuses no shared append |

Another program can still take granted space. If another node's append behind the refused one succeeded, the refused range was a hole. The same held for a
positional write that extends a file with appenders.

| Option | Result |
|---|---|
| An append commits only after all earlier ones, and moves if one is refused | Not built: one dead node would stop all appends for 66 s |
| Back the grants with a preallocated file | Not built: the other program can take the blocks as they are freed |
| Wait for space if a later range is reserved | Kept. It was first rejected because the reservation would expire, but each attempt can renew it |

`CancelReservation` decides this atomically at the inode. It also lowers `reserved_size`, so that several refused appends give their ranges back from the last to the first, and all get
`ENOSPC`. While an append waits, so do readers of its range (files-26). A timeout is no refusal: such a write gives `EIO`, and may be applied or leave a hole.

**Changed test.** `expired_append_does_not_take_an_aborted_lease_for_a_truncation` made its shared append without a grant, which now takes the lease.
It withdraws the grants after that append has started. Its assertions are the same.

**Tests.** `refused_writes`, in both write modes, and `shared_write_without_space_leaves_no_hole_before_a_later_append`.
