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
