# Purge, access times and scans

**Problem.** `find --older-than --delete` removed inputs that were read daily, and old files in a tree that had just been moved in. A node opens a file from its cache without a request:
a lookup's grant includes the data state of every file that is not inline. So no server knows of an open until the first renewal of its open lease, 3 s later, and of a short one never.

## Where the time of a use is stored

| Option | Verdict |
|---|---|
| `times.access` | `stat` would differ between nodes until a revocation, and each first read after a snapshot would copy the inode, with its inline contents, into the history |
| Keys `a|inode`, as first planned | A blind write, but each unlink needs a tombstone for a key that rarely exists, a late report leaves an orphan, and scans must merge two ranges |
| A hidden field of the inode, updated without a new snapshot epoch | Chosen. It revokes nothing, has no history row, and ends with the inode. The follower's replay must load the inode |

The plan recorded a file once per day. With that, `--older-than 1h` either removes a file that was just read or spares it for a day. The stored value is an upper bound instead, rounded up by a sixteenth of the file's age and at most an hour.
Creating and writing a file record nothing, because its ctime covers them, so `climate` sends no report.

## Proof that no open is unreported

| Option | Verdict |
|---|---|
| Refuse if the file has an open lease | It misses the first 3 s of each open |
| Let a cached open rely only on a recent record | The first read of an old file would wait for a further round trip |
| Send pending reports with each confirmation of a revocation | An idle node's timer has lapsed, so the shard awaits no confirmation. Grants also end by release, eviction and reconnection, each on the path of every change |
| Hold each file for one term after its last grant has ended | A hook in each end of a grant, and a file that a monitor `stat`s would never go |
| Mark, wait one term, remove | Exact, as for the reclaim worker, but each purge takes 66 s |
| Mark, ask all clients, remove | Chosen. The term remains as the bound for a client that does not answer. Without marks, a grant costs one lookup in an empty table |

Marks are volatile, so a failover loses no proof that it would need: the removal gives `EBUSY`, and the command marks again. The second walk replaces a list of candidates, which would not fit in memory, and it finds the emptied directories.

What remains unproven: a node that crashes, or stays silent for the term, loses its last second of cached opens. Counting all files that it had leased as used would cover that, but the shard forgets a dead holder's grants after 1 s.

## Other traps

- **A directory's ctime cannot show a move,** because each change of its entries raises it. The owner shard's stripe has a `move_time`. A path check alone would miss a move out and back, so the removal checks that time for each ancestor. I first let that check's lock count as interference between the two steps of a rename, which gave `EIO` for cross-server moves of directories.
- **Removing one link raised the ctime,** which spared the other links for a further 30 days. Each result of `climate` has two. The inode now remembers the ctime and link count that a purge has left.
- **An open could succeed on a purged file.** A lookup lets its open succeed even after an unlink, which orders that open before the purge. The shard now refuses the open of a file whose last link a purge has removed. I found this by reading, after the first version had landed.
- **The command's clock is not used.** A node whose clock is a month ahead would remove everything.
- **Formats 1 to 4** have no reads and no moves. Each shard logs when it began to record, and a new store has the beginning of time.
- **A mistyped exclusion removes files.** A pattern is tried against every way to write the path, and an absolute one that cannot match is refused. That was not enough: a tester, a model, lost excluded files with `..`, a symbolic link, a bracket in PATH, and a path from the working directory. Each leading part of a pattern is now also resolved as a path.
- **Only readers reported their close.** The same tester lost a lock file that had been open for writing for longer than the age.
- **Symbolic links stay.** The kernel and the client follow them from their caches.

## Why the purge walks

The plan scanned all inodes, and joined the matches with all entries. But most matches are in the archive, which is old and outside PATH, so the set of matches is nearly all 2 billion inodes. A purge of one user's directory would cost as much as one of everything.
The walk costs in proportion to PATH, prunes excluded and moved trees, and works for ordinary users. Only `varve usage` scans sequentially.

The reference model has no times that shards choose, so it does not cover `unused_since`. The simulator's `purge::*` does, with random faults and [steps of clocks](bug-purge-trusts-wall-clocks.md).

## Figures before 0.3.0

| Instructions per file | On the servers | In the command |
|---|---|---|
| `varve usage` | 5,600 | |
| One walk of `varve purge`, which uses up to 32 threads | 15,600 | 5,500 |

They are callgrind's counts for a release build on x86-64, with 200,000 files of `varve bench populate`, and for `usage` also 70,000 of `/usr/share`.

## Cost

A release build on 32 cores at a load of 140 to 180, so times are high. Instructions are from callgrind on one server with 200,000 empty files of `populate`, in directories of 22, and 70,000 files of `/usr/share`.

| Per file | Instructions | CPU time |
|---|---|---|
| `usage`, scan threads | 5,600, for pages with many inline contents | 0.5 µs, for 2 million empty files |
| `purge`, one walk: scan threads | 11,800 | 3.6 µs |
| The threads that read listings | 2,500 | 0.75 µs |
| The shard's thread | 1,300 | 1.0 µs |
| The command, with a dry run's output | 5,500 | 3.5 µs |

`usage` summed 2 million files on four servers in 0.40 s. By extrapolation, 10 million files per second on 16 servers take 0.3 to 1.2 cores of each for `usage`. A walk of `purge` takes 3.4 cores of each, and 35 in the command,
so it misses that rate on any but a large node; a purge that removes files walks twice. It reached 470,000 files per second here, with 8 workers, like `find` with 720,000.
Nearly all of the 11,800 are RocksDB's `MultiGet`. An iterator would be cheaper only for consecutive inodes, which concurrent jobs do not create. Not tried: a sequential scan into a Bloom filter per shard, for a PATH that has most of the files.

The first counts were twice as high, because the client resent queries that callgrind had delayed for over 15 s.

`climate` through a mount logged no use among 181,769 records; its instructions were not compared. A purge of 200,000 files beside `climate`, with a server killed after the first removal, removed all but an open one in 76 s,
of which the term after the failover was 70. `climate` had no wrong answer, and its slowdown was not measured.
