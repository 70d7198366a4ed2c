# Writing a stripe's copies in parallel

## Problem

The first version wrote the primary, then the other copy, and then committed at the inode: three fsyncs in series, where one copy
without a commit had one. Small shared writes took about three times as long as before mirroring. The target was twice.

## Options

| Option | Verdict |
|---|---|
| The client assigns stamps, and writes to all copies at once | Copies would order concurrent writes differently |
| The primary forwards the write | Data servers would need connections to each other, and their own failure handling |
| The primary sends the stamps after its record, before the fsync | Overlaps only the journal. A large write has synced its object by then |
| The primary sends the stamps once it has admitted the write, before any I/O | Chosen |

## Why it is safe

The early stamps only start the other copies' writes. A write still ends when every copy covers the stamps of the primary's durable
reply, and only that reply's disk version is committed. What is new is that another copy can have a write that the primary lacks.

- If the primary crashed, it returns with a new incarnation, which needs a new epoch. That equals a restart on an old disk.
- If its disk refused the write, the other copy has a failed write on top of the primary's contents, which is permitted. The counter
  was the journal position, which such a failure does not advance, so the next write would have had an equal stamp for other bytes.
  It is now a counter of its own.

The exhaustive model does not include the second case. The simulator does, through disks that another program fills.

## Measurements

One 32-core virtual machine with one disk, 4 data servers and 16 mounts; `scripts/measure-shared-writes`, interleaved blocks. Each cell
has three runs, alternated with the version before mirroring, in MB/s. The two series ran at different times, and the first on a busier
host, so compare each with its own control.

| Block | Control | Two copies, in series | Control | Two copies, in parallel | One copy |
|---|---|---|---|---|---|
| 4 KiB | 38, 16, 30 | 10, 17, 9 | 45, 39, 40 | 17, 17, 17 | 23, 24, 22 |
| 47,008 bytes | 259, 152, 220 | 70, 110, 75 | 289, 268, 264 | 140, 137, 137 | 177, 190, 196 |
| 1 MiB | 1,218, 851, 1,025 | 374, 553, 425 | 1,326, 1,234, 1,265 | 732, 639, 723 | 1,122, 1,108, 1,151 |

By the medians, 4 KiB went from 3.0 to 2.4 times the control's time, and 47,008 bytes from 2.9 to 2.0. One copy alone takes 1.7 times
as long at 4 KiB, so most of what remains is not the second copy but, presumably, the commit at the inode.

In the first series, `dd` of 4 GiB through a mount reached only 375 to 469 MB/s with two copies. The cause was not found. In the second
series, with 2 GiB, it reached 1,201 to 1,346, and 4 GiB on another machine showed no decline.

Concurrent writes to one unit reach the other copy in any order, and each overtaken one would cost a transfer of 1 MiB. A mirrored write
therefore waits up to 50 ms on the server for its predecessor. That was not measured by itself.
