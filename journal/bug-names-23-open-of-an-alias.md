# names-23: `open` gave `ESTALE` on an ordinary user's mount

- **Found by** a tester, a model: 2 to 8 of 4,495 to 15,215 opens of a name that another node exchanges between a file and a directory. Root's mounts had none.
- **Cause.** A revalidation finds the file and fails, and the fresh lookup finds the directory again. Without a stack, the mount cannot tell these lookups from the operands of
  `rename(x, x)`, so it repeats the first result under an alias ([names-21](bug-names-21-false-einval.md)). An OPEN of a file's alias gives `ESTALE`, because the alias would have a page cache of its own.
  The kernel repeats an `open` once, so the error reaches the caller if both attempts meet that race. The first leaves the alias's dentry, whose revalidation always fails.
- **Wrong guess.** The repetition of the first result looked like a regression. Before it, the second lookup itself gave `ESTALE`, with the same effect.
- **Fix.** If `/proc/TID/syscall` shows an open, an `execve` or a `truncate`, the second lookup gives its own result, as on root's mounts. The mount reads that file only after a change of type or a removal between two adjacent lookups.
- **Rejected.** "Any call but a rename": an unknown number may be a rename, as in a 32-bit program on ARM. The file's own number instead of an alias: the reply would put
  old attributes into an inode that is in use. A flag in the thread's record after the refused OPEN: it outlives a repetition that ends without a request, and would then apply to a rename.
- **Result.** 0 of 8,287 opens in two runs, against 2 of 1,951 before, on an overloaded machine. Those counts alone prove little; `open_gets_no_alias_from_adjacent_lookups_of_one_name` forces the order.
- **Open** for an untraceable caller, whose system call the mount cannot read, and for `io_uring`: `untraceable_open_gets_no_alias_from_adjacent_lookups_of_one_name`.
