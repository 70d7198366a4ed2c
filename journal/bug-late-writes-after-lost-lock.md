# Late writes took effect under a lock's next holder (L4)

A [later fix](bug-changes-after-the-end-of-a-lock.md) has replaced this one.

**Found by** a model tester. A node locks `lock`, writes to data files, and is paused for the term. Another takes the lock and reads the data files. The first returns, its writes are committed, and its `fsync` succeeds.

| Script | Trigger | Cause |
|---|---|---|
| `late_writes_applied_after_lost_pid_lock.py`: 8 of 12 files, new in b480d014 | The lock file has a buffered PID, and the next holder opens the data files for writing | `State::lose_lease` made the lock file stale without the record that `OpenFile::mark_stale` kept, and the resumption ignored its `ESTALE` |
| `late_writes_applied_beside_reading_lock_holder.py`: 12 of 12, also in 0.3.0 | The next holder only reads | A read leaves the expired lease, and only the resumption looked at the locks |

**Fix** (`lock/loss.rs`). `State::mark_stale`, through which every file becomes stale, counts a lost lock for the whole client. A lease notes that count at its oldest buffered write.
A resumption needs a valid open lease on each locked file, and an unchanged count. After a lapse of its file's open lease, the flush revalidates each locked file too, and discards the writes if the count has risen.

| Place checked | Result |
|---|---|
| A partition instead of a pause | The flush starts after 1 s, before any lapse, and its requests wait for a connection. It is now cancelled at the lapse if the client has locks, and starts again with the check |
| A lock file that is closed, unlocked or opened again before the flush | The count outlasts it. An unlock revalidates before it forgets the lock |
| `mount --restart` | It saves no buffered write, so only `has_locks` is restored |
| Only the lock file's open lease has lapsed | No check. The next holder's first read waits for the flush, so it sees no change under its lock |

| Option | Why not |
|---|---|
| Verify the locks before every flush | One lock on an unreachable shard would stop all writes to healthy servers (P5) |
| Refuse all writes while any stale file has a lock | One forgotten descriptor would fail every job on the node |
| Let a read end the expired lease | Every reader would cost a paused node its writes before format 6, and reads would need a log write |

**Tests.** In the simulator's `lost_writes.rs`: `lease_is_not_resumed_if_the_lost_lock_file_had_buffered_writes`, `late_write_is_refused_if_the_next_lock_holder_only_reads`,
`flush_that_began_in_a_partition_ends_with_the_loss_of_a_lock`, and for the other direction `writer_that_has_kept_its_lock_commits_after_a_lapse`.

**Cost.** A node that has lost any lock loses all writes that were buffered during the lapse, as the manual always said. After a lapse, a flush waits for the shards of all locked files. Each flush has one more timer.

**What remains** (from reading). The check is the client's, so it cannot recall a request that is already in the network. Writes that the program makes after the node's return, and stores to a mapping, are not refused either.
