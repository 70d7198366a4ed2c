# A link with a filter gave a false `ENOENT`

**Found by** simulator seed 1250000000055, after quotas had changed the sizes of checkpoints and so the timing.

**Cause.** A `LinkSource::Entry` whose file belongs to another shard only returns that file. With a filter or a path, this is still a transaction, but no step named the source entry, so it was not locked.
A rename replaced the entry and removed its inode, whose owner shard then refused the filter with `ENOENT`, although the name had existed all along.

**Fix.** Such a plan includes the check of its source entry. Without preconditions it has no step, as before.

**Test.** `link_locks_its_source_entry_while_another_shard_checks_the_filter` (`varve-namespace`).
