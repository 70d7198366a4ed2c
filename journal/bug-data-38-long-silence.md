# data-38: a node that is silent for a hold term loses its unsynced writes and locks (partly fixed)

**Found by** earlier checks of the project, by models.

**Symptom.** After a pause of over 66 s in which another node wrote, locked or merely opened the file for writing, `fsync` gives `ESTALE`.

**Cause.** The writes are only in that node's memory, and no server can tell a paused node from a dead one. An `open` for writing ends the expired lease, and the holder took that for a conflict.

**Fix.** The holder keeps its buffers, and sends `ResumeLease` (format 6). The inode's `WriteLoss` has the generation that the eviction has left. Any lease, write-sharing or truncation
raises the inode's generation beyond it. A new time or another client's lost lock raises both. So equality proves unchanged contents, without a hash.
The resumed lease only commits the buffers. Its release withdraws the loss, or restores the record of an earlier one, so that other nodes get neither a false `EIO` nor too few.

| Place checked | Result |
|---|---|
| A lock that was taken from the node, on this or any other file | No resumption. The next holder may be reading under that lock, and L4 promises that late writes are refused. The triage had proposed to resume here too. The first version [missed some losses](bug-late-writes-after-lost-lock.md) |
| The node's own `stat` before the resumption | It had the committed size, so `lseek` to the end and `write` would have overwritten the node's own bytes. It now waits for the flush |
| Other mounts, which cache the file again after the eviction | The resumption is published. That runs beside the flush, because a subscriber's invalidation can wait for a READ, and that for the flush |
| A recall that overtakes the grant | `lease_order` cannot order them, as a truncation holds it while it waits for the flush. The recall waits for any ending lease with buffers instead |
| A lost reply, or a delayed copy of the request | It finds its own lease, or a later generation |
| Snapshots, the immutable flag, `varve evict` | The flush clones frozen bytes as before. The other two refuse the resumption |

**Tests.** `lost_writes::paused_writer_*` and `resumed_lease_does_not_hide_an_earlier_loss` (simulator), and `paused_writer_keeps_its_writes_if_the_file_was_only_opened` (mount).

**Cost.** 2 more requests and a publication per resumed file. While a client has buffered bytes, each `stat` of a rewritten file looks into its table of open files.

**Still open.** Without an expiry, each dead node would block its files for ever. So a conflicting write, truncation or lock still wins, and so does a lease that was taken for nothing,
as by a writable mapping. `unsynced_write_survives_a_pause_beyond_the_open_lease_term` is the expected failure.
