# `chown -R` and `chmod -R` changed files that had left the tree

**Found by** reading (A21), and confirmed by a model tester (suspected/3).

**Symptom.** After a job had renamed its directory out of the tree, the commands changed up to 3,000 of its 3,000 files, and exited with 0.

**Cause.** A batch checked its directory's path once, up to 32,768 entries were in progress, and `SetAttributes` has no precondition.

**Fix.** `Change::UpdateInode` (format 6) is a change of attributes, or of an extended attribute, with an expected path. It plans the same `RequirePath` step as a removal,
whose last entry names the inode itself, so the stored records are unchanged. `Client::with_expected_path` makes the usual calls send it. They keep their steps for
leases and subscribers, which a separate call would have repeated. A refused entry gives `ESTALE`.

**Limits.** Before `varve upgrade finalize`, at most 1,024 changes are in progress, and a check after each batch reports a move. A path of over 2,048 entries is required only
in its last 2,048, because refusing such trees would break `chmod -R` where it works today.

| Place checked | Result |
|---|---|
| `chmod -R`, `chown -R`, `project set` | Had the mistake |
| `cp -a`: the attributes of an old copy, and the write permission for emptying an old directory | Had the mistake |
| `rm -r`, `find --delete`, `purge`, and the removals and replacements of `cp -a` | Require their path already |
| New names of `cp -a` and `restore` | Can appear in a directory that has just moved. They replace nothing, and the command reports the move |

**Tests.** `update_in_progress_spares_a_file_whose_ancestor_moves`. The reference model and the simulator's workload have the new change.

**Cost.** Each change is a transaction on the shards of its path too, in place of one lookup. A hard-linked file's change waits for those shards.
