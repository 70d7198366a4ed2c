# Moved directories on an ordinary user's mount

**Found by** a model tester of 0.3.0 (finds 10, 2 and 1 of the clients' tester). See [mount-moved-directories.md](mount-moved-directories.md) for the mechanism.

## `getcwd` kept the old path

After a move below a directory that the user cannot search, a job's absolute paths led into the next job's directory. The mount moves a dentry by walking the new path, which the kernel refused.

**Fix.** After `EACCES`, the mount repeats that step, and its reply to that one GETATTR shows its user as the owner. It then requests the true attributes again. A concurrent `access` or `chdir` of the same user can
pass in that instant; the servers still check every lookup and listing. Wider mode bits, or a forged ACL, would have admitted other users under `--allow-other`. Detaching the dentry would have stopped the job.

**Test.** `working_directory_follows_a_move_below_directories_that_the_user_cannot_search`.

## A second node number

Without kernel stacks, a lookup of the new name got an alias. That split `flock` and inotify, and took the name from a job's working directory, whose `getcwd` then failed.

**Fix.** Only a rename holds the lock that the kernel needs for the move, so the lookup returns the same number if `/proc/TID/syscall` shows any other call.

**Still open (names-25).** If the first lookup is a rename's, or an untraceable caller's, it gets the alias. Treating those as walks would spend the kernel's only retry after `ESTALE`, which the checks of a
rename's ancestors need. That was judged by reading, and not tried.

**Tests.** `moved_directory_keeps_its_lock_on_a_user_mount`, `working_directory_survives_a_lookup_of_its_new_path_on_a_user_mount`. **Cost.** One read of `/proc` for the first lookup of a moved directory.

## `mkdir` gave `ESTALE`

**Found by** a model tester of the fix above (find 1 of the commands' tester): 60 of 60 calls on the new path, beside unrelated renames.

**Cause.** The kernel's move fails with `ESTALE` while another call holds the rename lock. A walk, `rmdir` and `unlink` repeat their lookup, but `filename_create` does not repeat that of its last component.

**Fix.** For `mkdir`, `mknod`, `symlink`, `link` and `bind`, in their native and i386 forms, the mount reads the path from the caller's memory. Its last component is an operand, and gets a temporary alias, as on root's mount.
The system call's number alone is insufficient: `mkdir MOVED/output` walks through the directory, which must keep its number. In `mkdir run/run`, both components count as operands.

**Test.** `creation_at_the_path_of_a_moved_directory_gives_eexist_during_a_rename`, which covers neither `bind` nor i386. **Cost.** One thread and one read of the caller's memory, if such a call makes the first lookup of a moved directory.
