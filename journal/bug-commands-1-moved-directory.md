# commands-1: tree commands changed a directory that had left the tree

**Found by.** A tester of the commands and the library, a model.

**Symptom.** A job renamed `run-7` into the archive and listed 20 files there. `rm -r` or `find --delete` of its old
parent then removed all 20, and exited with 0.

**Cause.** The walker entered subdirectories by the handles of their parent's listing, and removed by name without a
condition.

**Fix.** Before each batch and each rmdir, a changing walk looks up the names of the directory and its ancestors, 32 at
most. `Change::RemoveEntry` removes a name only if it has the expected inode. `chmod -R` and `chown -R` look each entry up again and report a moved one. `cp -a
--delete` uses the same checks.

**Cost.** Two lookups per level for each directory, and one per file for `chmod -R`. [commands-23](bug-commands-23-removals-after-a-move.md) covers the removals in progress.

**Tests.** `tree_races::changing_commands_spare_a_directory_that_has_left_the_tree`,
`conditional_removal_requires_its_inode_and_its_directory_in_place`.
