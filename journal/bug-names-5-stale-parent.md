# `..` was the old parent of a moved directory

- **Found by** four testers (models): of histories, the mount, real programs, and the clients.
- **Symptom.** After another node's rename, `../result` was created in the old parent, and legal renames gave `EINVAL` or `ENOENT`.
  With root squash, that lasted for good below a private directory.
- **Cause.** A walk continued after 1 s or any failure of the dentry's move, and a failure blocked new attempts for 5 s. The move
  failed if an ancestor moved meanwhile, if other renames held the kernel's lock (`__d_unalias` only tries it), or if root was squashed.
  Only the directory's own entry was checked, and not after a lookup, which an earlier `O_PATH` open may have sent.
- **Fix.** A walk continues only if a lease or a server confirms the parent, or if its path has no `..`. Otherwise it waits, or gives
  `ESTALE` if the mount cannot reach its own mount point. A blocked move pauses other walks, so that the locks become free. The mount
  reads a private directory as its owner. A rename whose operand is an ancestor only in the kernel is repeated with aliases, so that the servers decide.
- **Found afterwards** by the audit: if a move failed and the kernel forgot its destination, the directory was no longer checked.
- **Regressions**, found by a second tester: only the mount's own walk could confirm a move, so `..` gave `ESTALE` below a bind mount or a
  group's directory, or waited for an ancestor's server. Now the caller's next request confirms it too, the mount tries the directory's group,
  and it walks a copy of the mount if another mount is in the way.
- **Cost.** A relative path checks one lease for each ancestor. A blocked move pauses the node's path walks for up to 0.5 s in every 2 s.
- **Without kernel stacks**, the mount cannot recognize the request before `..`, so it takes every GETATTR of a directory for one. That caller may hold
  the lock that the move needs, so its wait ends with `ESTALE`, after which the kernel repeats the call. An ordinary user's mount sent no such request at
  all, and now has `default_permissions` too. A first version ended the wait only when the move reported a busy lock, and deadlocked in the audit: the move can
  also sleep on a directory's lock.
- **Tests.** The `parent_*` tests and `renames_use_the_true_ancestors_of_a_descriptor` in `crates/varve-cli/tests/mount/moved_directories.rs`,
  and the two for `..` and renames in `unprivileged_mounts.rs`.
