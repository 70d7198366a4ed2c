# A mount that could not inspect its callers gave wrong answers

- **Found by** models that read the manual and the code. No test had mounted as an ordinary user.

| Symptom | Cause | Fix |
|---|---|---|
| Two equal renames could both succeed, and groups were ignored | Callers outside the mount's PID namespace all have the thread ID 0 | They get `EACCES` |
| A caller could get another process's groups and capabilities | `/proc` belonged to another PID namespace than the IDs in requests | The mount does not start |
| A user's mount opened a FIFO of mode 0, had a stale `..`, and refused legal renames | It lacked `default_permissions` | Every mount has it |
| Open file descriptions got `EDEADLK` | An untraceable caller's lock counted as a process lock | Its waits are not searched for deadlocks, so a true one waits until a signal |
| Before FUSE 7.46, a failed lookup detached a bind mount on a file | An unreadable stack counted as "no revalidation" | It counts as one. This has no test |

- **Cost, and open.** Without kernel stacks, a permission check and a `stat` are the same request, so both read all stripes and wait for an unreachable one.
  `/proc/TID/syscall` does not separate them, because one `stat` sends both. `path_walk_of_a_user_mount_needs_no_dead_stripe` shows it.
- **Inherited ranges.** An untraceable caller's open file description can get the address of one whose RELEASE is still in flight, and then kept its ranges. Finishing pending
  RELEASEs first cannot be exact: another thread may have read one, or the kernel may not have sent it. So the client records through which `File` each range was last locked, and a close
  ends those. A process's own ranges have ended at its FLUSH by then. `late_close_ends_exactly_the_ranges_that_were_last_locked_through_its_file` shows it in the library; no test has it on a mount.
- **Tests.** `crates/varve-cli/tests/mount/unprivileged_mounts.rs`, which mounts through `fusermount3`.
