# An unlock synced only the locked file (contents/10)

**Found by** a model tester, with `unlock_leaves_other_files_unsynced.py`: a node writes `data` under the `flock` of `lock`, unlocks and crashes. The next holder read the old contents.

**Cause.** `send_unlock` flushed only its own inode, although the manual promised the node's writes. A lock file is the usual way to protect other files.

**Fix.** An unlock, a downgrade and a close that releases locks first flush each file in which the caller's user has buffered writes.

**Why only that user's.** With all of the node's writes, one user's gigabyte of buffers, or one write to a dead server, would block every other user's unlocks, which P5 forbids.
Skipping files whose servers are unreachable was rejected too: the next holder would then proceed without those writes. A new lock syncs only its own file, as before, because it protects no earlier write.
Stores to a writable mapping of another file need `msync`.

**Tests.** `lock_files.rs` in the simulator.

[A later fix](bug-open-unlock-and-eviction.md) covers all users.

**Cost.** Nothing while the mount has no buffered byte. Otherwise an unlock scans the mount's open files, and waits for one flush of that user's other files.
A job that writes a log and changes locks at a high rate therefore syncs the log each time. During an outage, its unlocks wait for those files' servers.
