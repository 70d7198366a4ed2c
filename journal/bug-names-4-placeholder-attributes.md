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

## The third fix

`ESTALE` went only to requests that the mount had read before the recovery, but the kernel discards a reply by the time at which it *queued* the request, which
the mount cannot see. On 613eebc, the first round of a script with 400 threads gave 53 `EACCES`. With the fix, 4,800 opens in 12 rounds succeeded.

The same mistake needs no outage. One reply with the old mode can be applied after another node's `chmod` has returned and the next check has queued its GETATTR.
It also gives false grants. So the fix is about all replies: once a directory's replies differ in their permissions, each GETATTR waits until the mount's own thread has
looked that directory up twice, from recorded attributes and without a server (`relocation/cached_walk.rs`). Of overlapping reads, an older one never replaces a newer one.

| Option (by reasoning, unless it is built) | Result |
|---|---|
| No placeholder: the lookup waits | It holds the parent's lock, so one shard's outage stops calls on healthy ones |
| A private alias for each placeholder | It would detach a cached directory, with its mounts and working directories |
| `INVAL_INODE` and `ESTALE` alone | `fchdir` cannot be repeated. Built as the fallback for a mount that cannot reach the directory |
| A lookup in the mount's private directory, as for files | It moves a directory's dentry |
| **The mount's own walk** | Built. Mode 0 is still sent, but no check uses it |

- **Cost**, not timed: a thread and four requests per path component, once per change of a cached directory's permissions. An unlocked revalidation of an unreachable
  directory now always waits, because `chmod` checks the owner in its reply.
- **Not covered**, by reading: without an outage, a mount that cannot reach the directory keeps the race with one old reply. The kernel also always applies a SETATTR reply, however late.
- **Tests.** `crates/varve-cli/tests/mount/changed_permissions.rs`. All four fail with the refresh switched off. A first version of the `chmod` test, with `nice`, passed
  without it; it needs `SCHED_IDLE` callers on the CPU of a spinning checker.

## A detached or covered mount

The mount's own walk started at its mount point. Keeping a second mount open would stop `umount` from ending the file system, and the caller's `/proc/TID/cwd` need not lead
to the directory. But mounting the loop device again returns the existing superblock, so a `fuseblk` mount now makes a temporary mount of itself for that walk.
Test: `check_on_a_covered_mount_uses_the_new_mode`.

A user's mount may not do that, and a read-only mount has no device. `ESTALE` after each change would refuse the race there, but `fchdir`, `fstat` and a walk through two changed
directories would then fail without any race. The servers check each call on those mounts again, so only `access`, watches, FIFOs and a false `EACCES` remain.
