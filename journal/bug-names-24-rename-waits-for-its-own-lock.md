# names-24: renames took seconds on an ordinary user's mount

- **Found by** the independent check, a model. Four threads rename files in four directories, which another node moves ten times per second in all. Renames took up to 10 s, without a fault.
- **Cause.** Without a stack, the mount cannot tell the GETATTR of a path walk from that of `may_delete` or `may_create`, which a rename sends under the kernel's rename lock.
  It waited up to 1 s for the move of each stale dentry, and that move needs the same lock. So each such request took the whole timeout, the other renames queued behind it,
  and their directories became stale meanwhile.
- **Fix.** If `/proc` shows a rename without `..`, a request that may hold a lock starts the moves and does not wait. The timeout had the same result for such a call, only later.
  The lookups of the operands check the ancestors in either case.
- **Result.** On an overloaded machine, 15 s each: 1,449 renames with at most 0.26 s, then the earlier build's 247 with 2.57 s, then 491 with 0.50 s.
- **Cost.** The walk of a rename's second path no longer waits for a move, so more renames with a false cached ancestor are repeated with aliases.
  590 calls in ten such cases (absent, removed, file and directory targets, exchanges, cycles, `..`) all had the expected result.
- **Test.** `rename_in_a_moved_directory_does_not_wait_for_its_own_lock`. It asserts that the shortest of five renames is below the timeout, because the wait has no other visible effect.
- **Open** for an untraceable caller, for `io_uring`, and for a path with `..`. There the request may be a walk that needs the true parent.
