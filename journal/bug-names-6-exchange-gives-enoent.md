# An exchange gave `ENOENT` although both names always existed

- **Found by** a tester with a recorded history, a model.
- **Symptom.** Two mounts exchanged a directory and a symbolic link, and 7% of the calls failed. A plain rename failed so too, rarely.
- **Cause.** If a rename's operands differ in type and its source has changed, the mount reports the target absent, so that the kernel
  sends RENAME instead of giving `EISDIR`. An exchange returns that `ENOENT`. The mount also took the second lookup of a source, after
  its failed revalidation, for that of a target.
- **Fix.** The mount reads the flags from `/proc/TID/syscall`, and answers truly for an exchange, which accepts any types. An unknown
  call gets `ESTALE`. If one call's second lookup of an operand finds another type, it gets an alias of the first result.
- **Failed attempt.** Only a second revalidation counted as the lookup of a target. `rename(x, x)` then gave `EISDIR` or `ENOTDIR` whenever
  another thread had dropped the dentry, as a second tester and the audit showed.
- **Tests.** `exchange_of_a_directory_and_a_link_never_fails` and `rename_of_a_name_onto_itself_succeeds_while_its_type_changes` in
  `crates/varve-cli/tests/mount/name_races.rs`.
