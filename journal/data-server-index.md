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
