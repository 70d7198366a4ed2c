# Permissions on the remaining routes (names-7, -20, -26, programs/3)

**Found by** model testers of 0.3.0, and by `compare_with_ext4.py` with new seeds.

| How it showed | Cause | Fix | Test in `varve-cli/tests` |
|---|---|---|---|
| `chown(-1, -1)` kept the set-ID bits | Its SETATTR is empty, like the one before a write | The mount reads the caller's system call, and sends `UNCHANGED_UID` (format 6). The shard clears the bits as for any `chown`, for the owner only. Sending the present owner would undo a concurrent `chown` | `chown_without_ids_and_inode_flags_*` |
| Listing an open directory gave `EACCES` after `chmod` | The first READDIR checked the opener again | After `EACCES` it repeats with `DAC_READ_SEARCH` over only that owner and group, which root squash leaves unless the owner is root | `calls_that_change_no_byte_*`, `open_directory_stays_readable_under_root_squash` |
| `lsattr` on a descriptor needed read permission | The kernel opens the inode again for the ioctl, as the caller | After `EACCES` in such a call, the open gets a handle that can read nothing | `chown_without_ids_and_inode_flags_*` |
| `cd ..` from a removed directory ignored its ACL | Only its owner had used it, whose checks read no ACL. Or `setfacl` had read the list before its change, and that was the one kept | The mount records the list from the lease at each general lookup and GETATTR, and asks a server in a `chdir` without a lease | `removed_directory_has_an_acl_that_no_check_has_read` |
| Without kernel stacks, squashed root passed `access` and inotify for directories, and snapshots were writable | The last directory of a path looks like the others | The mount resolves the caller's path itself. If it ends at this directory, a refusal is right whichever component the check is for. Symbolic links and repeated names, which [ended the first attempt](bug-names-20-squashed-access.md), do not matter | `access_to_a_directory_is_checked_without_kernel_stacks` |
| Under root squash, nobody could set or clear the immutable flag | Only mounts could send it | `varve chattr`, with `--admin`. No default can do it: the servers must refuse squashed root | `administrator_sets_and_clears_*` |
| `--admin` tree commands passed a mount that was moved into a private directory | Squashed root could not make the kernel look it up | That lookup is repeated as the directory's owner and group | `administrator_stops_at_a_mount_*` |
| A revoked ACL came back through `O_PATH`, a FIFO, `..` and a bind mount | The kernel cached the list of an inode that was not open | Each reply with a list follows a notification. A regular file counts as open meanwhile, so that `ClosedFiles` trusts no discarded reply | the three `*_the_acl_that_another_node_has_set` |
| `varve mv -T d d` succeeded for a directory | Only files were compared | It is refused, as by `mv` | `mv_and_ln_never_lose_a_source` |
| `varve mv` and `ln -f` gave `ELOOP` or `ENOTDIR` for a destination that is a broken symbolic link | Only `ENOENT` counted as "no directory" | In a mount, the link is replaced. From the cluster's root the error stays, because an absolute link may name a directory on a mount | `broken_link_in_a_mount_is_replaced` |

**Cost**, not timed. A general lookup, `mkdir` or GETATTR of a directory reads the lease cache once more, and without a lease the GETATTR reads the stack again. Requests that leases answer are unchanged.
A check of a directory with an ACL by another user writes one notification. So does `getxattr` of a file's ACL, which also reads the stack.

## What stays open

| Case | Why |
|---|---|
| The kernel caches "no ACL" for those routes | It would need a notification for each component of every walk by a non-owner |
| It caches a regular file's ACL in another user's permission check | A notification would slow each open of a shared file. It also discards the replies to concurrent checks, so steady opens could keep an old owner in the kernel |
| names-7: a new owner's `EPERM` on an `O_PATH` or FIFO descriptor | By reading only. The triage's subscription from the LOOKUP to the FORGET needs a read of `/proc` in each lookup. The FORGET comes only under memory pressure, so each later `chown` would wait for every dead node that once used `O_PATH` there, which glibc's `fchmodat` does |
| names-4: a covered or detached mount that is read-only or not root's | Not tried again. [It has no path to itself](bug-names-4-placeholder-attributes.md#a-detached-or-covered-mount) |
| `removexattr` of the default ACL of an immutable *file* succeeds, where ext4 gives `EPERM` | The kernel answers that without a request, and FUSE cannot give it the flag. It changes nothing. `compare_with_ext4.py` reports it |

The known issue about `DIR/.` and forbidden sockets under root squash was outdated: `permissions_are_checked_before_the_type` asserts both.
