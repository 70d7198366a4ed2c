# Silent nodes

[files-17](bug-files-17-marker-before-write.md#second-fix-reads-wait-for-the-open-lease-term) has since made reads wait for the whole term.

## Problem

At d7b9d99 a read of a file with another node's exclusive lease waited until that node answered or its hold term ended, and then took
the lease. So `cat` of a dead node's log took 68 s, and `cat` of a paused node's output made the job lose lines and exit with 0. The
home also could not tell a dead holder from one with 256 MiB to flush, and its timer of 1.1 s ran while it read no client.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a holder acknowledge a recall? | The home sends the notice of a `stat` with it | An answer to the recall itself. That notice waits until the inode's last commit is durable, so a slow log would make a running holder silent, and reads would miss its writes |
| Which clock times the answer? | That of the open leases, which stops without the leader lease, and advances at most 500 ms across a pause | The monotonic clock: a home that resumes runs its timers before it reads the answer |
| A holder that has not connected since a takeover | It gets 5 s from the shard's start | 1.1 s, which is less than a client may need to find the successor. The 5 s are reasoned, not measured |
| When does a silence end? | At a report, a renewal, a new lease or a new connection | At a report alone: a notice that was never delivered left the holder silent at its next disconnection |
| The first write after a pause | A client whose timer is over 500 ms late asks the home before it buffers again | Nothing: the write returns while the home still has the node as silent. A real lease of 1 s on buffering: writes would stop in every failover |
| Who evicts? | Writers and conflicting locks | Readers after the hold term, which is the loss above |
| A node that lost only its claim on mappings | It continues, unless it has locks on the file | `ESTALE`: every `O_RDWR` open has that claim, so a Fortran program failed although it had lost nothing. Continuing with locks too: SQLite would use shared memory that another node has changed |

## Costs

A dead node's lease stays until someone opens the file for writing, and until then each read asks the home and has no read-ahead. A
node cannot detect a partition as it does a pause, so its writes count as a silent node's until its first message arrives.

## What the simulator found

The file runs now fail if a call without a timeout returns a retryable error. One of 6,000 seeds did: the choice of a layout gave up
after 2 s if the only server with space was connected but slow.

## The rules at 184bbd76

A node is *unresponsive* once it has left a metadata server's request unanswered for 1.1 s, because it is dead, paused or cut off. A node that
is still flushing is not unresponsive. Calls on the files that it was using wait until it returns, or until it has sent nothing for the *open lease
term*: `hold_term_seconds` (60) plus 10% to 16%. That term runs once for all its files. `varve status` names the node meanwhile, and `varve evict` ends the wait.

| The node had | Call on another node | After the term |
|---|---|---|
| The exclusive lease | `stat`, read, `fsync`, and `open` on a mount | They use the flushed size and the bytes below it, which may include parts of later writes. The node keeps its lease |
| The exclusive lease | `open` for writing, write, truncation | They take its lease |
| The file open on a mount, or read there in the last 30 s | Write, truncation | They return, and that mount's kernel may have the old size and pages until the node is back |
| A lock | A lock that conflicts with it | It is granted, and takes the node's locks and lease |

Lookups, listings, `chmod`, links, renames and removals of such a file wait only for the first 1.1 s. A removed file may be reclaimed after the term. `ls -l` and the `rm` and `mv`
programs call `stat`, and so wait. A node has no exclusive lease once it has closed the file or has not written for about 6 s, unless it has a writable mapping.
Nobody waits for a client that has called `close`, as each command does. A call with a shorter timeout, such as the library's default of 30 s, fails as retryable.

Only time in which the file's shard serves its clients counts, so none while its log hangs or no other machine reaches it. A machine that has all
metadata servers never counts as cut off. After a time without any client, a shard first gives all of them 12 s to reconnect, which also delays a
non-blocking request for a dead node's lock. If none comes, it reclaims a dead node's removed files after ten more terms.
A node whose new connections stall, as with an MTU mismatch, keeps its locks and leases. That server logs a warning, and reclaims no file meanwhile.
A client uses the lowest term of its cluster file and of the servers that it has
contacted, so you may change the term while mounts run. After a reduction, shards that start on the restarted server first wait the earlier term.

After the term, a file with that node's lease is read without a cache or read-ahead, and each restart or failover of its shard starts the term again. If the node has died,
open the file for writing once, as with `: >> FILE`, to end that.

A node that returns continues with its buffered writes. If only the file's shard cannot reach it, readers ask it through the other shards: they continue at once
if it has no buffered writes to the file, and otherwise wait even beyond the term.

A file gives `ESTALE`, until it is opened again, only if the node
has lost unflushed writes, a lock or the file itself, if `varve recover` has discarded changes of it that the node had seen, or if another node took its lease while this one had it locked and mapped.

## A change that overtakes the end of a silence

A paused node resumed and created a symlink. Another node saw the symlink, and then read a file without the first node's earlier write.
The change had reached the shard before the report that ends the silence. Two directed simulator runs reproduce it.

| Case | Now |
|---|---|
| The change goes to the file's shard | It ends the silence |
| It arrives while a query waits for the report, which then times out | That query gets the committed state, and starts no silence |
| It goes to another shard, after a pause | The client first contacts the homes of its buffered writes. It waits for at most 1 s, or half of the call's timeout |
| It goes to another shard, after a partition | **Unchanged** |

The last case is the exception of P6, and the promises leave no alternative. Let a node with a buffered write be cut off from that
file's home only. P5 requires its change on a healthy shard to succeed. A reader then sees the change, and must read the file without
waiting, although the write exists only in the node's memory. Links that heal at different times give the same state. Flushing before
every change would make a `mkdir` depend on the servers of unrelated files.
