# commands-41: `rm -r` failed below an operand near depth 2,048

**Found by** a tester of the fix of commands-23, a model.

**Symptom.** `rm -r` of a directory at depth 2,047 gave `ENAMETOOLONG`, and left its subdirectories.

**Cause.** A removal carries at most 2,048 entries of its path, counted from the root. The walk moved a directory up only 256 levels below its operand.

**Fix.** It also moves one whose path is too long for a removal.

**Limit.** An operand at depth 2,048 or more, which only symbolic links can name, is still refused. So is `find --delete` below that depth, which must not move
anything. A shortened path would not prove that the file is still in the tree.

**Test.** `tree_races::deep_tree_below_a_deep_operand_is_removed`.
