# bytes-19: concurrent lockers read old pages

**Found by.** A tester of the clients, a model.

**Symptom.** About half of four lockers' loads from a read-only mapping had the previous contents.

**Cause.** The page table was emptied at the start of an invalidation, so a second caller did not wait for its end.

**Fix.** The table counts as occupied until then.

**Test.** `mappings::concurrent_lockers_get_the_pages_that_were_written_while_their_mount_was_silent`.
