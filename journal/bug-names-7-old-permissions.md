# An old mode or owner applied for seconds, and a flush cleared a later setgid bit

- **Found by** testers (models) of the mount, of real programs and, for the late clearing, of the clients.
- **Symptom.** While a node wrote a file, its users got `EACCES` 5 s after another node's `chmod 644`. A new owner got `EPERM` from
  `fchmod`. A buffered write cleared a setgid bit that was set afterwards, and a later write left setuid in place until its commit.
- **Cause.** `fuse_write_update_attr` raises the inode's `attr_version`, so the kernel discards every reply that a write overtakes.
  `setattr_prepare` checks the cached owner without a request. The home clears the bits at a lease's grant and commits, not at each write.
- **Fix.** If an open file's permissions have changed, the mount delays its writes and gives the kernel the new ones with its own `statx`:
  before a reply, and every 0.5 s. A change that sets either bit ends the exclusive lease before and after it. The first unprivileged
  write under a lease that may have left such a bit is written through.
- **Cost.** Such a `chmod` waits for the writer's flush, and for a silent writer's hold term. Each open file costs one more `statx`.
- **Open.** `fchmod`, `fchown` and `futimens` use the old owner for up to 0.5 s, and on a directory until its next request: FUSE has no
  notification that sets attributes, and invalidating them does not make `setattr_prepare` ask. The refresh gives up after 1 s until the next call.
- **Tests.** In `crates/varve-cli/tests/mount/permissions.rs`: `mode_from_another_mount_applies_while_this_mount_writes`,
  `new_owner_can_change_an_open_file_without_a_lookup`, `buffered_write_clears_no_bit_that_another_mount_sets_afterwards` and
  `unprivileged_write_clears_setuid_before_it_returns`. The open part: `new_owner_is_refused_on_a_descriptor` in `open_name_bugs.rs`.
- **No complete fix exists** with `default_permissions`. `fuse_do_setattr` in `fs/fuse/dir.c` calls `setattr_prepare` before its request, so a
  silent mount's kernel refuses by itself. Making `chown` wait for subscribers, as a write does, would cover open files on other mounts. That was not attempted.

## Sketch of the remaining fix, not built

1. `finish_attribute_change` calls `publish_change` after a change of the owner or group of a regular file or directory. A call through a mount's socket must also run that mount's listener.
2. OPENDIR subscribes, and then reads and records the permissions. It must not wait for an unreachable owner shard of a striped directory, where no `chown` can commit either.
3. For a directory, the listener runs `read_and_record` and `complete_refresh` on each node number. For a file, it runs `apply_permissions` without the timeout, if a read has seen another owner.

`O_PATH` descriptors and FIFOs have no handle to subscribe for.

A subscription is now a logged record, which takes about 1 ms, and a change waits up to the open lease term for a dead subscriber. So step 2 would slow each `opendir` of `find`, `ls -R` and `rm -r`,
and a `chown` that waits would hold the kernel's lock of that directory. Measure both before building it.
