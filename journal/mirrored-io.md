# Mirrored I/O in the open file

## Problem

An open file's state was one struct with 25 open fields. Mirroring adds three things to it: the epoch can rise under an exclusive
lease, every write needs a commit in its own epoch, and a write can be refused after a copy has applied it. A repeated shared write
also got a new ID, so it could be applied twice.

## Structure

The state is now six parts with private fields. The buffers belong to `ExclusiveLease`, so they cannot exist without it. `StripeIo`
has the only four operations on stripes, and one result for every curable failure: read the inode again and repeat.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| A shared write must be repeated after the sharing has ended | It makes the file write-shared again, and keeps its IDs | Writing it with its ID under the exclusive lease. It cannot be buffered, since it may already have been overwritten, so it needs its own order with the buffers, read-ahead and release |
| The size of a write-shared file | The inode's. Writers commit before they return, and readers commit what they saw | The primaries' sizes: a failover lowers them. The minimum over the copies: so does a joining copy that becomes in sync |
| The commit of a shared write | Through the file's flush task, so concurrent writes of a client share one | One each |
| Shared writes with one copy | The same commit | The earlier delayed commit, which is faster. It needs a second way to find sizes, and does not notice a disk that is restored before the commit |
| The size that a barrier commits | The primary's, after its last unit has been mirrored | Without that step, the loss of the primary leaves the new size and zeros |
| The epoch changes during a flush | The whole batch is written again | Only the stripes whose copies differ: a copy can be removed, added and declared in sync in between |
| A write without a grant | It is the only content of the buffers, and its caller waits for the commit | A direct write beside the flush: a cancelled call would leave requests running while the lease is released |
| A server of buffered bytes is nearly full | The next write goes through, and adds the segment | Adding it in the flush, which moves bytes away from their reserved space |

## Cost

A shared write is three round trips with an fsync each, where it was one: primary, other copies, inode. The second needs the first's
stamp, and the third needs the second's disk version, so the client cannot overlap them. The goal of twice the earlier time would
need a primary that returns its stamp before its fsync, which the model does not cover.

## Wrong guesses

Both concern buffered bytes whose space another program has taken. The simulator found each within 1,000 seeds.

- That the writes of a closed and removed file can be dropped, so that its space returns. Another node had it open and read it.
- That writes beyond the new size can be dropped just before a truncation, so that it can free space. A concurrent `stat` saw the
  committed size, which was neither the old nor the new one. To be right, the flush task would have to send the truncation.
