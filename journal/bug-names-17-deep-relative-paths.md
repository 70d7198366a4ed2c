# A relative path took time in proportion to the depth of its directory

- **Found by** a model that ran the reproductions of earlier bugs again. It was a regression of the fix of [names-5](bug-names-5-stale-parent.md).
- **Symptom.** A script that makes 66,000 nested directories through descriptors did not finish in 175 s.
- **Cause.** Each relative path checked the lease of every ancestor, so that a later `getcwd` is right.
- **Fix.** The kernel's `getcwd` returns at most `PATH_MAX` bytes, and so 2,048 names. Below that depth, the C library resolves `..` instead,
  which checks one parent at a time. There, the mount checks only the nearest 64 ancestors, for a bind mount or `chroot`. A revocation still checks all.
- **Rejected.** A limit of 64 at every depth would leave `getcwd` wrong after an `fchdir` below a moved ancestor.
- **Test.** `ancestor_checks_are_bounded_and_cover_every_path_within_path_max` in `crates/varve-fuse/src/dentry_table.rs`.
