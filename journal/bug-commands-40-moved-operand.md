# commands-40: `rm -rf` exited with 0 and left its tree after an ancestor's rename

**Found by** a tester of the fix of commands-23, a model.

**Symptom.** 19,428 of 20,021 inodes remained, without a message. `find --delete` did the same.

**Cause.** That fix makes a removal give `ENOENT` once its path has changed, and the walk took this for a file that was already gone.

**First attempt.** After such a reply, and at the end of the walk, the command checked its operand's path. That missed a move that was undone within
one round trip, and any move of a directory below the operand that ended inside the tree. `cp -a --delete` missed the former too.

**Fix.** After such a reply, the command looks the name up in the directory's handle. If the file is still there, the path has refused the removal. The walk records
that, and each moved directory that it skips. At its end it fails with `ESTALE`, unless the operand is in place and empty. An import reports each such name.

**Cost.** `find --delete` also exits with 1 if the skipped directory has left the tree, and other entries remain. The socket cannot tell where a directory is now.

**Test.** `tree_races::removal_in_progress_spares_a_file_whose_higher_ancestor_moves`, which used to expect exit status 0, and
`removals_that_a_temporary_move_refuses_are_reported`.
