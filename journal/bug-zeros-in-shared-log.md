# Zeros inside a shared log (suspected/4, files-29, and the core tester's finds 1 and 5)

An append to a write-shared file reserves its range at the shard and then writes it. Other nodes append behind it meanwhile. Model testers found three ways in which the range stayed or seemed unwritten.

| Trigger | Script, and its result on 0.3.0 | Cause |
|---|---|---|
| The appending *process* is killed or times out | `killed_appender_leaves_zeros.py`: 2 of 10 logs | Dropping the call gave the range up, although the mount had the bytes |
| The *node* dies | `dead_appender_leaves_zeros.py`: 4 of 4 logs, and readers waited for the term | Only that node had the bytes |
| An extending `pwrite` is repeated beside appends | `snapshot_has_hole_before_append.py`: 18 of 36 files in snapshots | Each attempt gave up its reservation: for a snapshot's fence, or by reserving again below a size that a later append had raised |

## Fixes

1. An append runs in a task of its own, which outlasts its caller by up to one term. An unlock, `Client::close` and `mount --restart` wait for it.
2. An append of up to 16 KiB sends its bytes and write IDs with its reservation (format 6). The shard keeps them in memory. After 1 s it asks the next client that uses the file, or its reclaim worker, to finish
   the append (`protocol/stalled_appends.rs`). That write has the holder's ID, so it is safe beside a holder that is only slow: the servers apply one of the two. It takes no
   [ticket](bug-delayed-shared-write.md), so it cannot replace a later write. A slow holder that finds its reservation gone looks for its IDs, and succeeds.
3. A repeated write keeps its pending reservation unless a truncation has intervened. A snapshot's fence waits for reservations from before its cut, so the snapshot gets that write.

**Options that failed.** Storing the bytes in the inode: each change rewrites the inode, so 3,000 appenders would log megabytes per append. Leaving the work to the worker alone: it comes once per term.
Ending a snapshot before the unwritten range: it would lack a later append that had returned.

**Still a hole:** a dead node's append of over 16 KiB (files-29); one whose shard restarts or fails over before another client has finished it; one that cannot be written for three terms;
and an append that fails with an error, as after `--timeout`.

**Tests.** `dead_appenders.rs` and `snapshot_has_the_repeated_write_that_precedes_a_returned_append` in the simulator.

**Cost.** One task per shared append. Its bytes, up to 16 KiB, also travel to the shard, but not to its log, with at most 64 MiB of memory per shard. No additional round trip.
