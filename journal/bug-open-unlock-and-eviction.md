# Unlocks that waited too long or synced too little, and an evicted client's error

A model tester found them in the code of 38d2bb87.

| Trigger | Result | Cause |
|---|---|---|
| Buffer a write, kill both data servers, and run `flock lock true` as that user | Other nodes waited for the empty `lock` until the servers returned (3 of 3). 0.3.0 takes 0.1 s | The unlock repeats its flush. **Open**, as the cost of L1 |
| Root opens `lock` and calls `setuid`. The process locks, writes another open file and unlocks. Its node is evicted | The next holder read the old contents (15 of 15), as on 0.3.0 | `start_unlock` took the user from the descriptor, not from the caller |
| Simulator seed 5090000031073 | An evicted client's write blamed a data server, with a retryable error | `wait_for_layout` returned the error from before its wait |
| In format 5, evict a node with buffered writes, and call `fsync` on another | Success (78 of 78 files, one run). Format 6 gives `EIO`. **Open** | The eviction ends the lease, and only format 6 can store the loss |

## The unlock

An unlock flushes the buffered writes of all users (`flush_node_writes`), and waits for them through an outage. A refusal such as `ENOSPC` ends the wait for that file, whose next sync reports it.

| Option | Why not |
|---|---|
| Sync the caller's writes instead of the opener's | A RELEASE has no caller, and one lock can protect a helper's writes under another user |
| Skip the files whose servers are down | The next holder would silently miss writes after a crash |
| Release the lock, but let the call wait | That has the same gap, and the caller still depends on unrelated servers |
| Store the list of files with the lock | It would not need their shards. But lock files are removed and created again, and only new clients would obey it |
| Fail all reads of a dead writer's file | F8 promises what it had flushed |
| Mark the lease of a file that cannot be flushed | Built in b480d014 and cf4c367f, and removed: see below |

**Why the mark was removed.** During an outage, or after 2 s for another user's file, the unlock sent `RequireWrites` and continued, in 0.1 s. If the node then died, that file's reads and writes gave `EIO` until an `fsync`.
A model tester showed what that cost (`unrelated_unlock_makes_synced_bytes_unreadable.py`):

- F8 was weaker. Any user's `flock lock true`, in an outage of 2 s, made a dead writer's synced bytes unreadable. 0.3.0 returns them.
- The unlock returned without the sync that L1 promises.
- `O_TRUNC` and `cp` onto the file failed too, a mount of 0.3.0 could not clear the state, and no tool named such a file. Snapshots and backups had the old bytes without an error.
- The file seeds had to accept `EIO` on any file for the rest of a run. They accept none again.

A wait breaks neither promise, and needs no format change.

**Tests.** `lock_files.rs` and `evictions::write_that_waits_for_a_layout_blames_the_eviction` in the simulator.

**Cost.** An unlock waits for all users' flushes on its node. While the servers of any such file are unreachable, so do all that node's unlocks, and other nodes wait for those locks. In 0.3.0 they did not.

**What remains.** After a refused flush the lock is released, so a crash can still hide those writes from the next holder, whose `fsync` then gives `EIO`.
