# Changes took effect after the end of their lock (L1, L4, F9)

**Found by** a model tester, after the [second narrow fix](bug-late-writes-after-lost-lock.md), which this one replaces.

| Script | How it showed | Cause |
|---|---|---|
| `lost_lock_matrix.py`: 38 of 48 cases | A write, append, truncation or punch blocks in an outage, and is applied over the next holder's synced bytes | Only the flush of a buffer looked at the locks |
| `lock_is_taken_from_running_writer.py` | A node loses only its link to the lock's shard, and keeps writing under the next holder | The check waited for a lapse of the *data* file's lease |
| `killed_rename_follows_unlock.py`: 2 of 6 | A killed holder's delayed `rename` or `unlink` destroys the next holder's file | The unlock waited only for buffered bytes |
| `write_to_locked_file_discards_other_files.py`: 8 of 8 files, new in e988bf27 | A paused node loses all buffered writes, although no lock was taken | Each stale file with a lock counted as a lost lock |

## The rule

A client sends a change only while all its locks are certain to be valid, and unlocks only after each change that it has sent has ended.
The earlier fixes asked which *routes* need a check. A change can leave a client in only two ways, so the check is there.

| Part | Where |
|---|---|
| The expiry of the locks on each shard, apart from the open leases. A stale file keeps its lock, and renews it | `lock/loss.rs` |
| After that expiry no request that changes a name, an attribute or contents is sent or repeated | `Dispatcher::transmit_call`, with `dispatcher/lock_fence.rs` |
| Nor is a write to a data server: its future is not polled | `OpenFile::run_under_locks` |
| Only the shard's answer counts as a loss. The running changes then fail with an unknown outcome, and each file that is open for writing becomes stale. That covers later writes, mappings, and the requests that a paused mount finds queued | `OpenFile::handle_lock_loss` |
| A `rename` is several kernel requests, so its last can start after the loss is known. The mount therefore refuses the changes of the process that took a lost exclusive lock, and of its descendants, until the release or a new open. The library compares a count of losses across its lookups | `check_lost_locks`, `change_path` |
| A client's close discards its unsent bytes (`SO_LINGER` 0). The kernel would retransmit them after a partition. The simulator still delivers them | `start_monitored_connection` |
| The term stops while a shard does not serve. So the client extends its locks for as long as all shards that answer it report theirs as unreachable (P5) | `extend_locks_during_outage` |
| An unlock acknowledges each abandoned request ID, which makes its coordinator refuse it, and then waits for the answer to a duplicate. For an abandoned write or truncation it waits for the flush, and raises a barrier | `lock/abandonment.rs` |

No format changes, so it works before `varve upgrade finalize`, and beside a next holder of 0.3.0.

| Option | Why not |
|---|---|
| The next holder probes the other shards for the old one | Format 5 has no query that names an expired holder. A pause of 1 s during the probe would lose the lock unnoticed, and an unlock that cannot reach its shard would keep the waiters without a bound |
| Stop all changes at the expiry, without the extension | One dead unreplicated server would stop each node that has a lock there (P5) |
| Let an abandoned change run to its end | It would be repeated after a timeout, behind the same program's later changes |
| `ESTALE` for each failed running change | The kernel repeats a call on a path after it. Only the calls on a descriptor give it |
| No loss if the locked file was reclaimed, as the tester proposed | The next holder of a lock file often removes it, and the reclaim hides whether the lock was taken before. Only shared locks are excepted |

| Place checked | Result |
|---|---|
| Buffered, written-through and shared writes, appends, punches, `write_back_pages` | All reach data servers through `write_stripes` or `write_units` |
| Inline commits, stored appends, truncations, `ResumeLease` | `is_content_change`. A stale file sends none |
| A truncation by path | It has no writer that could become stale, so all of it runs under the check |
| The library beside a mount | Its requests pass the mount's engine. It cannot take locks itself |
| `mount --restart` | The successor registers the locks of the files that are not stale |
| Finishing another client's stored append, repairs | Not held back: they complete a change that has its order already |

**Tests.** `lost_writes/lock_fence.rs` in the simulator. Six of its seven tests failed before. The seventh, `outage_of_the_shard_of_a_lock_stops_no_write_to_another`, guards P5.
On real mounts: `process_that_has_lost_its_lock_changes_nothing_until_it_releases_it`.

**Cost.**
- After a lost lock, each file that the node has open for writing gives `ESTALE` until it is opened again, also an idle one of another job.
- A node that is cut off from only its lock's server for the whole term makes no change until it reaches that server.
- An unlock waits for the shards of the changes that any process of the node has abandoned meanwhile.
- A client without locks pays one comparison for each request, and one uncontended mutex for each poll of a write to data servers.

**What remains** (from reading) is in docs/known-issues.md. The check is the client's, so it cannot recall a request that a paused server or a frozen machine still holds.
A partition between the servers looks like an outage of the lock's shard, although clients on its side can take the lock.

## Later finds of a model tester

**A killed job's child (partly fixed).** `killed_job_rename_follows_unlock.py`: the child's delayed `rename` replaced the next holder's file in 9 of 10 cases.
The holder's exit started the unlock before the mount had abandoned the child's call, so the list of abandoned changes was empty.
The unlock of a close now waits until the changes that were in flight at its start are answered or abandoned, for at most 250 ms (`wait_for_running_changes`).
Without that bound it would wait for other jobs' calls to a dead server (P5). An explicit unlock does not wait, because its caller is alive and can wait for its children.

- Tests: `change_that_is_abandoned_just_after_a_close_does_not_follow_its_unlock`, and for P5 `close_releases_its_lock_while_a_running_change_waits_for_a_dead_server`.
- Cost: a close that releases a lock waits for the node's changes in flight, usually one poll of 1 ms, and for 250 ms while one of them waits for a dead server.
- Open, from reading: a child that is killed over 250 ms later, a change that is first sent after the close, and a child's running write or truncation of an open file.

**A partition with three replicas (open).** `partition_extends_lost_lock.py`: with 3 of 7 servers on its side, the old holder made over 50 creates and appends under the next holder, in 3 of 3 runs.
A shard whose replicas are all on that side keeps serving, and reports the lock's shard as unreachable, so `extend_locks_during_outage` extends the lock without a bound.
No fix was attempted. Requiring answers from a majority of the servers would only narrow it, because the lock's shard can likewise serve on the minority's side. A bound on the extension would break P5.

**A pause during an outage (open, new in 8f90b1d4).** `short_pause_stops_changes_on_healthy_shards.py`: the lock's unreplicated server is dead, and the mount is paused for half the term.
Afterwards a create on a healthy server gives `EAGAIN`, or `fsync` waits for the dead server (P5). From reading, `extend_locks_during_outage` extends by only half a term, and never after an expiry. No fix was attempted.
