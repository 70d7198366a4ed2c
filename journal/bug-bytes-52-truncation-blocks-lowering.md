# bytes-52 to 54: three open items of the state machine

## A read fails after 3 s (bytes-52)

The model permitted any failure after a write had raised the size above a running lowering. Without that permission, 19 of 300,000 runs failed, and the four that were traced had one cycle:

1. Another node's truncation overtakes a write. The mount lowers the size, and that `statx` waits for a READ.
2. The write's caller raises the size again, and releases the file's lock to a local truncation.
3. The READ needs a second lowering, which the kernel discards during that truncation. The truncation's reply waits for the first lowering.

| Option | Result |
|---|---|
| Answer READs whose bytes the lowering's zeroing cannot change | Not built: it weakens two invariants, and still fails if another node writes into that page |
| Reply to the truncation with the lower size, and raise it afterwards | Not built: a fault directly after `ftruncate` could give `SIGBUS` |
| Lower the size by a short READ, which zeroes nothing | The kernel may discard that, and the reader then has the padding |
| **Refuse the truncation before it is made** | Built. It gives `EINTR`, which POSIX lists and which Python and Rust repeat |

It is refused only if the kernel's size has been read back above a running lowering, a READ is running, and 250 ms have passed. The mount first queues its own `lseek` at the file's lock, because a repetition
would otherwise arrive before the second lowering, each time. The model now permits no failed read, and 450,000 seeds of each configuration pass. Without the refusal, seed 6,468 fails.

**A writer that stays runnable.** Every writer of the model soon slept, sent a request or exited, and each of those ends the wait for its reply. With `has_busy_writers`, 69 of 400,000 runs failed a read, first at seed 11,954.
In the four that were traced, another node's truncation is below the end of a write whose reply is not yet proven. A short READ waits for that proof, the proof for the file's lock, and the lock's holder, an `lseek`, for the READ.
The mount answered the READ only if the writer slept. It was not reproduced on a mount.

The mount now waits until that thread sleeps or has used two more clock ticks, as it does for [a preempted reader](bug-bytes-51-preempted-reader.md). The file has no page meanwhile, so the rest of the write takes microseconds.
The wait costs up to 20 ms of that thread's CPU time, and only in this cycle. `read_succeeds_beside_a_busy_writer_and_a_truncation` passes seeds 0 to 999,999, and `wait_for_progress_ends_although_the_thread_never_sleeps` tests the wait on a real thread.
The first version of the model let that wait end only while the thread computed. It failed within 10,000 seeds, because the model does not count a thread that waits for a later request as asleep.
Seed 181,090 then failed through the model's scheduler, which skipped 10 s although a timer of the mount was due.

**Still open:** a read of one page that waits for a node which shrinks and extends the file. It was not attempted again.

## An old owner (bytes-53)

**Wrong guess: the 5 s wait for the lock,** as the first report of seed 46,659 said. That wait only delayed the `chown`'s notice until a truncation had followed. A notice for a mapped file accepts too large a size after 100 ms,
and that also accepted the old owner. It needs `--writable-mappings`. The mount now first gives the kernel the permissions, by a `statx` with the present size, which needs no lease.

## A long append returns early (bytes-54)

A recalled append leaves its publication to its next request. The mount inferred that request from the call's length. But the kernel also ends a call at a bad address and at `RLIMIT_FSIZE`, and the next request can fail.
The mount now reads the caller's limit and its next byte, and a failed continuation publishes. Always waiting is simpler, but the lease must then end after 1 s, and another node's write would split the append.
A program that unmaps the buffer of its own running write can still cause the early return.
