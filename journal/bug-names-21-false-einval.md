# names-21: a legal rename gave `EINVAL`

- **Found by** a tester with a recorded history, a model: once in 81,000 calls.
- **Trigger.** Another node moves the target's parent out of the source, the kernel still has it there, and the kernel has a dentry for the target's name.
  The mount corrects a stale parent during the path walk, so the move must come later, as while the call waits for the rename lock.
- **Cause.** The target's lookup gives `ESTALE` for a false ancestor, and the repeated call gets aliases. But after a failed *revalidation*, the kernel
  only drops that dentry and looks the target up again in the same attempt. The mount took that lookup for the repetition and skipped its check, although the source had no alias.
- **Fix.** The check of the source runs for every lookup of a target. In a true repetition the source is a private alias, which passes. That also covers
  the entries that a call leaves in its thread's record if its repetition ends without a request.
- **Wrong guess.** The record showed an exchange that had overtaken an earlier rename, so a precondition on the source looked necessary. It only made the dentry stale, as any move does.
- **Test.** `rename_onto_a_cached_name_uses_the_true_ancestors`. A covered mount cannot move its dentries, which replaces the race. All three of its cases gave `EINVAL` before.

## Two lookups of one name, without kernel stacks

Adjacent lookups of one name are the operands of `rename(x, x)`, or a failed revalidation and its fresh lookup. If the name changes its type or disappears between them,
a mount with stacks repeats the first result for an operand. A mount without them gave `ESTALE`, which was wrong for both callers:

| Call on an ordinary user's mount | Before | After |
|---|---|---|
| `rename(x, x)` while another node exchanges `x` with a file. The kernel ignores the revalidation's error, as above. Found by reading | 54 of 280 gave `ENOTDIR` or `EISDIR`, and 2 `ESTALE` | 241 of 241 succeeded |
| `mkdir` as a lock between nodes. `filename_create` does not repeat a failed lookup. Found by the tester | 26 of 1,389 gave `ESTALE` | 0 of 1,263 |

Such a mount now always repeats the first result, under an alias. No GETATTR separates the two lookups, so they belong to one call, which may take effect at the first.
A first fix kept `ESTALE` for both lookups unless `/proc` showed a rename. It would have left the `mkdir` wrong. Test: `adjacent_lookups_of_one_name_give_one_type`.
