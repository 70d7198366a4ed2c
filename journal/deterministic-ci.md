# Tests that depended on the machine's speed

A full CI run on an idle machine failed `no_removal_follows_the_move_of_a_higher_ancestor` with "rm was ahead in all attempts". It had passed twice on a busy one.

The test polled a directory's size until `rm -r` had removed 100 of 20,000 files, stopped `rm`, and moved the tree. Since [batches](removal-batches.md), `rm` has up to 32,768 files in flight,
so all were at the servers before the first was gone, and the stop held nothing back. The `stat` that was to show the start waited for those transactions too.

**Is that starvation?** No, but it is slow. Beside `rm -r` of 800,000 files in one directory, the first 40 such calls took up to 1.06 s, and the size fell between them (one run, debug build, load average 80).
With 200,000 files, one call of 1.03 s spanned most of the removal.
That removal took 1.9 s, but those of 800,000 files took 64 s, and 73 s without any `stat`. The cause is unknown.

The test now stops the server that owns the files, so the removals wait until after the move.
A second variant, in which `rm` waited in its listing, also passed with batches that had no path, and was dropped.

## The other tests

The audit read the end-to-end tests that have changed since 613eebc, and searched the others for sleeps, attempts, random seeds and bounds. The simulator's tests depend only on their seeds.
[changed-tests](changed-tests.md#races-that-a-test-had-to-win) lists the replacements. `SIGSTOP` was the widest cause: `kill` returns before a server's threads stop, and only the Python tests waited for that.

These margins were measured at a load average near 90. None was measured on an idle machine.

| Test | Needs | Measured |
|---|---|---|
| `link_of_a_file_that_is_replaced_twice_is_stale` | One `ESTALE` in 30,000 links | 48 in 988 |
| `new_owner_is_refused_on_a_path_descriptor` | One `EPERM` in 10 | 40 in 40 |
| `byte_model.rs` | Over 10% exact observations in each history | 28% to 65% in 84 histories |
| `concurrent_operations_share_update_requests_and_fsyncs` | 2 records per request | 240 |
| `session_that_was_unreadable_*`, `power_loss_after_one_failure_*` | One usable set-up in 4 | The first, in 9 of 9 runs each |

The two tests that had failed earlier passed: `nodes_that_append_truncate_and_read_all_finish` 9 times, and `io_uring_writes_are_not_refused_beside_readers` 8 times. That is too few to exclude their old rates.

These still depend on time or chance, the likeliest failure first. The order is an estimate.

| Test | Dependence |
|---|---|
| `session_that_was_unreadable_*`, `power_loss_after_one_failure_*` | Up to four attempts at a set-up, which a compaction or a change of members can spoil |
| `unchanged_file_is_read_again_*` | The writer's lease ends within 3 s |
| `paused_mount_delays_writes_*`, `writes_continue_without_a_disk_that_hangs_*`, `read_of_a_write_shared_file_ends_*` | Upper bounds of 4, 8 and 10 s, which tell a wait from the next longer timeout |
| Mounts with `--timeout 3` | Their set-up must also finish each call within 3 s |
| `another_users_link_that_appears_*` | Both outcomes among 200 commands |
| `removals_that_a_temporary_move_refuses_are_reported` | It cannot fail by chance, but checks nothing for a command that finishes before the move |
