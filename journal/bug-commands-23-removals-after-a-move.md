# commands-23: thousands of removals followed the move of a higher ancestor

**Found by.** A tester of the earlier fixes of the commands, a model.

**Symptom.** A job archived a run and saw all 500 files of `run-N/output`. `rm -r` of the old parent then removed them
all.

**Cause.** The fix of commands-1 checked the ancestors before it queued a batch, and 32,768 removals could wait behind
their checks.

**Fix.** At most 1,024 removals are in progress, each after a check that starts once it has its permit. A directory's
first removal goes alone, for up to 1 s.

**Still open.** Removals that have passed their check still apply, as does the rest of the directory that rm(1) is in.
Excluding them needs a transaction that locks the entries of the ancestors, on which all removals of the tree would
contend.

**Tests.** `tree_races::few_removals_follow_the_move_of_a_higher_ancestor`.
`removal_in_progress_spares_a_file_whose_higher_ancestor_moves` is expected to fail. The tester's case now lost 1 file of
one run in six, instead of whole runs.
