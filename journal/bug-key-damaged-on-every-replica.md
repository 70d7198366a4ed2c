# triage/7: one bad block on every replica stopped fsck, or the whole shard (partly open)

**Found** by model testers, by reading and in two random runs with damage on all copies.

**How it showed.** `varve fsck` failed for the whole file system, for good. The directory could not be listed or removed. If the log's replay needed the key, no replica could start the shard.

**Cause.** Scans and replay treated any read error as the end. Only a copy could record a lost range.

## Replay

A replica whose replay fails, and that knows of no intact copy, replays once more with a placeholder for each corrupt key. It writes the result as a checkpoint in which those keys, and the
snapshot rows made from them, are lost ranges. No format changes. Each replica decides for its own store, and such a table is never shipped, so a replica that can read the key keeps it.
A read error that is no corruption skips nothing, because it may be transient.

| Option or wrong guess | Result |
|---|---|
| Log the loss, and write a marker to the key | It would overwrite the key on a replica that returns with it intact |
| Write nothing, since the key is unreadable anyway | A restored table would show the value from before the skipped records |
| Skip the actions, instead of using placeholders | The entries of a large directory, which have their own keys, would be lost with its stripe |
| Wait until the log is durable before that checkpoint | It never is: a leader counts only records of its own epoch. The host now appends one without effect |

A repair used to accept any loss once some member had a lost range. One lost key would then have cost the whole range of the bad block, of which point reads still answer most. It now accepts only ranges that a source has lost.

## fsck

If a scan fails and no other replica takes over, fsck repeats it with that shard's gaps as absent keys. A gap hides more than is lost, so each key that a fault misses is read by itself, and the check
is repeated with the readable ones. An object whose inode is unreadable is never deleted.

`--discard-unreadable` first asks every metadata server for the keys. It removes only the names of files, so a key that returns is an orphan.

**Its discard of directories is undone.** 6aaefe5d moved a directory's readable entries to `/lost+found`, and removed it. A model tester showed that a gap also hides the intact entries of later tables:
164 to 308 files lost their names, and in two runs 44 and 4 whose inodes lay in a gap too were gone unlisted. A fix must iterate the intact tables by themselves. That loss was worse than a directory that stays,
so the option now refuses, and the directory's test checks that no readable file is lost and expects its removal to fail.

| Option | Why not |
|---|---|
| Rebuild the stores without the gap | A small table's block spans most keys, and RocksDB cannot enumerate those that point reads still find. They would be discarded |
| A range tombstone in a checkpoint | The same loss, and a scan from below still enters the bad block. Not built |
| Empty the directory in place | Its next 33 entries would have keys in the gap again |

**Still open.** The bad block stays, with the effects in the known issues. A transaction in doubt needs its key when it commits: removing its steps would lose the update on a replica that has the key.
If the replicas' gaps differ, fsck discards nothing, and cannot merge them. shards-9 is unchanged.

**Tests.** `failover`: those in `unreadable_keys.rs`. `varve-sim`: `inode_that_the_log_needs_and_no_replica_can_read_costs_only_its_file`, and the same for a stripe and an entry.

**Cost.** None without damage. With it, fsck waits 5 s for a failover per damaged shard, and scans again for each level of the tree inside a gap.
