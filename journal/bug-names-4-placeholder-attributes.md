# Placeholder attributes reached users

- **Found by** a tester with a recorded history, a model.
- **Symptom.** During one failover, up to 14 of 32 users got `EACCES` for a readable file. Beside another node's `rmdir`, `stat` gave a
  link count of 1 and the current time.
- **Cause.** A lookup of a directory on an unreachable shard answers with mode 0, so that it does not hold the parent's lock. The kernel
  discards a GETATTR reply that another reply has overtaken, so the waiting permission checks used that mode. And a `stat` whose inode
  had gone returned the attributes of its lookup, which for a directory are partial.
- **Fix.** A revalidation holds no lock, so it waits instead of repeating a placeholder. If a lookup under a lock must repeat permissions
  that turn out wrong, the checks that it has overtaken give `ESTALE`, and the kernel walks again. A file's placeholder goes only to an
  alias, and never to a path walk. The `stat` reads the name again, unless its lookup had exact attributes.
- **Cost.** An `O_PATH` open of a file now needs the file's home, and waits or times out without it.
  `lookup_without_an_exact_size_keeps_mapped_pages` therefore accepts `EAGAIN` from it while that server is paused.
- **Rejected.** A permissive placeholder would pass the checks that only the kernel makes, such as that of `inotify`.
- **Tests.** `users_wait_for_the_permissions_of_an_unreachable_directory` and `stat_beside_a_removal_gives_true_attributes_or_enoent` in
  `crates/varve-cli/tests/mount/name_races.rs`.
- **Still open.** At 1471261, on a loaded machine, the tester's script gave `EACCES` to 10 of 96 users in one of four runs. It passed four of four at cdcc0f5,
  which is too few to tell a regression from a remaining race. The cause is not known, and no test shows it.
