# Unlocks that waited too long or synced too little, and an evicted client's error

A model tester found them in the code of 38d2bb87.

| Trigger | Result | Cause |
|---|---|---|
| Buffer a write, kill both data servers, and run `flock lock true` as that user | Other nodes waited for the empty `lock` until the servers returned (3 of 3). 0.3.0 takes 0.1 s | The unlock repeated `flush_user_writes` |
| Root opens `lock` and calls `setuid`. The process locks, writes another open file and unlocks. Its node is evicted | The next holder read the old contents (15 of 15), as on 0.3.0 | `start_unlock` took the user from the descriptor, not from the caller |
| Simulator seed 5090000031073 | An evicted client's write blamed a data server, with a retryable error | `wait_for_layout` returned the error from before its wait |
| In format 5, evict a node with buffered writes, and call `fsync` on another | Success (78 of 78 files, one run). Format 6 gives `EIO`. **Open** | The eviction ends the lease, and only format 6 can store the loss |

## The unlock

An unlock now flushes the buffered writes of all users (`lock/node_writes.rs`). If all copies of a stripe are unresponsive or the flush is refused, it sends `RequireWrites` to that file's shard, and continues.
It does the same after 2 s for a file that only others than the opener have written. The exclusive lease already makes the next holder wait for exactly that file. The mark adds what happens if the writes are lost:
reads and writes give `EIO` until an `fsync` has reported it. If the lease is discarded or taken with a lock, it passes to a client that does not exist, because readers of a file without a lease ask nobody.
The holder releases a marked lease after the commit, so a later crash fails no read. `stat`, removals and snapshots pass as they do for any dead writer.

| Option | Why not |
|---|---|
| Sync the caller's writes instead of the opener's | A RELEASE has no caller, and one lock can protect a helper's writes under another user |
| Skip the files whose servers are down | The next holder would silently miss writes after a crash |
| Release the lock, but let the call wait | That has the same gap, and the caller still depends on unrelated servers |
| Store the list of files with the lock | It would not need their shards. But lock files are removed and created again, and only new clients would obey it |
| Fail all reads of a dead writer's file | F8 promises what it had flushed. The mark limits the exception to writes that L1 had promised |

**A bug of the first version.** On real servers, a snapshot stayed pending beside a marked lease of an evicted node. The sealing had fallen back to a `Stat`, whose reply never calls an evicted holder unresponsive.
It now takes the `EIO` itself as that proof: `snapshot_contents::snapshot_passes_a_file_that_lacks_required_writes`.

**Tests.** `lock_files.rs` and `evictions::write_that_waits_for_a_layout_blames_the_eviction` in the simulator. The testers' two scripts now give 0 old files of 30, and 0.1 s.

**Cost.** An unlock also waits for other users' flushes, for up to 2 s. The first in an outage waits up to 2 s for the detection, and later ones 0.1 s and one commit per file.
Such an unlock has not made those writes durable, and their loss needs `sync FILE` before the file can be read again.

**What remains.** No mark reaches an unreachable shard. The unlock waits for that if the opener has written the file, and otherwise gives up after 2 s, so that one user's files hold no other user's lock.
