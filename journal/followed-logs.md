# A log that another node follows

**Problem.** With `tail -F` on another node, a writer made 200 writes per second. Two costs added up.

1. Each read recalled the lease, and the next write made the file write-shared. An append then takes two commits and a durable write. `tail` reads once a second, which is just enough to keep it so.
2. Each write waited for a notice, whose handler made eight requests. [Notices now carry the size](cheap-subscriptions.md#notices).

## Keeping the lease

| Option | Result |
|---|---|
| Do not count readers as contention, so that the writer takes the lease back | Not built: the reader would have to win a race with that, and validate its read against a generation that keeps changing |
| The holder sends its buffered bytes to the reader | Not built: clients have no connections to each other, and the shard would relay file contents |
| **The holder flushes and keeps the lease** | Built, for a lease under which nothing was overwritten |

Committed bytes are then constant and equal on all copies, so the reader needs no validation and no comparison of copies. The holder's first overwrite already starts an epoch, for
[another reason](bug-data-16-restored-metadata-reuses-inodes.md), and so fences the running reads. A creator's lease lacked that step, and now takes it once it has had such a reader.
A read below the committed size needs no flush.

Such a read costs two requests and a notice, and has no read-ahead. So only a holder with a streak of 32 appends, without a pause of 0.5 s, keeps its lease. A file that is written and then read by many nodes is recalled as before.
A writer with such a streak also ends write-sharing if the file has no other writer.

**Tests.** `followed_files`. A third of the file seeds need a streak of only one write.

## A reader that never sleeps

**Wrong guess: `tail` reads once a second.** It sleeps only if it found nothing, so beside a busy writer it reads without a pause. The lease was kept, but each write still cost 15 requests on an idle machine.
A notice must wait for a READ of the last page, whose padding the write has outdated, and that READ waits for the writer's flush. So the writer made about one write for each read.

| Option | Result |
|---|---|
| Delay the READ | Not built: its page is locked meanwhile, and each raise of the size would block on it |
| Direct handles for files that have a writer | [Rejected before](cached-handles.md): `mmap` would fail at random |
| **Delay the GETATTR that precedes the read** | Built (`read_pacing.rs`): for up to 0.1 s, while notices follow each other within 3 ms, if the previous READ began within 16 KiB of the end |

Requests for each write, and CPU time of the mounts and the servers in µs, for 5,000 writes on a machine with a load of 100, where the writer often paused for over 3 ms:

| | Requests | Mounts | Servers |
|---|---|---|---|
| The size in the notice | 4.5 | 1,015 | 1,756 |
| And the delay | 3.2 | 617 | 976 |

**A read admitted the next one.** Its flush stalls the writer for over 3 ms, which passed for a pause. After eight notices without a READ, a pause now needs 30 ms. A writer that waits for its reader after fewer writes keeps the 3 ms.
A blocking notification also reports its end through an `eventfd` now, instead of through a second thread. Development builds at a load of 100, for each of 3,000 writes:

| | Mean, µs | Writes of the shard's log | Context switches of the reader's runtime |
|---|---|---|---|
| An idle open descriptor, before | 515 | 0 | 5.8 |
| With the `eventfd` | 403 | 0 | 3.9 |
| `tail -F`, before | 2,980 | 1.74 | 6.2 |
| With both changes, two runs | 798, 658 | 0.32, 0.17 | 2.0, 2.8 |

On an idle machine, a release build went from 983 to 503 µs, in separate comparisons.

## The floor

An append must raise the reader's kernel size before it returns, because `sendfile`, `copy_file_range`, a fault and a `SEEK_END` lock use that size without a request. That takes two requests and
four messages in series, and a notification. With 50 to 90 µs for each wake-up of a thread, 10,000 writes per second are out of reach, and on a network with a round trip of 1.3 ms the limit is 380.

**Not built: an unreachable size.** The reader's mount could raise its kernel's size to a random value above 2^61 and unsubscribe, so that every such call sends a READ. A lock range near that value would show that it
was relative to the end. That would need no notice at all. But `FIONREAD` and `AT_STATX_DONT_SYNC` would show the value, an append through a later `F_SETFL` would get it as its offset, and `chown` needs the subscription too.
