# Review of the changed tests of 0.3.1

A model that wrote none of the changes made this review, by reading commit `926b25ea` against `fd55b8f8` (0.3.0). It built and ran nothing.
It read each changed line of existing tests, simulator checks, models, seeded bugs and scripts. Of the new tests, it searched those with real processes
for sleeps and timeouts, and read only a part. An asterisk marks a change that [changed-tests.md](changed-tests.md) omits. Renames and moved code are left out.

## Weaker

| Test | Change | What would restore it |
|---|---|---|
| File seeds, `History::end_call` | `EIO` from a sync was always a violation. Once any node has expired or was evicted, every sync may give it: on any file, any number of times. The [fix](bug-unreported-lost-writes.md) justifies only one for each open file that has a loss. No test requires the mark `sync_reported_foreign_loss` | Accept it only on a file that such a node had open, and bound the count for each handle |
| Simulator, `recover_from_one_member` | After seed 1250000000041 failed, the faults wait until the shards serve. That changes a fault test's timing to fit a [cost of a fix](bug-interrupted-recover.md). The scripted replacement has one seed, one kind of fault, no load and no audit. Of the journal's two entries, only the second says that it is weaker | Keep the faults' timing, and repeat the recovery afterwards |
| `scripts/test-upgrade.sh`* | In a shallow clone it prints `SKIPPED` and exits with 0, even with `VARVE_FORBID_SKIPS`, which CI sets | Fail if that variable is set |
| `new_owner_is_refused_on_a_path_descriptor`, `link_of_a_file_that_is_replaced_twice_is_stale` | `#[ignore]`, and CI runs no ignored test. So their assertions that no other errno occurs do not run either | Run them, and accept both outcomes of the race |
| `error == Errno::ENOSPC` or `EDQUOT`, in unchanged tests* | The comparison now also matches `OutcomeUnknown` with `PartlyApplied`. A refused `write_at` that is falsely reported as partial passes, as in `create_until_full`. A small loss | Compare with `Error::Errno` where nothing may be written |

## Justified by a fixed bug

| Test | Change |
|---|---|
| Six tests of a sync after another node's lost writes | They require `EIO`, and keep their other assertions |
| `paused_mount_does_not_overwrite_the_next_lock_holder` | One extra sync may give `EIO`, although also on a file without a lease. The write's sync must still succeed |
| `expired_append_does_not_take_*`, files-29 | 16 KiB and one byte. `dead_appenders.rs` covers small appends. In files-29, the reader now appends before the death, not after it* |
| `shared_write_that_is_resent_*`, `allocation_takes_space_*` | Further writes reach the state that the assertions need |
| `refused_write_at_keeps_its_earlier_units` | Another exact error, and the same bytes |
| Reference model* | A change of an immutable inode's project gives `EPERM` |

## As strict, or stricter

| Test | Change |
|---|---|
| Byte model, `failed_write_may_be_applied_late_*`, `record_death` | Stricter: a failed write, or one of a dead node, replaces no later one |
| `moved_working_directory_*`, `fsck_lists_a_file_whose_copies_*`, `old_copy_with_followers_*`, `check_snapshots` | Stricter, or restored |
| `failed_fsync_stops_the_server_*` | The same assertions, and only the object's blocks fail. It now fills a tmpfs of 520 MiB instead of 64 |
| `copy_that_is_full_repeatedly_*` | No checkpoint falls due on the full disk. There a simulated server exits and a real one waits, so the test was wrong. Seed 1 remains, among eight |
| `kill_during_a_flush_*`, `another_users_link_*`, `only_administrators_*`, `shared_write_of_a_paused_node_*` | A further wait, repetition or sync. The same checks, or equivalent ones |
| `scripts/check-upgrade`* | The real 0.3.0 replaces the stand-in, with more checks and the same 2 s. The search of the log for a new record before `finalize` is gone; the rollback to 0.3.0 takes its place |
| `formats.rs`* | Adds the images of version 5. The purge's test keeps version 4 |
| Workload generator* | Conditions also apply to attributes, so existing seeds draw other operations |
| `may_leave_orphans`*, the page cache model's `check_owner`* | Their new exceptions apply only to new kinds of runs |
| Seeded bugs* | None is removed, four are new, and each of the 231 patterns occurs once in its file. Four only follow the source text. `read_not_validated` now disables only the validation in `AccessMode::ReadOnly`. `shared_allowance_never_expires` has another scenario |
| Three new tests, changed after their first commit* | `punch_of_many_extents_*` and `unread_replies_take_no_share_*` force their interleavings. `object_of_an_unfinished_clone_*` has a larger file. The assertions remain |

Tests and seeds now run in format 6. No range of seeds runs in format 5, which an upgraded cluster keeps until `finalize`.

## New tests that depend on a race or on time

| Test | Dependence |
|---|---|
| `scripts/check-upgrade` | No call may take over 2 s, now beside the load of `FeatureCheck`. The [longest earlier call](rolling-upgrades.md) took 1.65 s |
| `fifo_descriptor_returns_the_acl_*` | An expected failure with one attempt, of names-7, whose other test was disabled for its race. Reading did not show whether this one has a race |
| `truncation_needs_no_shard_of_the_root_*` | An expected failure with sleeps of 4 and 3 s. On a slow machine it also occurs without the bug |
| `disconnected_client_with_a_lease_*`, `check_active_directory_remains` | Their commands must end within the default open lease term, which is ample |
| `paused_mount_does_not_apply_the_write_*` | 100 polls stand for "the request was sent". If it was not, the test passes without checking anything |
| `walk_that_an_acl_permits_*`, `attributes_of_a_directory_that_is_replaced_*`, `unaligned_punch_keeps_*` | They pass if they miss their race. The first two stop after 6 and 3 s |
