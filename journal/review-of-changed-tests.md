# Review of the changed tests

The reviewer is a model who wrote none of these changes. It read every change to an existing test, simulator check, fault schedule or
checker from `8f045c8` to `56e7ff3`, and ran nothing. Changes that only follow a new type or signature are left out.

| Test | Change | Verdict |
|---|---|---|
| `mount/kernel_cache.rs` | Two tests of `--kernel-cache` modes are deleted. That of the default mode is now in `paused_mounts.rs`, with all its checks | Forced by a removed feature |
| `an_unchanged_file_is_read_from_the_page_cache_after_a_reopen`; unit tests of `clean_pages.rs` and `file_state.rs` | Deleted with the page model, which [direct I/O](direct-io.md) replaces | Forced by a removed feature |
| `a_mapping_keeps_another_mounts_stores_and_writes` | The second mapping must keep its stores, instead of giving `ENODEV` | Stricter |
| `stat_lowers_the_cached_size_of_a_file_without_a_descriptor` | The true size is required in every case | Stricter |
| `lookup_without_an_exact_size_keeps_mapped_pages` | The `O_PATH` open may give `EAGAIN` while the file's home is paused. The checks of the pages are unchanged | **Weaker** in availability, which [names-4](bug-names-4-placeholder-attributes.md) records as its cost |
| `mount/byte_model.rs` | Adds a final read to every history, and mapped and asynchronous calls. Existing cases keep their limits | Stricter |
| Unit test of `inode_table.rs` | Loses the case of a renamed file that had replaced a directory, with `move_entry` | Forced by a removed feature |
| `commands/formats.rs`, `commands/file_commands.rs`, `varve-net`'s `parsers.rs` | More disk images, command lines and compared fields | Stricter |
| `recovery_prefers_the_complete_copy_and_saves_the_longer_one` | Stops one more server, because the shard now recovers by itself. The assertions are unchanged | As strict |
| Chaos run, `Recover` | Keeps unread damage, which is a harder fault. After any bad blocks it accepts the refusal of `recover`. Since the review, it then requires their repair again | Forced by the new refusal. **Weaker** in that a false refusal would pass |
| `read_beside_appends_returns_an_extending_write_whole` | The writer is cut off after its new reservation, and still before its commit. The assertion is unchanged | As strict |
| Simulator, `check_modify_times` | The exemption for drifting clocks is removed | Stricter |
| Simulator, `stat` of a file | Has the timeout by which it is judged. Without one, it must succeed | As strict |
| Simulator, `check_running` | Also waits for the state machine of a new disk, within the same timeout | As strict |
| Audit, checker | A mount's empty listing may be that of a removed directory. Mounts used to list only roots, which are never removed. Adds `..` and failed calls | As strict |
| Audit, recorder | Runs as an ordinary user, also in moved directories. A lock conflict no longer counts as an outage | Stricter |
| `power_loss_after_one_failure_and_a_server_that_never_returns_loses_nothing`, itself new | Passes if any of four runs is served, without proof that the others missed their set-up. A wrong answer fails at once | **Weaker** than its first version |

After the review, the author of the last row's test narrowed its repetition as the reviewer had proposed. That change has had no second review.

## From `0d85f41` to `d908931`

A reviewer, a model, who wrote none of these changes, read them and ran nothing.

