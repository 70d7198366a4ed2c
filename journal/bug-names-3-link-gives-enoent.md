# `link` gave `ENOENT` for a file that exists

- **Found by** a tester who ran real programs, a model.
- **Symptom.** Four processes linked one file and removed their links: 3 to 5% of the links failed. With another node appending, 90% did.
- **Cause.** `vfs_link` refuses an inode whose cached link count is 0, and `fuse_entry_unlinked` decrements that count. The LINK reply had
  the count from before the link. Also, a reply could already include a removal whose decrement was still to come.
- **Fix.** The LINK reply has attributes from after the link. A reply for a file waits, for at most 1 s, until the kernel has applied
  a running removal of one of its links; the kernel then discards it, or it is right.
- **Rejected.** A count that is too high on purpose would show in `statx` with `AT_STATX_DONT_SYNC`, and suppress `IN_DELETE_SELF`.
- **Cost.** A `link` needs one more round trip, unless its reply brings a lease.
- **Tests.** `link_succeeds_while_other_links_of_the_file_are_removed` and `link_succeeds_while_another_mount_appends` in
  `crates/varve-cli/tests/mount/name_races.rs`.
