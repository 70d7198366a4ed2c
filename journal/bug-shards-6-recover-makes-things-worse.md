# shards-6: `recover` fenced a shard that it skipped, and trusted old or damaged copies

**Found by** a tester of the operator's commands, a model, and by the chaos run.

**How it showed.** A shard without a running copy was refused for good when its three intact copies returned. A shard with an old copy and
two new disks never served, while each `recover` exited with 0. A copy with an unread bad block was restarted with "Nothing is lost".

**Cause.** A rollback fences all shards that are down, also those that the command left alone. A shard with several members that proved to
be old was retried forever, so it seemed to have a leader and a complete copy. Nothing read the chosen store.

**Fix.** No lossy recovery starts while a shard has no plan. A server whose shard proves to be old reports that, and does not lead it until
a recovery, which then counts the copy as incomplete. The command first has all copies read in full, and refuses a damaged one without
`--accept-damage`. The chaos run no longer removes unread damage before `recover`; it accepts only that refusal.

**Test.** `shard_without_a_running_copy_is_not_fenced`, `old_copy_with_followers_on_new_disks_is_recovered` and
`copy_with_an_unread_bad_block_is_not_recovered_without_consent` (`failover`).
