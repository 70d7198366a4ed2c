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

## Measurements on separate machines, before 0.3.0

These are from virtual machines with 4 cores each: 4 metadata servers, 8 data servers and 16 mounts, built with `opt-level=2` and no LTO.
Their network was a user-space tunnel with a round trip of 2 to 3 ms, and their processors' speeds varied. Each figure is the median
of 3 runs, with the range. The reads, IOR and the repair ran on other such machines, at commit `c1ed876`. All figures are from before mounts
stopped keeping a closed file's pages.

| 16 mounts | Two copies | One copy, at `d7b9d99` | Bare TCP, sending two copies |
|---|---|---|---|
| Write and sync 256 MiB each, MB/s | 1,210 (1,210–1,300) | 2,420 (2,380–2,460) | 1,350 (1,300–1,370) |
| Read another mount's file, MB/s | 2,110 (1,940–2,150) | 2,000 (1,980–2,050) | |
| Write 1 MiB blocks of one file, MB/s | 339 (317–355) | 353 (349–429) | 583 (569–588) |
| The same from a buffer that is not page-aligned, MB/s | 211 (198–215) | | |
| Write interleaved 4 KiB blocks of one file, ms per write | 20 (20–21) | 5.5 (5.3–5.7) | |

A write to a shared file takes four round trips: to the primary, to the other copy, to the inode, and to its replicas. So prefer one file per node.
FUSE splits a 1 MiB write from an unaligned buffer into two such writes. From Linux 6.13, `sysctl fs.fuse.max_pages_limit=512`
before the mount avoids that.

`scripts/measure-ior` runs IOR in the shapes of IO500's easy and hard tests. Here 8 ranks on 8 mounts of one 8-core machine wrote
256 MiB or 200 segments each, to 4 data servers with two copies. These runs are too short for an IO500 result.

| MiB/s | Varve | CephFS 16.2.15, through `ceph-fuse` |
|---|---|---|
| Easy write | 114 (111–120) | 194 (143–224) |
| Easy read | 113 (62–137) | 144 (103–156) |
| Hard write | 8 (7–8) | 7 (7–9) |
| Hard read | 27 (22–37) | 16 (16–16) |

Varve's client sends both copies and CephFS's sends one, which matters where the client's link is the limit.

In one run each, 4 shards rebuilt a replaced disk at 69 MB/s with 4 data servers, and at 114 MB/s with 8. Meanwhile the p99 of `climate`'s
changes, at 1,000 cross-server operations per second, rose from 36 to 61 ms.

`scripts/check-file-load` checks every byte under sole writers, shared writers and readers. No call failed in these runs:

| Fault of one data server | Longest call |
|---|---|
| It is killed, paused or cut off, or loses power, for 6 s each | 2.2 s |
| Its file system is frozen for 14 s | 2.4 s |
| It returns with an old, then an empty, then a damaged disk | 1.9 s |
| Its machine is destroyed, and a second one after the repair (at `9ebb9cc`) | 2.1 s |
