# shards-9: keys were lost although a replica had them intact (partly open)

**Found by** the storage seeds, by random damage to real tables, and by reading.

**How it showed.** Copies whose checkpoint tables were missing or truncated did not repair each other. The verification before
`set-replicas` passed over a bad block below the page cache, and over damage in the log. Damage to an idle server's last batch was taken for
a torn write. And a key is lost if only a replica that has missed log can read it.

**Cause.** A table was requested by an ID near its end. The verification used the page cache, and never read the log. Only a later batch
shows that one was durable. Copies merge only at one checkpoint.

**Fix.** A table without an ID was requested by its size and first key, until [commands-43](bug-commands-43-guessed-table.md). A verification drops the tables' cached
pages, and writes the needed log again behind a new start position. An idle server appends one more batch. **Still open:** an outdated
replica cannot supply a key. Without the log in between, nothing shows that the key has not changed since, and serving it could be a wrong
answer. Such calls fail with `EIO`, and the outdated store stays on its disk.

**Test.** `missing_or_truncated_table_is_restored_from_another_replica` and `wrongly_guessed_table_is_not_read` (`varve-mds`);
`only_a_batch_with_records_gets_a_batch_that_confirms_it` (`varve-host`); `unread_damage_in_the_log_does_not_outlast_the_other_copies` and
`bad_block_below_the_page_cache_is_found_before_the_other_copies_are_deleted` (`failover`). Expected to fail:
`key_that_only_a_replica_beyond_the_retained_log_can_read_is_repaired` (`varve-sim`).

**After a restart,** the leader had lost the log that it retained for the outdated replica, which was only in memory. A damaged store without an intact
member now writes up to 8 MiB of it to the update log again, below an older `Base` entry. That does not help if the damage is found only after the restart.
Test: `key_that_only_an_outdated_replica_can_read_is_repaired` (`varve-sim`).

**A second case,** found by a second tester, a model: a store without its newest table started as unusable, fetched no table, and was replaced by a copy
that lacked keys, although its older tables were intact. Delaying that copy by 10 s did not help, and was undone: an unusable replica gets no log, so it never
reaches the copy's checkpoint. Its log is intact, so it now stays a member with a damaged store. The store may be ahead of the log's `Base` entry, so it is
used only once the restored table shows the expected position. Test: `copies_without_their_newest_table_repair_a_copy_with_a_bad_block` (`failover`).

**By reading:** a copy sent the checkpoint's state in one frame, which cannot exceed 16 MiB. Large chunks are now split. The storage seeds reach that code with
chunks of 200 bytes; no test has a state of 16 MiB.
