# commands-28: `cp` and `mv` missed a file that another mount shows

**Found by.** A tester of the earlier fixes of the commands, a model.

**Symptom.** `cp` onto itself through an overlay truncated the file. `mv` into a directory replaced a file below a
read-only bind mount. `mkdir -p n/../m` and `rm -f file/x` failed in a mount.

**Cause.** The check for the same file accepted only a mount's own device. The new name in a directory was not compared
with the mount table.

**Fix.** On FUSE, overlayfs and NFS, an equal inode number counts as the same file unless the device is another cluster.
`mv` and `ln` refuse a mount point in a target directory. Without a request file, `mkdir -p` first makes what `..`
leaves, and `rm -f` accepts `ENOTDIR`.

**Tests.** `mount_table::file_that_another_mount_shows_is_neither_truncated_nor_replaced`,
`commands_match_their_unix_namesakes`.
