# names-20: with root squash, `access` granted root what the servers refuse

- **Found by** a model that read the manual.
- **Cause.** The kernel does not know of root squash, and `access` sends only a GETATTR, which has no mask. So do `inotify_add_watch`, the open of a FIFO and the connection to a socket.
- **Fix.** For squashed root, that GETATTR reads the mask from `/proc/TID/syscall` and gives `EACCES` (`namespace/root_squash.rs`). An overlay needs to read its lower file instead of writing it.
- **Cost**, not timed: a read of `/proc` for most GETATTRs of squashed root.
- **Not covered.** Only the kernel stack tells a path's last directory from the others. Without it the kernel's answer stays, because a refusal would fail every path through a read-only directory.
  The requests of the last directory and of the others are identical, and comparing the caller's path with its lookups fails for symbolic links and repeated names. Root's watch of such a directory
  shows it no more than a `setuid` would. Users other than root who have capabilities are not covered either.
- **Unknown flags**, as of `io_uring` and `openat2`. A permission check of a FIFO or socket in an unknown call can only be an open or a connection, so it needs every permission that those can need.
- **Tests.** `crates/varve-cli/tests/mount/root_squash.rs`. The open part is `access_to_a_directory_is_granted_without_kernel_stacks`.

[Later fixes](bug-permission-routes.md) close most of what this file leaves open about permissions.
