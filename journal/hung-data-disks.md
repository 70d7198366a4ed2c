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

## Limits

A hung file system on a device that other programs keep busy looks busy, for up to 60 s. A disk that serves writes but hangs on one
read is not noticed until the kernel fails that read. The simulator has no threads, so it does not run the probe.
