# commands-42: `find --delete` removed files that no longer matched

**Found by** a developer, a model, by reading.

**Symptom.** `find --older-than 1d --delete` was stopped, and a job modified the remaining 4,976 files. The command then removed them all.

**Cause.** Up to 32,768 files passed the filters, and then waited for one of 1,024 permits.

**Fix.** A file gets its permit before its attributes are read. As with find(1), the read and the removal are still two steps.

**Related.** `--name '?'` did not match `é`, because the command never set its locale. `cp -a` took a timeout in its check for a copy into itself for "not inside";
that has no test.

**Tests.** `tree_races::find_applies_its_filters_only_to_the_files_that_it_removes_next`, `trees::name_pattern_matches_the_characters_of_the_locale`.

## The remaining window

**Symptom.** A file that was rewritten and synced between the read of its inode and its removal was still removed. A failover makes that window seconds long.

**Fix.** `Preconditions::filter` carries the command's own filters, and `Action::RequireAttributes` checks them on the inode's shard, under an exclusive lock.
That shard already took part, for `DropLink`. While a live client has the exclusive lease, a bound that a buffered write can break gives `EBUSY`.
An expired holder does not block the purge, or the files of crashed jobs would stay for ever.

**Rejected.** An expected ctime: a write from a slow clock does not raise it, and with `--min-size` the removals of one inode's links would refuse each other.

**Cost.** One step in a filtered removal. With `--older-than`, the removal of one hard link now always spares the others until the next purge; that was a race before.

**Other commands.** `rm -r`, `cp -a` and `mv` decide by name and inode, which their changes already require. `chmod u+x` reads and then sets a mode, as chmod(1) does.

**Tests.** `purge::*`, `preconditions::removal_*`, and the simulator's filters with the seeded bug `attribute_filter_ignored`.
