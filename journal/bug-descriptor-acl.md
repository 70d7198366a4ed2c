# A descriptor returned a revoked ACL, and a removed directory lost its ACL

**Found by** a model tester of 0.3.0 (programs/5, programs/3).

## The descriptor

`fgetxattr` returned an ACL that another node had replaced, and a program that stored it again readmitted the revoked user. The kernel caches ACLs without a timeout, and drops them only
in a path walk or a `stat`.

**Fix.** The kernel caches no ACL of an open file or directory. `__get_acl` stores a reply only if its sentinel is still in the inode, and `FUSE_NOTIFY_INVAL_INODE` removes that. So the mount
sends the notification at each open, and before each reply to an ACL's GETXATTR on an open inode. This needs no server, and holds whichever version makes the change.

| Option | Result |
|---|---|
| Publish `setfacl` and `chmod` to subscribers, like `chown` | By reading: a round trip for each, a wait for unresponsive nodes, no effect on 0.3.0's changes, and a race with the check that precedes the open |
| Notify for every inode | The notification also discards pending attribute replies. Open files and directories have logic that tolerates that. Closed files and FIFOs do not, and could be checked with an old mode |

So `O_PATH` and FIFO descriptors keep the bug, under names-7. Default ACLs and the mask after `chmod` are covered. A snapshot's ACLs never change.

**Still open (names-7).** A path that ends in `..` or at a bind mount has no revalidation of its last inode, so `getxattr` returns the cached ACL too (find 5 of the commands' tester). Such an inode need not be open,
so the fix would be the second option above, with its risk of a check against an old mode. `parent_path_and_bind_mount_return_the_acl_that_another_node_has_set` expects that failure.

**Test.** `descriptor_returns_the_acl_that_another_node_has_set`. **Cost.** One write to `/dev/fuse` for each `open` and `opendir`, and one for each check of an open inode by a user who does not own it.

## The removed directory

A permission check reads the ACL after the mode. If the directory was removed in between, the mount answered "none" or `ESTALE`, so a user with access by ACL got `EACCES`.

**Fix.** The mount keeps the last ACL that it returned for each cached directory. If it never read one, the check takes effect on the name that the caller has looked up: `ENOENT` if that is absent, and
otherwise the ACL of a replacement with the same owners and mode. Removed files are unchanged.

**Tests.** `removed_directory_keeps_its_acl`, `walk_that_an_acl_permits_is_not_refused_beside_a_removal`. **Cost.** One more lock of the inode table in a non-owner's check of a directory, and the ACL's memory.

## A copy below a default ACL

A user's `varve cp -a` gave `EACCES` below a default ACL with `u::rw` or `u::rx` (a lead of the same tester), because it assumed that mode 700 survives the ACL. It now adds the missing bits to each new directory.
**Test.** `user_copies_a_tree_below_a_default_acl_that_restricts_the_owner`.

[Later fixes](bug-permission-routes.md) close most of what this file leaves open about permissions.
