# `varve mv` of a symbolic link replaced the link's target

**Found by** a model tester (clients/2).

**Symptom.** After `ln -s /varve/file link` on a mount, `varve mv varve:/link varve:/file` exited with 0, and left a link to itself.

**Cause.** The check for "the same file" followed an absolute link only from the cluster's root, where `/varve/file` does not exist.

**Fix.** `operand/link_destination.rs` lists every inode that such a path may stand for: from the cluster's root, through this machine's mounts, and, if the link's
contents exist in neither, without the shortest prefix that can be another machine's mount point. It follows chains, and links to directories.
A source in a mount keeps only the shell's meaning. If none of those exists, each suffix of the contents is tried below each ancestor of the destination, because
another machine may have mounted that subdirectory. Such a link is still missed if its contents also name another file here or in the cluster.

**Rejected.** Trying every suffix of the contents refuses `/varve/archive/file` as a replacement of `/file`, which is the usual way to leave a link to a moved file.

**Also checked.** `ln -sf` through a chain of links, and `ln -f` of a symbolic link, had the same mistake. `cp -a` has its own check, because its links are local.

**Test.** `link_that_was_made_on_a_mount_never_replaces_its_target`.

**Cost.** A few lookups if a symbolic link replaces a file. To replace `/a/file` with a link to an absent `/tape/file`, remove the file first.
