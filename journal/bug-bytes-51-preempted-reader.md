# bytes-51: a preempted reader copies the padding of a dropped page

**Problem.** `filemap_read` finds the last page and then reads the size, without a lock. If the mount drops that page and raises the size in between, the reader copies the zeros that padded it.
The likeliest moment is the reader's own `folio_unlock` after its READ, which wakes the invalidation. It was found by reading. The model had made both one step. With two steps it fails at seed 4,889.

| Option | Result |
|---|---|
| Direct handles for all reads | The kernel then permits either no shared mapping, or writable ones too (bytes-6). Each `mmap` would also drop the pages |
| Store the new bytes in the page first | `FUSE_NOTIFY_STORE` raises the size before it copies. A cached write by the mount has the right order, but needs the file's lock and the bytes, and a local direct write has dropped the page already |
| `POSIX_FADV_DONTNEED`, which evicts only a page without references | It would cover every reader. But a pipe, a socket or a mapping keeps a reference for any time, and the kernel drops pages by itself |
| **Wait for the threads that may be reading** | Built (`reading_threads.rs`) |

The mount knows the threads that have opened the file for reading, begun a cached read, or sent a READ. No thread sleeps between the two steps. So after a padded page is dropped, and before the size passes its padding, each
must be seen asleep, or must use two more clock ticks of CPU time. No thread leaves the set before it exits, because its next `sendfile` sends no request.

**Cost.** One read of `/proc/TID/status` per such thread, for the first extension after a read of the last page. If one of them is computing, that write waits 10 to 20 ms.
`/proc/TID/stat` blocks during an `execve`, whose `close` can wait for a READ, so it is read only for a runnable thread, and with a timeout.

## What remains

- **An overtaken write.** Its caller drops its pages and then raises the size, after the reply. If it waits for a short READ of such a page, the mount must answer, and cannot delay the raise.
  A truncation would have to [hold the file's lock on this node](#a-third-attempt-a-truncation-that-waits) to prevent that. `preempted_reader_gets_no_padding_beside_an_overtaken_write` is the expected failure. The other runs of the model exclude this order.
- **An unknown thread.** From Linux 6.5, `sendfile` and `splice` of a cached page send no request. A thread that has inherited the descriptor, and has sent no request on the file, is not waited for.

## A second attempt at both

Neither has a fix that keeps working programs working.

| Option | Result |
|---|---|
| Never cache a partial last page | Impossible. `read`, `splice` and a fault each need that page to be up to date before they continue, and the only other reply to its READ is an error. Any open file's size may change |
| Direct handles for files that may change | The same refusal of shared mappings as above. From Linux 6.5, `splice` also uses the pages of direct handles |
| Fail the READ that an overtaken write waits for with `EINTR`, unless a page fault has sent it | Built and reverted ("Refuse a read of the page that an overtaken write waits for"). The model then shows no padding in 10,000 seeds without faults. But the kernel hides only the first failure, and the reader often locks the page again before the writer does. Two of the three tests `byte_model::truncations_*` failed with `EINTR` in their first run, under a load of about 100. So it would fail many reads that are right today, and a read beside a fault would still be exposed |
| Hold the writer on a second lock until the readers have run | After its invalidation it takes only a spin lock |
| Apply the overtaken write again, so that its end is the true size | A node that has read it before the truncation would see it twice |
| A truncation takes the lease, and waits for all running writes before it is made | Not built. It needs a new notice, and a way out when such a write waits for a READ that needs that lease. It was taken to remove the cause, but does not: see below |
| Wait for every runnable thread of the node, known or not | Not built. Listing them took 69 to 84 ms of CPU time for 4,100 threads, and any computing thread adds 10 to 20 ms. Each append after a read of the last page would pay that |

## A third attempt: a truncation that waits

**Wrong guess: that the write must precede the truncation.** An append takes its offset from the kernel's size before it sends its request. If it starts after the truncation but before the lowering, its bytes go to
the true end, and its reply still raises the size to the old end plus its length. No wait before the truncation sees that append, and delaying its request does not change its offset.

Each design was first tried in the model, as a condition in `make_foreign_change` with no message or delay, which is its best case. Each ran seeds 0 to 999,999 with `has_unordered_raises`.

| Another node's truncation | Runs with zeros | First seed |
|---|---|---|
| Does not wait, as today | 78 | 1,242 |
| Waits for each write whose request the mount has received, until its call returns | 7 | 82,866 |
| Waits until no write holds the file's lock | 2 | 492,505 |
| The same, and the mount delays new WRITE requests until it has confirmed the notice | 1 | 57,744 |
| Holds the file's lock on this node, from before the change until the notice is confirmed | 0 | |

All three waits pass the default 10,000 seeds, so that count cannot prove a fix. All 88 failures were on a kernel that invalidates a write's pages again after its reply.

Only the last design is right, and it was not built. The model has one kernel, so it cannot show that design's deadlocks. These are by reading:

- A truncation's caller holds the file's lock on its own node. Two nodes that truncate one file would each wait for the other's lock.
- A write holds that lock during its publication, which can wait for the truncating node.
- Only an `lseek` of the mount can keep the lock, and a mount that cannot call itself has none. The lock must also be released if the truncating client dies, which needs a lease that survives a failover.

It would also add a round of notices to each shrinking truncation of a file that another node has open for writing. Such a change of the protocol needs a model with two kernels first.

## A fourth attempt: a lease, and a hold of reads

After its publication, a write takes the lease and keeps it until its call has returned, so that no truncation overtakes the reply. If its end is already beyond the file, the mount delays the GETATTR of new reads,
waits for the admitted ones, and fails each short READ until the size is raised. Only `sendfile` and `splice`, which send no GETATTR, then meet that error.
It was tried in the model, in its best case: the mount knows at once when a read has ended and when the size is raised. Commit e41d721b has it, and 1c161ccf reverts it. Seeds 0 to 999,999:

| Design | Runs with zeros | Runs with a failed `splice` |
|---|---|---|
| Today | 78 | 0 |
| Only the lease | 42 | 0 |
| Only the hold | 34 | 544 |
| Both | 0 | 634 |

So both together are right in the model, and no `read` failed or hung. They were not built:

- They fail eight calls for each wrong one that they prevent. The model also counts a page fault as a `splice`. A real mount must answer a fault's READ, which exposes a `splice` that waits for the same page.
- Each write on a node that has the file open for reading would need the exclusive lease. One `tail -f` beside an appender would end the write-sharing of a log at each record.
- A real mount sees the end of an admitted read only by polling its thread, and such a read can be waiting for a page fault on another file.

## The unknown thread

One more proposal was examined by reading, and not built: evict the last page with `POSIX_FADV_DONTNEED`, which spares a page that a reader has, and wait for the runnable threads of the openers' cgroups only if that fails.

- The call reports no result, and an absent page proves nothing. The kernel drops referenced pages by itself, before a local write sends its request and after each reply with a new time.
  So each append beside a reader on the same node would wait for the whole cgroup, which takes 10 to 20 ms if any of its threads computes.
- A descriptor also leaves its cgroup, with a moved process or over a socket.
