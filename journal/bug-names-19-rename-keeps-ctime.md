# names-19: a rename kept the ctime of the inode that it moved

**Symptom.** `tar --listed-incremental` omitted a file that was renamed over another, and `find --older-than --delete` removed a file that `mv` had just staged.

**Fix.** The step `Action::RaiseChangeTime` runs on the inode's owner shard, for both inodes of an exchange too. A file's ctime rises by at least 1 ns, whatever the
coordinator's clock, so the step takes the exclusive lock. For a directory it changes the owner shard's stripe alone, under the commuting lock: `stat` merges the stripes.
It ignores an absent inode, so that a dangling entry can still be moved. It is a new action, because a changed meaning of `MoveDirectory` would change the replay of old logs.

**Cost in `climate`** (the `state_machine` benchmark, 300,000 changes):

| Per change | Before | After |
|---|---|---|
| Log bytes | 386 | 391 |
| Bytes of frames from shards | 599 | 614 |

`varve bench climate` on 4 servers with one replica, for 5 s on a busy machine:

| Per change | 613eebc | After |
|---|---|---|
| Cross-server changes | 0.612 | 0.612 |
| Prepares | 0.709 | 0.715 |
| Client requests | 1.18 | 1.16 |
| Revocations | 0.055 | 0.039 |

The rate on an idle machine is not measured. No transaction or participant is added. A temporary file's inode is on the shard of its first entry, which coordinates its rename, and a directory that changes its parent already had a step on its owner shard.
The client releases its lease on the moved inode with the request, and the reply grants it again. Without that grant, requests per operation in `varve-sim overload slow-network` rose from 1.5 to 2.1.

**Cost elsewhere.** A second rename of a file, or the rename of a directory within its parent, can have one more participant, and waits while that shard is down. P5 allows that: the operation changes the inode.
The mounts' `check_isolation` required such a rename to succeed. It now requires `EAGAIN`, no effect, and success after the restart.

**Tests.** `preconditions::rename_*`, `purge::rename_changes_the_change_time_that_another_client_has_cached`, the history check `change_times.rs` with the seeded bug `rename_keeps_the_change_time`, and the audit's `SoleName`.
