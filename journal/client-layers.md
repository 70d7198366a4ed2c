# The workers leave the client library

**Problem.** The library held 2,500 lines that only servers and fsck run: the reclaim and repair workers, the check of copies, and direct access to objects.
Each edit of them rebuilt the mount, and a binding for another language would have carried them.

**Change.** They are now `varve-maintenance`. The move showed one real cycle: an open file that finds itself reclaimed deletes its objects, so that step stayed in the client (`file/deletion.rs`).
The workers need 14 items of the file protocol, which `file/internal.rs` lists and the documentation hides.

**Rejected.** A Cargo feature would have kept those items private, but the workspace unifies features, so nothing would have been built less.

**Layers of `file/`.** Its 29 modules imported each other in a circle. Three references closed it: `OwnerShard` held the table of open files to reach the data engine, the retry rule lived in the flush,
and the state imported a type from the code that publishes. Without them, `protocol/` (steps on any inode) and `state/` (no I/O) depend on nothing else in `file/`. The table and its open files still refer to each other,
since a file removes itself when it is dropped.

**Names.** The internal renames were one scripted commit, with separate rules for identifiers and prose. `hold_term_seconds`, the file `hold-term` and `ClientOptions::silence_timeout` kept their names, because users
have them in settings, on disks and in programs. Earlier entries of this journal keep the old words: hold term is open lease term, silent is unresponsive, home is owner shard, and turn is time slice.
