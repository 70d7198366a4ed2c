# An exchange gave `ENOENT` although both names always existed

- **Found by** a tester with a recorded history, a model.
- **Symptom.** Two mounts exchanged a directory and a symbolic link, and 7% of the calls failed. A plain rename failed so too, rarely.
- **Cause.** If a rename's operands differ in type and its source has changed, the mount reports the target absent, so that the kernel
  sends RENAME instead of giving `EISDIR`. An exchange returns that `ENOENT`. The mount also took the second lookup of a source, after
  its failed revalidation, for that of a target.
- **Fix.** The mount reads the flags from `/proc/TID/syscall`, and answers truly for an exchange, which accepts any types. An unknown
  call gets `ESTALE`. A second lookup of one name counts as a target only if it is a revalidation.
- **Test.** `exchange_of_a_directory_and_a_link_never_fails` in `crates/varve-cli/tests/mount/name_races.rs`.
