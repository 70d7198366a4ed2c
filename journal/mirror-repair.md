# Who records, finds and repairs the copies of a file?

Losing one of four data disks ruined all large files of a trial. The rules of mirroring came from an exhaustive model of one unit of one
stripe. This entry has the decisions that the model left open, and what went wrong around it.

## The inode

An empty file that was opened once had 60 bytes of data state, and must not grow. Sizes are for 8 stripes with two copies:

| Encoding | Bytes | |
|---|---|---|
| A list of copies, each with server, disk ID and incarnation | about 200 | Computed |
| Copies on 16 distinct servers, with a table of servers | about 100 | Computed |
| No layout until the first write | 3 | Rejected: one more round trip for each file that is written |
| Copies among the same 8 servers, the incarnation in place of the disk ID, and only fields that differ from their defaults | at most 60 | Chosen; a test asserts it |

The disk ID only chose between two error messages. A file that has had a copy replaced may need the plain list. Old inodes are converted
when they are decoded, so a start rewrites none.

The design put the stripe's index in the object's key. A data server cannot know that index for the objects that it already has, so
each copy names its own `object_index`, which is 0 for those.

## A directory's counts

The client chooses servers before the create, and does not know the directory's settings. Asking would cost a request per create
without a lease. Instead the client proposes servers, and the home assigns stripes to them. The reply carries the counts only if they are
set, and the client repeats the same assignment. The counts are ordinary extended attributes, copied to each stripe of the directory,
so the mount, leases and archivers needed no change.

## Where "drain server 3" is stored

| Option | Problem |
|---|---|
| The cluster file | 3,000 running mounts would keep their old copy count |
| The cluster map | It exists only with replicated metadata |
| An attribute of the root | Every worker and creating client would poll the root's shards |
| A versioned value on every data server | Two concurrent commands can lose one's change. Chosen: heartbeats already reach every client |

## Finding the files of a lost disk

A reboot and an old disk look alike, and only inodes can tell them apart. The earlier audit sampled inodes, which finds the disk but
not all files. The worker now reads all inodes after each start of a data server. Inspecting every object would cost billions of index
reads per reboot. But a disk that has one version has all earlier ones of that incarnation, so a page of inodes needs one inspection for
each server and incarnation. Files with a confirmed epoch, and servers whose journal was damaged, are inspected in full.

`status` must not say "healthy" between a restart and that scan, or an operator stops the next server. Each worker reports a hash of the
incarnations that its last scan saw, and `status` compares it with its own. The stored queue lags by a checkpoint, up to 20 s, so the worker
overlays the shard's unwritten queue entries. Forcing checkpoints instead would have written two per second during an outage.

## Waiting for a server

A writer removes a silent copy after 2 s. Rebuilding at once would copy terabytes for a reboot, and always waiting leaves small files
with one copy for ten minutes. A stripe waits for as long as its copy would take at 8 MiB/s.

Each shard balances its own bytes. Balancing by the servers' free space would need coordination among workers to avoid overshooting, and does
nothing where servers share a disk.

## What the model missed

| Found by | Fault | Fix |
|---|---|---|
| End-to-end test, second fault after a repair | A lease holder waited forever. A repair's commit raises no epoch, so the holder still knew the survivor as joining, and a dead server refuses no epoch. The simulator missed it because all its faults end | An operation that waits for a silent server rereads the inode |
| Simulator, 1 seed in 600 | A client that was paused for over 5 s closed its connections, and removed a healthy server's copies 13 ms later | A pause restarts the 2 s |
| Simulator, 1 in 1,200 | The scan missed an old disk that lacked only a barrier's epoch | It checks every confirmed epoch, not only truncations |
| Simulator, 4 in 600 | A damaged object of a reclaimed file kept its server `damaged` | The worker deletes it |
| Simulator, 1 in 1,000 | Copies differed in a unit that no offset maps to, after a full disk and a new segment | fsck skips such units |
| Reasoning about the simulator's oracle | A client that had reconnected to only one server created a file with one copy | It waits up to 2 s for others |
| Simulator, 1 in 1,500, once a server could stay dead | Write-sharing could not end while any listed server was down, so a failed write appeared after all files were closed | It ends if each stripe has one connected copy |
| A load of real programs, 6 runs in 25 | An unlinked file was queued only for reclamation. If it lacked a copy, `status` was healthy, and the next lost disk destroyed it, even if it was open | A queue reason for both |

## Does the simulator find broken rules?

Of 22 seeded bugs, 1,500 random seeds caught 13, and existing tests 2 more. Random runs destroy data on one server only, and rarely
pause a worker at the one step that matters. Five scripted scenarios in `mirrored_io.rs` now catch 6 of the other 7.

The last, "a torn unit keeps its stamp", was first dropped uncaught, on the guess that such blocks fail their checksums. They do not:
a torn block accepts any bytes. A test of the store now tears an overwrite at each disk operation.

## Concurrent commands

The settings were first one value with one version, so the later of two concurrent commands erased the other's change. A compare-and-swap
would need a majority of the data servers, and a cluster of two must be able to remove a dead one. Each setting, and each server's mode, is
now its own last-writer-wins register. The price is that two valid commands can add up to too few servers, which the waiting commands report.

## A full copy

Rule 8 first removed an in-sync copy that had no space for a write that the primary had applied, which left the committed bytes with one
copy. Waiting for space would block readers. The full copy now becomes the primary: it has every committed write, so this is as safe as
removing the primary of three copies, and reverting the write needs no space. Two full copies may each lack a block of the other in one
unit, so a copy is promoted once per comparison, and then removed. The model does not include this transition; the simulator does.

## On separate machines

Two clusters used 45 core-hours. These are the second one's results. [Later runs](shared-write-latency.md) repeated those of writes.

| Target | Result |
|---|---|
| Large writes at 80% of half the network's limit | Missed: 58–73%, and 65–77% in the first cluster |
| Reads as fast as with one copy | Met |
| 1 MiB blocks of one file at half the rate of separate files | Missed: 16%. One copy had 13% |
| Small shared writes in twice the time of one copy | Missed: 2.8 times. It was 3.2 before the copies were written in parallel |
| The repair's rate grows with the servers, and at most doubles `climate`'s p99 | Met: 1.65 times for twice the data servers, and 1.7 times. The smaller cluster had 16 files to repair, the larger 123 |

Raising a worker's window from 2 MiB per server and 8 in all, to 4 and 24, moved the repair only from 100 to 114 MB/s, and the rise of
the p99 from about 1.2 to 1.7 times. The two clusters' networks differed, and what limits the rate is not known.

The first fault run covered a kill, a pause, a partition and a power loss (longest call 2.1 s), and a one-way partition (2.8 s). Only
9 of its 16 mounts reported, and it had no final check: the step that saved a disk timed out and left its server down, so three faults
overlapped. The second cluster repeated the disk faults, then cut the power of all data servers and erased another disk. Every byte
was right, and fsck found the copies equal.
