# `cp -p` and `tar -x` exceeded a quota without a bound

**Found** by a model tester and a model reviewer of 0.3.0. Both programs call `fchown` before `close`. 40 MiB were stored under a limit of 10 MiB, without an error.

**Cause.** Each operation computed its own growth. That of `chown` had only the committed size, and the writer's allowance moved to the new owner unchecked.

**Fix.** `Planner::replace_inode` derives the growth from the old and the new inode, so a new kind of change is admitted unless it opts out. Commits, clones for snapshots and `varve project set` do.
A new owner needs the larger of the size and the allowance. The allowance has up to 64 MiB of spare bytes, so after `EDQUOT` the client ends the lease and repeats the change once. Ending the lease first would cost each `cp -p` a commit.

**Also checked.** `quota_admission.rs` has a rule for each `Change` and `DataChange`, and applies most of them in four states of a file. It showed that `ReserveWrite` had no admission either.
A node that had been paused for the open lease term still used its allowance, which the shard had dropped. An allowance now lasts for half a term.
A truncation that gave `EDQUOT` forgot its lease, whose abort then erased the count of holes. A second tester found that.

**Tests.** In the simulator, `quotas::chown_needs_quota_for_buffered_writes_*`, `node_that_was_paused_*` and `refused_truncation_*`. The seeds at `STRICT_QUOTA_SEED_OFFSETS` compare the counters with the limit before each call.

**Cost.** With a byte limit, one more query in 30 s for a file that grows slowly. Nothing for a create, a commit or an admitted `chown`.

## Open (files-45): a dead node's allowance

It stays for the open lease term, and not for the 10 s of a running node. The node may be paused and have buffered that many bytes, whose writes have returned.
Freeing the allowance sooner lets their commit exceed the limit, and refusing the commit loses them. After the term the shard frees it all the same, since a dead node's lease has no other end.
So a node that returns later can exceed the limit, by the bytes that it had buffered. `varve evict` ends both cases. [No rule avoids both](bug-quota-failover.md#files-45-stays-open-three-promises-conflict).
