# names-20: with root squash, `access` granted root what the servers refuse

- **Found by** a model that read the manual.
- **Cause.** The kernel does not know of root squash, and `access` sends only a GETATTR, which has no mask. So do `inotify_add_watch`, the open of a FIFO and the connection to a socket.
- **Fix.** For squashed root, that GETATTR reads the mask from `/proc/TID/syscall` and gives `EACCES` (`namespace/root_squash.rs`). An overlay is exempt: it needs only to read its lower layer.
- **Cost**, not timed: a read of `/proc` for most GETATTRs of squashed root.
- **Not covered.** Only the kernel stack tells a path's last directory from the others. Without it the kernel's answer stays, because a refusal would fail every path through a read-only directory.
  The same holds for `io_uring`, `openat2`, and users other than root who have capabilities.
- **Tests.** `crates/varve-cli/tests/mount/root_squash.rs`. The first two fail without the fix; the third guards the overlay's exemption.
