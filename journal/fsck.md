# fsck under load

**Problem.** Snapshots taken at different instants disagree: a rename is applied on one server and not yet seen by
another. A check must not report that, must not miss real damage, and cannot hold 2 billion inodes in memory.

## A consistent state

| Option | Why not |
|---|---|
| Scan unrelated snapshots, and read each suspect again | Every inode touched between the snapshots is a suspect. A file's entries cannot be found from its inode, so confirming an orphan needs another full scan, and a busy file might never be confirmed. |
| Pause new cross-server transactions until none is undecided | Exact and simple, but every job waits for the slowest server. |
| Checkpoints that form a consistent cut, by markers (chosen) | Nothing waits. A checkpoint already holds the whole record of each prepared transaction and each unsettled outcome, so the scan can finish the half-applied ones in memory. |

The first two were reasoned, not built. A marker must start a checkpoint at once, but only one is written at a time, so the cut has a first phase
in which each server finishes its running checkpoint and starts no other.

Both parts are needed. With markers ignored, the simulator reported false faults at seed 16; without finishing the half-applied transactions, at seed 4.
With both, seeds 0 to 1,499 pass.

**Wrong guess.** The first test under load waited two minutes for ten snapshots with a half-applied transaction. We blamed loopback, where an outcome is
in flight for microseconds, and delayed one server's input. The load had in fact stopped: all its callers were retrying renames into a removed
directory, a livelock that the simulator found at the same time (see `bugs-found.md`).

## Bounded memory

Sending every entry to its inode's home is exact, but takes about 1 GB per server at 125 million files. Additive digests per bucket take
8 MiB, and a clean namespace needs one pass. The rank invariant is an inequality and has no digest; each step of the scan instead sends the
lowest bound per parent, so only directories with subdirectories cost a point read.

A second pass for each memory-sized group of differing buckets would take about a thousand scans after a lost disk, when all buckets differ. The single second pass
spools to temporary files instead.

## Replacing a disk

An empty participant answers a recovery query with "never prepared", which aborts a transaction that its coordinator may have committed. The
survivors therefore decide everything that involves the lost server before its replacement exists. Ordinary recovery leaves two cases
open: a lost coordinator that was the only acceptor, and a lost participant whose coordinator restarted. For those, all surviving acceptors together form a quorum,
and choose commit, because a client may have been told so.

The first run under load stopped the replaced server: it prepared a chmod of a stripe that it lacked, and panicked at the commit (see `bugs-found.md`).

## Speed on one machine, before 0.3.0

With 16 metadata servers and three replicas on one 32-core machine, `varve fsck` checked 20.5 million files
and 1.1 million directories in 1.7 to 1.9 s, in three runs. The cluster had no other load, and its stores had just been written.
