# `link` gave `ENOENT` for a file that exists

- **Found by** a tester who ran real programs, a model.
- **Symptom.** Four processes linked one file and removed their links: 3 to 5% of the links failed. With another node appending, 90% did.
- **Cause.** `vfs_link` refuses an inode whose cached link count is 0, and `fuse_entry_unlinked` decrements that count. The LINK reply had
  the count from before the link. Other replies can include a removal before its decrement, or be discarded with another node's new links.
- **Fix.** The LINK reply has attributes from after the link. The removal of a file with several links first gives `ESTALE`, after all
  the kernel's checks have passed. The kernel repeats it, gets an alias, and decrements the count of that.
- **Failed attempt.** Replies waited for a running removal's decrement. A second tester then made links on one node and removed them on
  another: every reply was discarded, the count drifted to 0, and 17% of the links failed.
- **Rejected.** A count that is too high on purpose would show in `statx` with `AT_STATX_DONT_SYNC`, and suppress `IN_DELETE_SELF`.
- **Cost.** A `link` needs one more round trip, and such a removal walks its path twice. A watch on the file gets no `IN_ATTRIB` for it.
- **Tests.** The three `link_succeeds_while_*` in `crates/varve-cli/tests/mount/name_races.rs`.
