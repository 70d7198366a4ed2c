# One state machine for the kernel's size and pages

**Problem.** Eighteen modules shared five locks and some twenty flags. Each fix added a case, and timeouts stood in for proofs. Open were: a write's reply taken as applied after 1 s, too large a size,
a hang in 1 of 120 runs, false refusals of `io_uring` writes, a false end of file (bytes-49) and `EIO` after 60 s (bytes-50).

`page_cache/inode_state` now makes every decision, without I/O. The other modules report requests to it and perform its actions.

## Rules

| Rule | What it removes |
|---|---|
| Only writes, truncations and the mount's own calls change the kernel's size. Any other reply has that size or is discarded | The history of sizes that replies may have set. The size is two bounds and one pending reply |
| A short READ is answered only if the size cannot exceed its end | Sizes that short READs set |
| One read of the attributes at a time changes the kernel, and only if it has started after the previous one was applied | Overlapping reads have no order, so a slow one could lower a size again |
| An invalidation is repeated without the pages of each READ that arrives | READs that were admitted after 2 to 500 ms, and the second refresh path that needed no lease |
| No raise while a call that has lowered the size is running. It zeroes the last page in place at any time until it returns | Zeros after a truncation and an append |
| A shrinking truncation of a file that is being read keeps the lease, also by path | `EINTR` beside truncations |
| A stale fetch restarts at once the first time, and is waited for longer each further time | Both the starvation of READs and the 20 ms per notice |

A pending reply is proven by its thread's next request, a request under the file's lock, a notification that takes that lock, or a marker in the kernel's attributes.

## Deadlocks that no order avoids

| Cycle | Options | Choice |
|---|---|---|
| A lowering waits for a READ, that for an appender's lease, that for this node's notice, that for a raise, that for the lowering | Failing the READ: the kernel hides only the first failure. Raising anyway: zeros. A lease for each lowering: read-only mounts cannot take one | The appender gives way. It returns a recalled lease after 20 ms, or 1 s for a long request. If its call is known to continue, it keeps the lease and leaves the publication to the last request |
| A write that a truncation has overtaken waits for a short READ, and its reply would raise the size over that page | A timeout: the old guess. A truncation in two phases: a change of the protocol | With no page cached and no READ answered, the mount checks that the caller sleeps. It then answers one page, and drops it before it answers another |
| A raise waits for the READ of the last page, which waits for that raise | Reading the size back: a pending write can give the same size, and the model hung at seed 17 | The raise is done once its own thread sleeps in `writev` |

## The model

It has the kernel's attribute version, size, file lock, page locks, read-ahead, in-place zeroing and write-back, and stalls any thread at any step. It cannot run the earlier code. Instead,
each of these changes was made to the new code, and failed within 3,000 seeds:

| Change | First failure |
|---|---|
| A reply is taken as applied after 1 s | Seed 9: the size is below its bound |
| An append does not wait until the kernel has its true end (bytes-49) | Seed 24 |
| The size is raised while a lowering runs | Seed 121: zeros |
| A READ waits for an overtaken write without the check of its caller | Seed 187: the read fails |
| A truncation keeps no lease | Seed 533: the read fails |
| No refresh follows an overtaken write | Seed 1,125: the final size differs |
| Any read of the attributes may change the kernel | Seed 1,170: an append is beyond the size |

It found these in the new design:

- A size that was read back before a write's proof replaced the bounds afterwards.
- A write's proof raised the lower bound during a lowering.
- The blocked writer drops only its own pages, so an answered read-ahead left padding. Such a READ now fails, and the kernel repeats it by pages.
- A `statx` proves the end of a truncation, but not of a `chmod`: only the former makes the kernel discard replies.
- A `chown` was confirmed between a truncation's reply and the end of its request, and was lost.
- A write or truncation of a mapped file extended it while a lowering waited for a READ.
- A truncation waited for dirty pages, which the kernel does not write back before its reply.

250,000 further seeds found two more. An append at a stale offset kept the last page, whose write-back then replaced its bytes. And the reply to a `chown` replaced the owner from a later one on another node.

It missed one stall, because it has no node with dirty pages on the other side: a notice waited 5 s for the file's lock, whose holder waited for a READ.

## Cost

Development builds on a machine with a load of over 100, three alternating runs. The later build has other changes too.

| CPU time of the mount | Before | After |
|---|---|---|
| A sequential write of 4 KiB | 28 to 43 µs | 16 to 19 µs |
| An append of 100 bytes | 7 to 8 µs | 9 µs |
| Opening and reading an unchanged file of 40 MB again | 43 to 48 ms | 0.9 to 1.2 ms |

A sole writer of 40 files made the mount open `/proc/TID/syscall` 359 times before, and never afterwards: at the end of a file under the exclusive lease, the call's flags do not matter. The mount keeps that
lease in case the call continues, and waits for the file's lock only when it is recalled. A small append now passes through the state machine three times, which is the first thing to shorten.

`appends_of_untraceable_callers_match_the_model` took 75 and 85 s, beside 47 and 55 s for traceable callers, and had taken 165 s. Each such append keeps the lease, so the earlier 20 ms per notice and 1 s per
probe of the lock probably added up. That was not measured.

A thread with its own descriptor table must not wake a task: the first version did, and the runtime aborted on its closed `eventfd`. So a blocking notification still costs two hand-offs each way.

## What remains

- **A preempted reader** is [fixed, with two exceptions](bug-bytes-51-preempted-reader.md).
- **READs that fail after 3 s.** The model permits no failure any more, unless a timer expires beside a runnable thread: see [bytes-52](bug-bytes-52-truncation-blocks-lowering.md). It lacks three cases. A mapped file's
  first READ can meet a lowering without the lease. So can a read-only subscriber beside a truncation by a node with dirty pages. Both need a mount with `--writable-mappings`. A READ that waited for an outage failed too,
  if another node shrank and extended the file. The timer now restarts while any fetch needs no recall, or its servers are known to be unreachable
  (`resized_reads::fault_waits_for_an_outage_while_another_mount_shrinks_and_extends_the_file`, which gave `SIGBUS`). It still expires if only the other node has the outage, and this READ waits for its lease.
- **Facts from `/proc`.** A sleeping thread is taken to wait for a page, although it could sleep briefly on another lock. A closed file's first reply is still taken to have no predecessor.
- **A mount that cannot call itself** lowers the size by programs' replies, and then fails the READs of that page.
- **An overtaken write** still raises the size for a moment. An append that follows at once can leave a wrong offset, as in bytes-11.
- **Earlier kernels** have run only [30 of the tests](linux-6.1.md#fourth-run), and 5.14 none.
- **The state is serializable,** which the model checks. Nothing restores it yet, and a restart would also have to repeat the running actions.