| Test | Change | Verdict |
|---|---|---|
| Expected failures of fixed bugs, except those below | Plain assertions, with the same or more cases | Stricter |
| `read_of_a_write_shared_file_ends_while_its_primary_hangs_on_reads` | Real processes replace the simulator. The limit is 40 s instead of 5 s | **Weaker** in time: the fix needs 5 s to detect the hang, so it misses the old limit |
| `refused_write_leaves_no_prefix` | Replaced by two tests of a short count | As strict for a mount. **Weaker** for `write_at`, which still leaves a prefix with its error |
| Three tests of `lost_disks.rs`, and `lose_disks` | Require a wait and a recovery instead of a takeover | **Weaker** in availability, which [shards-20](bug-shards-20-outdated-sole-survivor.md) records as its cost. As strict about loss |
| `empty_file_with_two_copies_exceeds_format_2_only_by_its_first_epoch` | Allows 10 more bytes | **Weaker**, forced by a new field |
| `copies_without_their_newest_table_repair_a_copy_with_a_bad_block` | Repeats its set-up until the newest tables are equal. Waits 120 s for the repair instead of 15 s, and counts all names | **Weaker** in workload and time: a table that no peer has is left out. Stricter in its result |
| `marker_of_a_partitioned_client_follows_its_earlier_write`, `change_on_any_shard_after_a_pause_follows_the_earlier_writes` | The reader may wait for the partition's end, and must see the write | Stricter in the answer, **weaker** in availability |
| `mount/byte_model.rs` | Ten rounds, each followed by reads alone. No history is replaced | Stricter, although those reads now count towards the 10% of exact observations |
| The mount's fixture; `lookup_without_an_exact_size_keeps_mapped_pages` | No timeout, and no `EAGAIN` | Stricter in answers. A call that stalls for 120 s no longer fails its test |
| `lock_is_free_once_its_holder_has_exited` | Two tests with paused servers replace 50 rounds of a race | As strict |
| `parent_is_stale_without_kernel_stacks` | Replaced by a test on an ordinary user's mount | As strict |
| Two old-disk tests of `recovery.rs` | Delete the fingerprint, so that they reach the same checks | As strict |
| `one_client_at_a_time_may_map_a_file`, one seeded bug | Deleted with the mapping claims | Forced by removed code |
| Five seeded bugs; epochs in three tests; `directory_times.rs` | Follow the source, or add a case | As strict |
| Chaos run | `recover` may refuse only if a started server has a damaged table. `fsck` compares contents | Stricter |
| Checker and generator | Add conditional changes and invalid stripe counts, so each seed has other calls | Stricter |

## From 65e6087 to 792c9c9

A reviewer, a model, read these changes.

| Test | Verdict | Result |
|---|---|---|
| `exclusive_lease_survives_a_restart_of_the_home` writes once before the kill | Weaker: it avoids a regression | The former set-up is the expected failure of bytes-30 |
| The byte model calls `stat` before its tail reads if it has both stores and truncations | Weaker, rejected: it would also hide a lost notice | Kept for now, because the open bytes-9 could fail it at random. It had not failed. The other workloads have no such `stat`. The strict form still needs an expected failure |
| `old_copy_with_followers_on_new_disks_is_recovered` | A narrower scenario | The former one, with `fsck --repair`, has no test |
| `failed_fsync_stops_the_server_and_acknowledges_nothing` leaves 512 KiB for the journal | As strict | |
| The hung read's lease signal; two tests of moved trees | As strict; stricter | |

## From cdcc0f5 to ba70ca6

A reviewer, a model, who wrote none of these changes, read them and ran nothing.

| Test | Change | Verdict |
|---|---|---|
| The mount's fixture, `fencing.rs`, `paused_mounts.py` | Add `--buffer-writes` | As strict: it is the former behaviour. Few fault tests cover the new default |
| SQLite, `real_clients.rs`, `parallel_io.rs`, `fuse_limits.rs`, two mounts of one byte model | Keep the default options, which now make writes durable | As strict in assertions. They no longer cover buffered writes |
| `waiter_that_reconnects_first_does_not_take_a_lock` | The holder's partition ends after 6 s. It used to last | **Weaker**: the fault is shorter, and `EAGAIN` is no longer required while the holder is cut off |
| `require_shared_mappings` | Skips below Linux 6.16 instead of 6.6 | **Weaker** on those kernels, forced by the new refusal |
| Expected failures for `syncfs`, data-36, a waiting `link` and a replaced file | Plain assertions | Stricter. `syncfs` with `--buffer-writes` loses its test |
| Expected failure for an `io_uring` read into a mapping | Requires `EOPNOTSUPP`. Another case shows bytes-6 | As strict about bytes, **weaker** in availability |
| `exclusive_lease_survives_a_restart_of_the_home` | Loses its extra write. The rest of bytes-30 is shown in the simulator | Stricter |
| `mount/byte_model.rs` | Same seeds and limits. The form without `stat` is an expected failure | As strict |
| `damage_journal` and its test | Change the bit in both copies, with the same seeds and limit | As strict |
| Damage to an only copy, `b30aac8` | The new erasure test had ignored its damage function | Stricter. The older test keeps its damage |
| Simulator, client harness, `channels.rs`, `packet_loss.rs`, `tree_races.rs`, the log's unit tests | Follow the source, or share their set-up | As strict |
