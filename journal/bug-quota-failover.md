# Usage exceeded a quota in a failover (A25), and a dead node's allowance (files-45)

**Found by** reading. Q1 of 0.3.0 excepts the failover.

| Cause | Fix | Test in the simulator's `quotas.rs` |
|---|---|---|
| A round omitted a shard that was failing over, and granted from its last known level. That shard had since used its budget | Each round waits for the failover, for at most 2 s. That also removes the rounds that could admit but not refuse | `shard_that_is_failing_over_keeps_the_budget_that_it_has_used` |
| Allowances were only in the leader's memory. The successor gave that quota to others, and the writers' commits are never refused | `LogRecord::QuotaReservations` (format 6) logs each grant and expiry, and checkpoints have them all. Replay derives a create's 64 KiB from its logged reply | `allowance_of_buffered_writes_counts_after_a_failover_or_restart`, `expired_allowance_does_not_return_at_a_restart` |

The first two tests fail without the fix. The third guards against a follower that keeps what its leader has dropped.
The seeds at `QUOTA_RESTART_SEED_OFFSETS` compare the counters with the limit beside restarts, evictions, punches, ACLs and snapshots. The first 100 also pass without the fix, so only the scripted tests guard it.

| Rejected option | Why |
|---|---|
| Send each claim to the peers, and count it while the shard is away | It needs a new message, only to save a wait of at most 2 s in the rare round that meets a failover |
| Reply before the record is durable | The last grants before a crash would be lost |
| Log 64 MiB ahead of the grant | The successor could not tell the admitted part from the rest |
| Writers claim their allowances again | A paused writer cannot, so the successor would wait for the open lease term |

**Also checked.** All three places that reserve: the query, a create, and a change with `Growth::reservation` (appends).

**Cost**, only once a byte limit exists, and not timed. A query for an allowance waits for a log write. So an allowance now grows eightfold instead of twofold: a file of 1 MiB that is written in 128 KiB
needs one query instead of three. The bounds of 64 MiB and half the budget stay. An extending shared `pwrite` has three durable steps instead of two. Creates log and wait for nothing more.
After a failover, a dead node's allowance lasts for one more open lease term.

## A write that starved for its allowance

With the fix, 3 of 7,200 new file seeds made no progress (4060000002935, 5065000002985, 5065000003137). Each write to a contended inline file took the exclusive lease and asked for its allowance, and the recall ended that lease first.
The slower reply made that more likely.
From its second lease on, such a write now delays the recall for up to 500 ms, as an append on a full disk already did. `seeds_in_which_a_write_starved_for_its_allowance_pass` runs those seeds, which fail without that.
No scripted test shows it: 400 runs of three contending clients with random latencies all ended without the fix.

Seed 5060000002959 stalled in the same way at 5b56a05f and before it, without any allowance: three nodes punched one file, and a recall ended each page lease before its pages were held.
The same delay in `acquire_page_lease` should fix it. Later commits changed that seed, and 4,000 punch seeds found no other, so that untested change is not landed.

Seed 3065000002998 fails the checker's bound of two loss reports for each expiry, with three. It is not examined.

## files-45 stays open: three promises conflict

A node has an allowance of A bytes, has returned from writes that it buffers, and stops answering. The shard cannot tell whether it is dead or paused, nor how much of A it has used.

| The shard | Broken |
|---|---|
| Keeps A | Q4, if the node is dead: `EDQUOT` is early for more than 10 s |
| Gives A to others, and accepts the commit | Q1, if the node returns |
| Gives A to others, and refuses the commit | Q3 and F6, if the node returns: `fsync` needs quota, and returned writes are lost without a conflict on their file |

Today it keeps A for the open lease term, and then takes the second row. A shorter term for allowances would only move the excess into pauses that are otherwise harmless.
Without buffering under a byte limit there is no conflict, but each extending write would then be a commit.
Calls that only a silent node's allowance refuses could wait instead, which turns the early `EDQUOT` into a delay of up to 70 s. That is not built: `dead_writer_withholds_quota.py` would still fail, and a quota wait that times out makes clients take a healthy shard for unavailable.
