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
