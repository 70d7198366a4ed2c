# The data server's index and checksums

**Problem.** An object that its file system had truncated read as zeros, and a changed byte was returned as data. The
server knew nothing about an object except its file. Write-shared files also need writes that are atomic and applied at
most once, and the logic had to run in the simulator.

## Where sizes and checksums live

These options were reasoned, not built.

| Option | Why not, or why |
|---|---|
| Sizes at the inode | It finds truncation only, and a later write past the gap hides it again |
| An extended attribute, and a second file for large objects | The attribute disappears with the file. Neither commits atomically with the data, and small files pay more system calls |
| Checksums between the blocks of the object | Every object of format 1 would have to be copied |
| **One RocksDB per server, written only by checkpoints** | The server knows which objects must exist. One journal record commits size, checksums and write ID. A data group can be a key range |

The price is that the index is a single point of failure for its disk, until data is replicated.

Blocks are 4 KiB, because larger ones would amplify small random reads. The index then takes 0.1% of the data.

## Ordering

Format 1 changed the object first and journaled second. That is wrong for a shared write: after `kill -9` the bytes are
visible without their ID, another client overwrites them, and the retry applies them again. Journaling everything first
would write large files twice. With an authoritative index, a write to a hole is invisible until its record commits, so only
overwrites have to wait for the journal. A sole writer's large overwrite stays in place; a record first marks its blocks as
torn, since otherwise a power loss would leave blocks that match neither checksum.

Writes without `sync` are gone. They would have held checksums per connection across requests, and ranges that replicas
must make equal later. Each large request now has its own `fdatasync`, and a batch saves one round trip.

The logic runs over a disk trait, with locks, instead of as a state machine that emits I/O jobs. Requests keep running on their
own threads, as before. The simulator therefore interleaves whole requests, commits and crashes inside requests, but not two
threads inside requests; a test with real threads covers the range locks.

## Cost

`data_speed` on 527d169 and e858ddf, alternating four times, with four data servers on one disk and 32 cores. Medians and ranges:

| | Before | With the index and checksums |
|---|---|---|
| 4 GiB write, MB/s | 2,571 (2,273 to 2,714) | 2,084 (1,861 to 2,345) |
| Read from disk, MB/s | 3,169 (2,756 to 3,410) | 3,099 (2,954 to 3,357) |
| Cached read, MB/s | 3,837 (3,675 to 3,952) | 3,466 (3,276 to 3,553) |
| 8 KiB files written per second, 256 callers | 23,260 (22,309 to 33,928) | 24,783 (18,433 to 28,072) |
| 1 MB files written per second, 32 callers | 1,539 (1,405 to 1,730) | 1,638 (1,255 to 1,873) |

The guess that a saved round trip would pay for the extra syncs was wrong. CRC-32C runs at 25 GB/s on cold memory, so the
client's serial checksum explains 2.6 ms of the 6 ms that a 64 MiB batch lost. Since then large checksums run in parallel
tasks, and concurrent writes to one object sync together. The gain of each of these two changes is not measured.

## What the tests found

- A truncation removed whole pages of checksums, but not the tail of the last page. After an extension, holes failed their
  old checksums. The crash test against a byte array found it on its first run.
- Reading a torn block has to sync the file and log that. Otherwise a replay could put an older journaled write back after the
  scrub had given the block a checksum. This one was found by reading the code.

## A replaced disk

A new disk cannot know what it lacks. Remembering disk identities among running servers fails when the whole cluster
restarts, and needs an acknowledgement to clear. Instead each metadata server samples its inodes when a data server starts,
and the data server records each lost object. The condition then ends by itself, with the last such file. The same check finds old copies.

Refusing every request that names the old disk made `cp` over a healthy file fail. Only a missing version is refused now.
