# File contents in snapshots

The history rows hold a file's size and inline bytes. Its objects are changed in place, so something must keep their old bytes.

## Who clones, and when

| Option | Result |
|---|---|
| Each request carries "clone to that inode", and a data server clones before it serves the epoch | The plan. Rejected: every first lease would copy the file, also for an append; a read would fail on a full disk; one request would block for the whole copy; and the clone's copies would be unknown until the epoch is confirmed |
| Copy each unit on its first overwrite, and let reads fall through to later versions | The least space, but repair, deletion and crash recovery would each span several objects. Not built |
| The clone takes over the objects, and the file gets new ones | No copy for a truncation to 0, but an object's name would no longer lead to its inode, on which fsck's deletions rely |
| The client copies the bytes with reads and writes | No new request, but three transfers through one client's link |
| The inode has a *frozen size*. A client that would change a byte below it first has the data servers clone the objects | Kept |

With the last, appends need no clone. The source cannot change while it is cloned, so the requests are small and can be repeated, and a crash needs no recovery. A full disk refuses the one write that
needs the clone. The clone is an unlinked inode, so repair, drain, scrub and reclaim need no new case.

Reflinks are not used: an overwrite of a shared extent needs space that no grant covers, and a journaled overwrite that lacks space stops the server.

## Writers at the cut

A write that has returned may still be buffered, so the snapshot takes the file as of the end of that exclusive lease. A write-shared file has committed its returned writes,
but its writers use their cached epoch without asking, so a barrier must reach the data servers before the snapshot is complete.

| Question | Choice, and why |
|---|---|
| How a shard finds those files | A set in memory, which each checkpoint stores. A queue entry would add a step and a tombstone to each created file. Asking all clients would take a whole open lease term after each failover |
| Who recalls | A worker beside the shard, with the calls of a reader. A barrier needs the data servers anyway |
| Where the size after the flush is kept | In the live inode. A late record covers one epoch, and a lease can span several. Late inline bytes go to an inode of their own, so that the list stays small |
