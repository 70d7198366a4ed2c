# Telling a hung data disk from a busy one

## Problem

A data server whose disk hangs still sends heartbeats. It reported a stall after 10 s without a journal commit, the next heartbeat
carried that, and the client then waited its own 2 s: calls took 13 s, against a target of 3. Too much load must not cost a copy,
because the repair adds load.

## Options

| Option | Verdict |
|---|---|
| Lower the 10 s to 2 | A commit waits behind all queued writes, and for checkpoints. Even 10 s proved too short; see below |
| The client leaves a copy that is 2 s slower than the other | Uneven load would remove copies |
| A probe write alone | It waits in the same device queue as all other I/O |
| The block device's counters alone | ZFS and Btrfs have none, and an idle device does not show that requests wait for it |
| A probe, whose timeout restarts whenever the server or the device completes other I/O | Chosen |

The server sends its status as soon as it changes, and the client waits 0.3 s more instead of 2. In that time the other copies' servers
can report a stall with the same cause, such as a shared array, and then no copy is removed.

## Wrong guess

That "a busy disk completes some write in far less than 10 s" applied to the journal. On separate machines, with one of 8 disks limited
to 10 MiB/s and 16 mounts writing 48 MiB each, that server was `stalled` after 14 s, and all 16 files lost a copy. The journal's timeout
now counts only if no probe has seen the disk busy.

## On separate machines

4 metadata servers, 8 data servers and 16 mounts ran `scripts/check-file-load` for 128 s. Each fault hit another data server, after the
repair of the previous one. The hung disk was a frozen ext4, for 14 s; the other faults lasted 6 s. The first run preceded the client's
0.3 s and the fix above. The second also sent shared writes' payloads to all copies at once.

| Longest call, s | Kill | Pause | Partition | Hung disk | Power loss | Calls |
|---|---|---|---|---|---|---|
| First run | 2.16 | 2.13 | 2.11 | 2.18 | 2.14 | 381,972 |
| Second run | 2.19 | 2.22 | 2.16 | 2.38 | 2.17 | 350,743 |

All 64 processes reported, and no call failed. Afterwards each mount verified every byte of another's files, and
`varve fsck --scrub --compare-contents` was clean.

In the second cluster, the disk that was limited to 10 MiB/s delayed the writers for 19 s and lost no copy. Nor did it at 30 operations per second.

## Limits

A hung file system on a device that other programs keep busy looks busy, for up to 60 s. A disk that serves writes but hangs on one
read is not noticed until the kernel fails that read. The simulator has no threads, so it does not run the probe.
