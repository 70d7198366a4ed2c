# commands-11: `find --delete` omitted names, `touch` hid a write, and an attribute was unreadable

**Found by.** A tester of the commands and the library, a model.

**Symptom.** With one dead server, `find --delete` removed 100 files and printed none. After `varve touch` of a
write-shared file, a later write left the old time. A mount listed an imported `security.capability` and did not return
it.

**Cause.** An error discarded its batch's output and cancelled the other batches. `touch` ignored `BarrierRaised`. The
mount answers that name without a request, but did not filter its lists.

**Fix.** Each name is printed when its removal returns, and a changing walk lets its batches finish after an error. The
library completes the barrier. The mount leaves the name out.

**Tests.** `tree_races::find_prints_what_it_has_removed_before_a_server_failure_ends_it`,
`replacement::write_after_touch_of_a_write_shared_file_sets_the_modification_time`,
`import_races::mount_lists_only_imported_attributes_that_it_returns`.
