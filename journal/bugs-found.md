# Bugs found

One line for each bug in landed code: what was wrong, how it was found, and the test that now fails
without the fix. Tests are in `crates/varve-sim/tests/simulation/regressions.rs` unless a path is given.
A test of code that has since been replaced may be gone. Later bugs have their own `bug-*.md` files.

| Bug | Found by | Fix | Test |
|---|---|---|---|
| A checkpoint dropped transactions that were settled but not yet announced. After a restart the coordinator never announced them, and participants kept them until its next multi-server change. | Review, and 6 of the first 200 seeds | A starting coordinator announces its whole range. | `transaction_that_settled_before_a_checkpoint_is_announced_after_a_restart` |
| Transactions that waited for one slow or dead participant held window slots of all their participants, so operations on healthy servers were refused (P5). | Seed 10648, with a window of 1 | A vote, or a promise after a restart, frees that peer's slot until the outcome. | `slow_participant_does_not_fill_the_window_of_another`, `undecidable_transactions_do_not_fill_the_window_of_a_live_participant` |
| A stripe's version was a sum of hashes of transaction IDs, but the ID of a record lost in a crash is used again. A listing that spanned the crash took the stripe for unchanged and returned a state that never existed (P3). | Review; 20,000 seeds had not found it | The hash includes the transaction's time. | `stripe_version_that_a_crash_undid_does_not_return` |
| A server on a disk from another format of the cluster presented its memory of its peers, which stopped every healthy server and then served alone. | Scripted test | A serving server acts on such evidence only from a peer that has passed its own check. | `foreign_disk_stops_its_own_server_and_no_other` |
| A rename into a handle of the root with an empty server set had a step that no server performed. It removed the source entry and orphaned the file (P2). | Client frame fuzzing | Planning refuses a step without servers. | `rename_into_a_root_handle_without_servers_loses_no_file` |
| A participant prepared a chmod of a stripe that it lacked, as after a lost disk, and then panicked at the commit and at every replay. Malformed records from a peer could do the same. | Peer frame fuzzing | A participant refuses every record that it could not apply. | `chmod_of_a_directory_that_lacks_a_stripe_stops_no_server`, `fuzzing::peer_frames_cause_no_panic` |
| A store snapshot at RocksDB's sequence number 0 lost deleted keys in compaction ([store.md](store.md)). | Unit test | Ingestion forces a positive sequence number. | `snapshot_is_unaffected_by_later_checkpoints_and_compaction` in `crates/varve-mds/src/store.rs` |
| A server could not restart on a completely full disk, because RocksDB writes a manifest when it opens. | Filling a tmpfs under a running server | The server frees a reserve file before it opens the store. | `server_restarts_on_a_full_disk_permits_removal_and_recovers` in `crates/varve-mds/tests/runtime/full_disk.rs` |
| With one free window slot, a rename onto an existing name never finished: its first attempt, a wrong guess, held the slot, and the refusal of the second discarded what the first had learned. | Seeds 11 and 24, once calls in a healthy cluster had to finish | A change that has made an attempt waits for a slot. | `rename_that_needs_two_attempts_gets_through_a_nearly_full_window` |
| A rename of a directory into a newer directory that had been removed retried until the client's timeout: the rank walk could not tell a missing directory from a locked one. | Seed 112, by the same check. 120,000 seeds had passed without it, because a timeout is a legal result under faults | The response says that the directory is gone, and the rename gives ENOENT. | `directory_rename_into_a_removed_newer_directory_gives_enoent` |
| Handshakes used P-384, the libraries' default, so 1,000 clients took 4 to 6 s to return to a restarted server ([client-cost.md](client-cost.md)). | Timing reconnection | P-256 keys and X25519. | `handshake_uses_the_cheap_curves` in `crates/varve-net/tests/connections.rs` |
| A coordinator answered ESTALE for a handle that named a server it had not yet heard of ([cluster-growth.md](cluster-growth.md)). | Review | Such a server counts as unreachable. | None isolates it; `crates/varve-cli/tests/growth.rs` covers growth with an absent server |
| A record that waited for a lock or a store read was prepared although its coordinator had died meanwhile. Its keys stayed locked for up to 1.5 s more, and in a cluster of two servers until the coordinator returned. | Seed 41291 | The participant refuses it. | `record_that_waits_while_its_coordinator_dies_takes_no_lock` |
| With the coordinator dead, a proposer that was told the outcome kept it to itself, while its query had made all other participants defer. They learned it one at a time: a mkdir with 16 stripes stayed locked for over 30 s (P5). Participants also kept deferring to a proposer that had died. | Seed 53514 | A proposer passes on the outcome however it learns it. The death of a proposer starts the next. | `outcome_that_one_participant_reports_reaches_all_while_the_coordinator_is_dead`, `participants_stop_deferring_to_a_proposer_that_dies` |
| A proposer that had chosen a value only repeated that proposal. If it then lost its quorum, keys stayed locked although a live participant lacked the record and one query would have aborted the transaction. | Seed 20562 | Each retry also repeats the query. | `participant_without_the_record_ends_a_ballot_that_has_lost_its_quorum` |
| After a long duel of proposers, a participant that missed the winner's outcome kept its keys locked for its whole backoff, up to 12 s. | Seed 418474 | While it defers, it asks for the outcome each second, with a ballot that preempts none. | `participant_that_defers_to_a_late_ballot_still_asks_for_the_outcome` |
| Two mounts that made the same rename could both report success ([mount-kernel-caching.md](mount-kernel-caching.md)). | Review | The second lookup gives ESTALE, and the kernel walks again. | `only_one_of_two_identical_renames_succeeds` in `crates/varve-cli/tests/mount/coherence.rs`, which depends on timing |
| Opening a file that another node kept replacing could give ESTALE. | Review | The hold counts from the lookup. | `a_file_that_another_mount_keeps_replacing_can_always_be_read` in `crates/varve-cli/tests/mount/coherence.rs`, which also passed once before the fix |
| Through a mount, any user could open a FIFO, whatever its mode. | Trying it | The lookup checks the mode. | `the_mode_of_a_fifo_governs_its_open_but_not_its_metadata` in `crates/varve-cli/tests/mount/permissions.rs` |
| A call that a responsive coordinator could not decide, because two of its other acceptors were dead, outlasted `unreachable_timeout`. A mount waited until a server returned. | Review | The call fails 5 s after that timeout, once a later probe has been answered. | `call_that_a_responsive_server_never_answers_fails_after_the_unreachable_timeout` in `crates/varve-client/tests/engine/failures.rs` |
| One request on slot 65,535 made its session allocate all lower slots, in memory and in every checkpoint. | Review | Slots are in a map. | `highest_slot_takes_no_more_space_than_the_first` in `crates/varve-core/src/session.rs` |
| A directory read that an undecidable transaction blocked named a healthy server. | Review | A stripe's response names an unreachable participant of its oldest transaction. | `read_of_a_directory_with_an_undecidable_transaction_names_the_dead_server` |
| `varve grow` accepted an outdated cluster file, and so reused a server's index, if the one server that it asked had restarted with that file and not yet learned the added address. | Reading the code behind a flaky test | It also compares the durable server count of all servers. | `grow_refuses_an_outdated_file_when_no_server_has_the_added_address` in `crates/varve-cli/tests/growth.rs` |
| Two identical renames still both succeeded if one mount's kernel had a stale entry for the target: the failed revalidation made the mount forget the source's lookup (P3). | [Audit](independent-check.md), 7 times in its first two runs | The mount keeps the lookups of a thread's last two names. | `only_one_of_two_identical_renames_succeeds_onto_a_stale_cached_name` in `crates/varve-cli/tests/mount/coherence.rs`, which depends on timing; `source_outlives_a_failed_revalidation_of_the_target_but_not_two_refusals` in `crates/varve-fuse/src/recent_lookup.rs` |
| The guard against that race took the last lookup of an earlier call for a rename's source. A rename or `O_PATH` open then gave ESTALE, however often it was repeated. | Review, after the above | The mount compares the names with the call's arguments. | `lookup_of_an_earlier_call_is_not_taken_for_the_source_of_a_rename` in `crates/varve-cli/tests/mount/coherence.rs` |
| A mount's rename gave EISDIR or ENOTDIR for a source and a target that never existed together (P3). | Audit, for a name renamed onto itself | The same guard covers operands of different types. | `name_that_changes_its_type_may_be_renamed_onto_itself` in `crates/varve-fuse/src/recent_lookup.rs` |
| Any call on a directory that another node had moved gave ESTALE while a rename ran on the mount. A rename of that directory always did (P3). | Audit, in 9 of the 160 namespace histories of one run | The directory gets a new kernel node number at its new position. | `directory_that_another_mount_moved_can_be_renamed_at_once` in `crates/varve-cli/tests/mount/coherence.rs` |
| `acknowledge_request` returned before its record was durable. After a crash the request was answered again, or executed if it never had been. | Audit | The server confirms it under the output rule. | `confirmed_acknowledgement_survives_a_power_loss` in `crates/varve-sim/tests/simulation/requests.rs` |
| A mount's rename between two links of an inode on a dead server gave ESTALE, because the lookup's substitute attributes had a link count of 1. | Audit | They have a count of 2. | `rename_between_two_links_of_an_unreachable_inode_succeeds` in `crates/varve-cli/tests/mount/failure.rs` |
| Clients abandoned a handshake after 3 s and started another. When a server's handshakes together took longer, none ever finished, and calls timed out although the server ran ([fault-runs.md](fault-runs.md)). | One restart run, then a server limited to 3% of its time | A handshake continues while the server's kernel responds. | `slow_handshake_with_a_live_machine_is_not_repeated` in `crates/varve-client/tests/engine/failures.rs` |
| A full log of small records took 1.4 s or more to replay. | Killing a server just before a checkpoint | Prefetched values go straight into the cache, and 500,000 updates start a checkpoint. | `many_small_updates_start_a_checkpoint` |
| The store's cache kept the blocks of deleted files, so memory grew with time up to the cache's limit. | `varve fault-run dead-server` | RocksDB erases them. | The memory target of that run |
| One failed `fsync` of RocksDB's manifest left a store that never opened again ([assumptions.md](assumptions.md)). | Reading RocksDB, then an injected error | The start restores the deleted table from the staging file. | `table_deleted_after_a_failed_manifest_fsync_is_restored_from_the_staging_file` in `crates/varve-mds/src/store.rs` |
| A data disk that was restored from an older copy returned old bytes. | Review | Inodes record disk versions. | `old_copy_of_a_data_disk_refuses_the_files_that_changed_since` in `crates/varve-cli/tests/data/fsck.rs` |
| Another node's append in flight read as zeros. | Review | Readers wait for pending appends. | `reader_never_sees_zeros_for_an_append_in_flight` in `crates/varve-cli/tests/data/semantics.rs` |
| An append through a mount relied on the kernel to drop the pages of other handles, which not every kernel does. | Review | The mount drops them, as for other direct writes. | `a_cached_reader_sees_each_append_of_either_mount` in `crates/varve-cli/tests/mount/data.rs`; not run on such a kernel |
| A replaced server 0 or 1 answered ENOENT for existing names in the root until the repair. | Review | `replace-disk` copies the root. | `replaced_root_server_finds_every_root_entry_before_the_repair` in `crates/varve-cli/tests/fsck/lost_disk.rs` |
| A metadata directory that existed before the format kept its mode, so local users could read all names. | Review | The format sets mode 0700. | `format_closes_existing_directories_to_other_users` in `crates/varve-mds/tests/runtime/directory.rs` |
| A submission after the acknowledgement got the request's result instead of `Expired` if the transaction was still undecided, as after a restart. It was never applied twice. | Audit | The copy waits for the attempt, and then gets `Expired`. | `copy_that_joins_an_acknowledged_request_expires_when_the_attempt_ends` in `crates/varve-sim/tests/simulation/requests.rs` |
| Stopping or freezing a process, as a job suspension does, made its call on a mount fail with EINTR or EIO after 3 s, although no handler ran. | Audit, with a frozen client machine | Only a pending signal that the process catches ends the call. | `suspending_a_waiting_process_does_not_fail_its_call` in `crates/varve-cli/tests/mount/failure.rs` |
| A proposer whose own query still waited for its log promised a lower ballot of another server, and deferred to it. The others deferred to the higher one, so nobody continued for up to 12 s (P5). A proposer could also defer to its own earlier incarnation. | Seed 67223; the second case by review | A server defers only to a higher ballot of another server. | `proposer_does_not_defer_to_a_lower_ballot`, `proposer_does_not_defer_to_its_earlier_incarnation` in `crates/varve-txn/src/proposer.rs` |
| A client used a data server's status from a heartbeat up to 1 s old. `df` showed free space on a full disk, and a new file got ENOSPC on an emptied one. | CI, when this test failed | The client asks for the current status. | `full_disk_gives_enospc_until_a_truncation_frees_space` in `crates/varve-cli/tests/data/disk_faults.rs`, which now asserts it; without the fix it failed in 3 of 6 runs |
| A new file still got ENOSPC on an emptied disk if the data server took over 250 ms to answer that request. | Review of the above | The client waits for 2 s, and then gives a retryable error. | `slow_server_whose_disk_was_emptied_gives_no_enospc` in `crates/varve-cli/tests/data/disk_faults.rs` |
| Clients abandoned a handshake with a data server after 5 s and started another, as they once had with metadata servers. | Review | The handshake continues while the server's kernel responds. | `slow_handshake_with_a_live_data_server_is_not_repeated` in `crates/varve-cli/tests/data/connections.rs` |
| If a point read spanned the end of a compaction, the store kept the replaced files and their cached blocks until the next compaction. Each such doubling of the cache raised resident memory permanently ([fault-runs.md](fault-runs.md#memory-with-a-dead-server)). | Sampling the cache's size in `varve fault-run dead-server` | Each checkpoint deletes obsolete files. | `table_that_a_read_used_at_the_end_of_its_compaction_leaves_the_cache` in `crates/varve-mds/src/store/memory.rs` |
| The store's cache still kept all blocks of a deleted file whose first 20 or so were not cached, up to the cache's limit. | Reading RocksDB | RocksDB examines every block. | `deleted_table_leaves_the_cache_although_its_first_blocks_were_never_read` in `crates/varve-mds/src/store/memory.rs` |
| `varve fault-run pause` counted directories that were placed on the server after it had resumed ([fault-runs.md](fault-runs.md#directories-on-a-paused-server)). | One run that reported 9 | The fault outlasts the measured window, and a mkdir counts by its send time. | `mkdir_after_the_end_of_a_pause_does_not_count_as_misplaced` in `crates/varve-cli/tests/bench_cluster.rs` |
| `varve fault-run dead-server` never purged the runs of abandoned jobs, so its memory target also measured a namespace that tripled. | That run | A run is purged once its background operation has timed out. | None in CI, because the timeout is 120 s; the file counts of `varve fault-run dead-server --duration 600` |
| Replies that had waited for a slow peer raised the client's frame delay to 32 ms, also for calls that avoid that peer (P5). | Review of the change that made the delay adaptive | Only replies that involve no other server count. | `replies_that_waited_for_a_slow_peer_do_not_lengthen_the_frame_delay` in `crates/varve-client/tests/engine/requests.rs` |
| The history checker reached its state limit on a linearizable history. After one wrong choice, it tried the orders of about 15 later concurrent changes before the alternative ([history-checker.md](history-checker.md#a-stalled-search)). | Seed 283433 | A stalled search also expands the best state of each earlier due position. | `search_revises_an_early_choice_that_precedes_many_concurrent_changes` in `crates/varve-check/tests/model/known_histories.rs` |
| The history checker reached its state limit on the subsets of concurrent changes that were equal or renamed an entry to itself. | Seed 412383 | Such a rename is ordered like a read. Of equal changes, only the one that ends first is tried. | `renames_of_an_entry_to_itself_do_not_multiply_search_states`, `equal_concurrent_changes_do_not_multiply_search_states` in `crates/varve-check/tests/model/known_histories.rs` |
| A burst of striped mkdirs delayed transactions beyond the 1 s timeout. Every participant then recovered all of them, and those messages kept the delay above the timeout forever, even without clients ([scale.md](scale.md#a-burst-that-never-ended)). | One of four 16-server clusters in a scaling run | Recovery has a message budget per tick, and coordinators share one window per participant. | `backlog_is_recovered_at_a_bounded_rate_and_in_turn` and `window_is_an_equal_share_of_the_total` in `crates/varve-txn` |
| Single directories in a striped parent stayed on the parent's servers, so 16 of 64 held all of them. | Servers' counters in a scaling run | Any server is equally likely. | `single_directories_in_a_striped_parent_use_all_servers_equally` in `crates/varve-sim/tests/simulation/regressions.rs` |
| A user could watch another user's private directory with `inotify`. | Review | The lookup refuses watches and handles. [Mount](../docs/mount.md#privileges) has the remaining cases. | `crates/varve-cli/tests/mount/watches.rs` |
| A file that was open when a data disk was restored from an old copy read old bytes. | Review | The client rereads the inode after a data server starts. | `old_copy_of_a_data_disk_refuses_files_that_were_open_before_the_lost_change` in `crates/varve-cli/tests/data/fsck.rs` |
| `Client::close` lost the buffered writes of a dropped file. | Review | It flushes them. | `closing_a_client_flushes_its_dropped_and_open_files` in `crates/varve-cli/tests/data/semantics.rs` |
| `varve cp` truncated a file that it copied onto its own path on a mount. `cp`, `mv` and `ln -sf` could destroy a destination in three further cases. | Review | They refuse. | `cp_refuses_a_file_and_its_own_path_on_a_mount` in `crates/varve-cli/tests/data/commands.rs`, and the tests of those commands |
| The watch guard recorded any failed `O_PATH` open as refused, so `EAGAIN` during a server pause made a later `rmdir` of the user's own directory give `EACCES`. | Review | Only `EACCES` is recorded. | `open_that_fails_during_a_server_pause_prevents_no_removal` in `crates/varve-cli/tests/mount/watches.rs` |
| The record of a refused open was bound to a name and had no end. It refused the removal of a new directory of that name, or of one that the user had since been given. | Review | It names the inode and the thread's start time, and ends at the thread's next `rename` or `rmdir`, which checks the permissions again. | `refused_open_does_not_apply_to_a_replaced_or_accessible_directory`, `refused_open_applies_only_to_the_next_removal` in `crates/varve-cli/tests/mount/watches.rs` |
| `mv -b` into a private directory renamed that directory to its backup name. | Rereading the guard | The record also applies to the source of a rename. | `move_into_a_private_directory_does_not_replace_it` in `crates/varve-cli/tests/mount/watches.rs` |
| Watches and `O_PATH` opens below a mount point that covers a private directory give `ENOMEM`, and `mv` there replaces an empty target directory. | Review | **Not fixed**; [Mount](../docs/mount.md#privileges) states it. Exempting the mount points in the caller's mount table was tried: a user could then watch the covered directory through a detached bind mount. | That exemption fails `covered_directory_is_checked_by_its_own_mode` in `crates/varve-cli/tests/mount/watches.rs` |
| After a burst from 9,000 clients on a saturated network, their probes and retries kept it saturated, and almost nothing committed until they gave up. | The lab's run on separate machines | Clients back off per server: see [scale.md](scale.md#a-retry-storm). | `crates/varve-client/tests/engine/congestion.rs` |
| With that backoff, a mkdir on healthy servers waited up to 4.8 s after a slow server had failed (P5). | The independent check on separate machines | A retry waits only for the congestion of the server that it is sent to. | `congestion_delays_only_retries_to_its_server` in `crates/varve-client/tests/engine/congestion.rs` |
| A restarted coordinator that deferred to another proposer never learned its peers' votes. With two servers dead, its undecidable transactions filled its windows for live peers, and it refused changes on them (P5). | Simulator, seed 534,966 of 50385fa, with a window of 1 | After its own promise, a rejection frees the sender's slot. | `rejection_frees_the_window_slot_of_a_coordinator_that_has_promised` in `crates/varve-txn/src/proposer.rs` |
