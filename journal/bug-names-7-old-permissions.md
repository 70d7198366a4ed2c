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
- **Tests.** In `crates/varve-cli/tests/mount/permissions.rs`: `mode_from_another_mount_applies_while_this_mount_writes`,
  `new_owner_can_change_an_open_file_without_a_lookup`, `buffered_write_clears_no_bit_that_another_mount_sets_afterwards` and
  `unprivileged_write_clears_setuid_before_it_returns`.

## The owner of an open inode

`fuse_do_setattr` in `fs/fuse/dir.c` calls `setattr_prepare` before its request, and FUSE has no notification that sets attributes. So `fchmod`, `fchown` and `futimens`
used the old owner for up to 0.5 s, and on a directory until its next request. With an old group, the kernel also dropped the setgid bit from an `fchmod` silently.

A change of the owner or group now publishes like a write, and each subscriber gives its kernel the new owner with its own `statx` or walk. An `open` compares the owner
of its lookup with the one that it reads after subscribing. A call through a mount's socket runs that mount's listener too. The question was how to subscribe to directories.

| Option | Result |
|---|---|
| Each OPENDIR subscribes | A logged record, about 1 ms, for each directory of `find` and `rm -r`. Not built |
| An unlogged subscription | Still a round trip per directory, where a warm walk needs none. Not built |
| One subscription per shard, owner or range of inode numbers | Each `chown -R` would notify most nodes for each directory, and wait for any dead one. Not built |
| A refresh after the lease's revocation | It races with the return of the `chown` |
| No `default_permissions` | The kernel would skip its check, but also those of FIFOs and watches ([mount-permissions](mount-permissions.md)) |
| **Pin the lease, and subscribe when needed** | Built (`cache/pin.rs`, `namespace/owner_watch.rs`). The mount withholds the confirmation of a pinned lease's revocation until it has subscribed. It also subscribes after 0.1 s, long before the timer ends |

The pin is on the lease of the inode, not of the stripe: the mount's own removals release the latter, and `rm -r` would subscribe to every directory.

- **Cost.** A round trip per `chown`, except under the file's exclusive lease. One per OPENDIR if the lease has under half of its term left. A `chown` waits for an unresponsive
  mount that has the inode open, for up to the open lease term.
- **No fix exists** for `O_PATH` descriptors and FIFOs, whose open and close send no request: the mount would have to subscribe to every inode that its kernel caches. No refusal
  exists either, because the kernel gives its `EPERM` without asking. A mount that stalls within 0.1 s of an OPENDIR loses its pin with its timer. Closing that needs the first option.
- **Tests.** `crates/varve-cli/tests/mount/changed_owners.rs`. The open part: `new_owner_is_refused_on_a_path_descriptor` in `open_name_bugs.rs`.
