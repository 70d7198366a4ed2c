# commands-23: thousands of removals followed the move of a higher ancestor

**Found by.** A tester of the earlier fixes of the commands, a model.

**Symptom.** A job archived a run and saw all 500 files of `run-N/output`. `rm -r` of the old parent then removed them
all.

**Cause.** The fix of commands-1 checked the ancestors before it queued a batch, and 32,768 removals could wait behind
their checks.

**First attempt.** At most 1,024 removals were in progress, each after a fresh check. Those that had passed their check still
applied.

**Fix.** `Change::RemoveEntry` carries the entries from the root to its directory. `Action::RequirePath` checks them in the
removal's transaction, under locks that removals share and lookups ignore. A waiting rename keeps new removals out, as it does for a
busy stripe. Leases on the ancestors were rejected, because a removal that a slow participant delays outlives any lease.

At first the path began at the operand's own entry. A tester then emptied an archived run with `find . --delete` and `rm -r RUN/output`.

`cp -a` had the same mistake: it replaced files in a directory that had left its target. `Change::ReplaceWithLink` now carries the path too.
The test is `import_replaces_no_file_in_a_directory_that_has_left_its_target`.

**Cost.** Most removals are now transactions of several shards, and the shard of the operand's entry takes part in all of them.
A path's size would make a deep tree quadratic, so `rm -r` moves each 256th level to the top with `Change::RenameEntry`, under the
same condition. `find --delete` must not move anything, and refuses below depth 2,048.

**Tests.** `tree_races::removal_in_progress_spares_a_file_whose_higher_ancestor_moves`,
`no_removal_follows_the_move_of_a_higher_ancestor` and `tree_beyond_the_longest_expected_path_is_removed`. The model and the
generator of the simulator have all four conditional changes.
