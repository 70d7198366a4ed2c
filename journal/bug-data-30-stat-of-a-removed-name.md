# data-30: the library's `stat_at` gave a link count of 0

- **Found by** the audit, three times in 50 s without a fault, in a run by the developer of the mount's names (a model).
- **Symptom.** `stat_at` of a name that a rename replaced returned the old file with no links, which was never true of that name.
- **Cause.** For a file with a writer, the client asks for the uncommitted size, and reads the inode again so that all attributes are
  of one instant. By then the inode could have lost the name. No release had this fault.
- **Fix.** If that second read shows another link count or other permissions, the client checks the entry, and starts again if it has changed.
- **Test.** The audit's tests in `crates/varve-audit/tests/real_cluster.rs` check every `Stat`, but meet this race only by chance.

## The same mistake with a rename, and by path

- **Found by** the audit, once in 1,014 stats of a sole name during 90 s of faults: an inode had one change time under two names.
- **Cause.** A rename changes neither the link count nor the permissions, so `stat_at` of the old name returned the rename's change time.
  `Client::stat`, and a `Stat` through a mount's socket, did not check the entry at all.
- **Wrong guess.** The first fix changed only `stat_at`. The new test used a path, and still failed.
- **Fix.** All three check the entry if the change time differs too. That costs a lookup, often from the cache, for a file that another node is writing.
- **Limit.** If the file is renamed and renamed back within one call, the result can have the first rename's time. Repeating the call until the time is stable would let a writer starve it.
- **Test.** `shared_files::stat_of_the_old_name_never_has_the_change_time_of_the_rename` (simulator). It does not use a mount's socket.
