# data-30: the library's `stat_at` gave a link count of 0

- **Found by** the audit, three times in 50 s without a fault, in a run by the developer of the mount's names (a model).
- **Symptom.** `stat_at` of a name that a rename replaced returned the old file with no links, which was never true of that name.
- **Cause.** For a file with a writer, the client asks for the uncommitted size, and reads the inode again so that all attributes are
  of one instant. By then the inode could have lost the name. No release had this fault.
- **Fix.** If that second read shows another link count or other permissions, the client checks the entry, and starts again if it has changed.
- **Test.** The audit's tests in `crates/varve-audit/tests/real_cluster.rs` check every `Stat`, but meet this race only by chance.
