# commands-40: `rm -rf` exited with 0 and left its tree after an ancestor's rename

**Found by** a tester of the fix of commands-23, a model.

**Symptom.** 19,428 of 20,021 inodes remained, without a message. `find --delete` did the same.

**Cause.** That fix makes a removal give `ENOENT` once its path has changed, and the walk took this for a file that was already gone.

**Fix.** After such a reply, and at the end of the walk, the command checks its operand's path. It fails with `ESTALE` if that path was lost and the directory still exists.
`find --delete` can still miss a move that is undone within one round trip.

**Test.** `tree_races::removal_in_progress_spares_a_file_whose_higher_ancestor_moves`, which used to expect exit status 0.
