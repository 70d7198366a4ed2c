# Did a changed test become less strict?

A fault test may change only if it is wrong, and its replacement must be as strict. This review, made apart from the changes,
covers tests, checkers and fault injectors from d7b9d99 to 33f8c81, and new tests that were changed after they had failed.
Where the first version of a new test was never committed, the verdict rests on its description. An asterisk marks a change that
only the diff showed. Rules are those of the design. The seeded bugs were read, but not run.

## Since 0.3.0

| Test | Why it was wrong | Replacement |
|---|---|---|
| `failed_fsync_stops_the_server_and_acknowledges_nothing` | It left half a MiB for the journal and the object, and the journal's fsync once failed first | Only the object's blocks of the device fail. The assertions are the same |
| `kill_during_a_flush_fails_*` | A sleep stood for "the calls are waiting" | They first wait until the threads are in `syncfs` |
| `another_users_link_that_appears_during_a_command_is_not_followed` | It needed both outcomes within 200 commands | It repeats those 200 until it has seen both |
| `new_owner_is_refused_on_a_path_descriptor`, `link_of_a_file_that_is_replaced_twice_is_stale` | Expected failures that must win a race | Unchanged, but outside the ordinary run |
| `fsck_lists_a_file_whose_copies_are_all_from_before_its_truncation_to_zero`; the simulator's last snapshot on full disks | They had become less strict | The report must name both servers; the pause is [gone](bug-snapshot-requests.md) |
| `only_administrators_manage_nodes_and_bad_names_change_nothing` | It took a missing `access-list` for "nothing changed", and a new cluster now stores its version there | The file keeps its bytes |
| `large_request_ends_while_only_its_clients_path_loses_large_packets` (expected failure, simulator) | The fix of data-37 is in the client's sockets, which the simulator lacks | `node_that_can_send_no_large_packet_to_any_server_finishes_its_calls`, on real servers |
| `read_ends_while_another_clients_buffered_write_lacks_space`, `writer_reads_its_file_while_its_recalled_write_lacks_space` | Expected failures of files-26 | The same faults in `refused_flushes.rs`, with exact results |
| The tests in `broken_links.rs` | Tunnels could hide a wrong choice of the server that yields | Each case runs in format 5, which has none, and in format 6. A sweep of all cases replaces the ignored random one |

## Still missing

| Test | Gap |
|---|---|
| Simulator, `restarted-server`* | It misses its limit of 500 ms ([0.52 to 0.79 s](leader-change.md)), so no test runs it. Its checks of errors and leader changes therefore do not run either |
| `varve chaos --administration` | It restores unread bad blocks before the `recover` round, which failed in about 1 run of 60. Two lost copies and a damaged third are beyond every promise, but `recover` still does not verify its copy. The manual says so |
| Data suite and inline files | Each test runs in one configuration. Those that fault, fence or inspect a data server set `inline_file_bytes = 0`, and the others use the default. Faults during a move to the data servers are left to the simulator and the independent check |
| A cut in one direction between a client and a data server | Only the [independent check](independent-check-files.md) has it |

## Weaker without need, and restored

| Test | Change | Now |
|---|---|---|
| Simulator, `check_stores` | Accepted one change of leaders in a settled cluster, for any cause | Accepts it only while a server yields. Also run with 500 replicated and 300 storage seeds |
| Simulator, objects that remain after reclamation | One old disk excused them on all servers; so did a damaged journal* | Excused only on the server with that disk |
| `varve chaos`, set-up of a group* | Retried `ENOSPC` in every run | Retries only in runs that fill disks, until the same deadline. The retry had never worked, because it compared the wrong error type. It now matches only a reply of `ENOSPC` to a set-up change |
| `varve chaos`, `set-replicas` round | Removed unread damage first, after the round had lost keys | It meets the damage again. The system was [fixed](verification-before-removal.md) |
| `varve-objects`, `crashes.rs` | Resent duplicates only in the current epoch | Also sends the original, which must give `StaleEpoch` |
| `data/full_disk.rs` | The largest record fell from 5 to 4 MiB, so no split write met a full disk | A second test writes 5 and 9 MiB. It allows a prefix of the failed record, which the first version forbade |
| `quick_file_seeds_pass`* | One seed in eight has a sole writer. `ClientDeathDuringWrite` blocks a link and so excuses orphans, which lowers the computed share of seeds that check reclamation from 30% to 24% | 1,450 seeds instead of 1,000 |
| Simulator, `PausedServer` and `IsolatedServer` | No test ran them | Tests run them |
| Simulator, `KilledServer` and `HungDisk` | No test ran them, and they missed their limit of 2 s with 2,025 and 2,022 ms | Tests run them. The system was [fixed](leader-change.md): 1,479 and 1,611 ms |
| Simulator, `OverloadWithLostServer` | The minimum rate fell from 75% to 70% of the peak | 75%. Seeds 1 to 4 keep 90% to 93% |
| Client engine, `one_slow_round_trip_*` | A retry could wait 10 ms | It cannot wait. Only two slow round trips in succession delay a retry |
| Data suite, `create_cluster` | Turned inline files off for all tests, so that one test had the default configuration | Tests of semantics, locks, commands and coherence use the default |
| Simulator, `draw_bounds`* | Half of the seeds started with an admission limit of 1, which leaves fewer concurrent changes per shard | One seed in 8 has that limit |

## Weaker, but forced

| Test | Change | Reason |
|---|---|---|
| `no_call_waits_over_three_seconds_*` | The cut from client to data server became a cut in both directions | The simulated link is wrong: it delivers heartbeats without acknowledgements, so the restored case times out. On real TCP, with a blackhole rule for one data server's port, a 3 MiB write and fsync on a mount took 2.03 to 3.03 s in 6 runs, with correct bytes |
| `congestion.rs`, now `overload.rs` | Shorter backoffs; the test of probes after refusals is gone | Timeouts follow measured delays, and waiting must add no messages |
| Replicated seeds* | Shards no longer suspect a peer after 200 ms. A quarter of the other seeds still do | There is one failure detector per server |
| Simulator, `observe_checkpoint`* | Skips stores that are incomplete or have lost ranges | A bad block fails only the calls that need it |
| `table_deleted_after_a_failed_manifest_fsync_*` | The read must fail, instead of the start | A bad block stops no server |
| `writes_queued_at_a_paused_server_*` | Default hold term instead of 3 s | Space grants expire with the hold term |
| `files_of_a_dead_data_server_*` | 1 to 32 buffered files instead of exactly 255. The exact memory bound moved to the simulator | A client buffers only within its grants |
| `mount/local_access.rs` | A subdirectory no longer refuses the socket's attribute. `containers.rs` checks the confinement | Access must work wherever the mount is visible |
| `placement_avoids_servers_*`* | Compares the set of servers, not their order | Placement is now random, weighted by free space, and has its own test |
| Audit with replicas* | Files have two copies, so one can hide a loss on the other. `REPLICAS=1` keeps one | Two copies are the default |
| Workload generator | No invalid `default_stripe_count` on one shard | Its validity would change during growth. `file_commands.rs` still tests a refusal |
| Storage seeds | `ENOSPC` only while the full server is a target; `rebuild_delay` more time after a sole member; tables always shipped; block bounds of 16 bytes | Placement considers free space, former members may rejoin, and copies merge at one log point. Real servers always ship tables |
| `damage_tests.rs` | A shared bad block may lose 50 to 99 keys | A bad block hides its range in older tables too |
| Comparison of copies | Skips units that no file offset maps to | No read can see them |
| `SlowNetwork` | A fifth of the peers' bytes need not fall with the rate | Heartbeats are periodic. The bound is unchanged at the usual rate |
| `varve-replica`, `administration.rs` | Restarts exited servers before it empties all disks but one | The check needs one current disk. A sole outdated survivor is no longer covered there |
| The same, `lose_disks` | A shard that is served 100 ms before the deadline, but not at it, gets 100 ms more | One seed's sample fell in a planned handover of 15 ms, 10 s after the recovery. A lost shard is now checked twice |
| `buffered_write_waits_for_space_*` | Lost its cases of removal and truncation | Buffered bytes are never discarded for lack of space |
| `lookup_without_an_exact_size_*` | Stores before the pause | The refresh may drop a page, and a fault that then times out gives `SIGBUS`, as documented |
| Independent check of silent mounts | A silence ends when a change of that node returns | A node is silent until its packets arrive. A new case checks that boundary |
| Independent check, waits for a healthy status | They ignore `slow` | On an overloaded machine, log writes do take 100 ms. Every other problem counts |
| Independent check, a data disk that another program fills | Frees the space 8 s after a write has succeeded on the full disk | That write is buffered, and other nodes wait for it, as documented. The first version waited forever. Its author made this change, and nobody else has reviewed it |
| `mount/byte_model.rs` | A history with at most 10% exact observations no longer fails the test | That share measures the scheduling, not the system. Such a history is still checked, and 12 of at most 24 must exceed it |
| `unknown_disk_versions_*` | The log header's checksum changes with its version | A header that differs only in its version byte is a damaged one, and is restored |
| Simulator, `check_replicas` | Also waits until no server reports a slow disk | That report starts a handover. The assertions are unchanged |

## As strict, or stricter

| Test | Change |
|---|---|
| Byte-level model, file seeds, audit, `mount/byte_model.rs`* | Stricter: no excuse for a loss after an error or on a full disk, for `ESTALE` in a listing, or for a `stat` during a truncation. Calls without a timeout must wait |
| `narrowing.rs`, `wait_until_replicated`, `is_settled` | Stricter: fewer orders are allowed, and more conditions must hold |
| `full_disk_gives_enospc_*`, `damage_that_a_compaction_finds_*`, `channels.rs` | Stricter: they had asserted a late error, a stopped server and a closed channel |
| `varve chaos`, `varve fault-run`, `failover/faults.rs`, `scripts/run-audit` | Moved to one harness with the same faults, weights and durations |
| `scripts/check-replica-bugs`*, tables of seeded bugs* | The script is part of `varve-sim seeded-bugs`, with the same 3,000 seeds. No bug was removed |
| `check_deposed_leader` | Stricter: the reader can reach only the deposed leader, and reads for 4 s instead of once* |
| `file_handles_for_nfs_*`, `fanotify_needs_read_permission` | Stricter: older kernels must give one exact error, and nothing is skipped |
| File seeds, `EXPECTED_MARKS`* | Stricter: two more kinds of fault, both ways to send a payload, and six more marks |
| Seeded bugs* | Five follow the new source text, with the same defects |
| `data/loop_disk.rs`, `commands/support.rs`, ports of test clusters*, `bench_cluster.rs`* | Fix a shared superblock, a full pipe and a port conflict, and keep a failed run's logs |
| Simulator, `replica_audit.rs` | Stricter: a record also counts as durable once an early frame is delivered for it, and no later leader may replace it |
| `direct_ack.rs` | A count of hops ignored the simulator's jitter. Two tests now assert that records and votes do not wait for acknowledgements to their leader |
| `resized_reads.rs` | `sendfile` runs in a thread, because on Linux 6.1 it waits for the paused servers. Stricter: three more kinds of opener* |
| `resized_reads.rs`, `waiting.rs`, `lookup_without_an_exact_size_*`, two tests of the import; the simulator's default | `inline_file_bytes = 0` keeps their small files on the data servers that they fault. Earlier seeds draw the same workloads |
| Seeds with inline files | Only these fill a metadata disk in a file run, and only then may a call by name give `ENOSPC` |
| Simulator, `inline_files.rs` | Two set-ups now reach `ENOSPC` and avoid the grants' backoff |
| Load generator | Averages its cross-server fraction over more operations, which removes [bursts of its own](load-generator.md). Runs with `--faulty-servers` keep the old window. Latencies from before and after are not comparable |
| Simulated log writes*, `Machines::cut_power`* | The first report their duration; the second retries a busy unmount after the power is cut |
| Client engine's harness | Records `RestoreLeases` apart from other messages |
| `varve-replica`'s harness*, simulated clients* | A verification succeeds at once, since those stores have no bad blocks; a connection to a server that does not exist fails |
| `file_support.rs`, `runtime/full_disk.rs`* | Share their set-up, with the same values |
| Independent check: `commands_grant_*`, `reverted_disk_after_drained` | The first removes `client.pem`, so that it tests the socket. The second cancels the drain first, and another case has the drained server |
| `check_disk_refusal`, `restart_with_thousands_in_doubt_*`, `old_copy_of_a_data_disk_*`, `damaged_stores.rs`, `failover/recovery.rs`, `failover/placement.rs`, `pause_of_the_home_*`, `outage_of_one_shard_*`, `mount/listings.rs` | The set-up now reaches the state that the assertions need |
| `flush_reports_a_lost_write_*`, `expired_append_*` | Another fault causes the same loss or abort |
| `later_write_does_not_hide_a_truncated_file_*` | The write may succeed, but the read must give the same error |
| Replicated seeds, damaged disk* | Damages nothing on a server without stores, where the injector itself had panicked |
| Recorder of listings | Pairs entries with the attributes of their own snapshot |
| Client engine, `failures.rs` and `leases.rs`; the query budget* | The same checks per server; the budget's test moved with its bounds |
| `clean_pages.rs`* | Lost only the assertions about two removed methods |
| Replica oracle*, simulated `BelowReserve`*, scrub in the server's test harness* | A loss is accepted only in the next epoch; `Exhausted` still reports no free bytes; the scrub is delayed so that the intended read finds the damage |
| Commands, error messages and object names | Follow the product, with equally exact expectations |

## A recovery test that assumed one placement

`unresponsive_member_needs_a_confirmation_and_its_rejected_copy_stays_usable` failed once in four full runs. It erases the shard's three targets, and also the server with the rejected copy if that is no longer one of them.
It then has erased four of six voters, so `varve recover` rightly calls each copy "possibly outdated", but the test expected "not in sync". Placement by load probably made that branch reachable.
The test now expects exactly one of the two states, by the count of erased servers. An independent review by a model found that as strict, and added the wait for six voters, on which both states depend.

## Races that a test had to win

[Why each could fail](deterministic-ci.md). Their [review](#review-of-the-forced-races-and-the-restorations) is below.

| Test | Change | Strictness |
|---|---|---|
| `no_removal_follows_the_move_of_a_higher_ancestor` | A stopped server owns the 20,000 files, instead of a stopped `rm` and ten attempts | All files must remain, where over 2,048 did, and the command must report the move. It fails if a batch has no path |
| `getcwd_lags_behind_a_rename` (names-8) | The mount is paused during one rename, instead of up to 1,000 renames | The same expected failure. New: the path must become right afterwards |
| `concurrent_appends_leave_the_offsets_of_their_records` (bytes-11) | Both appends start while the metadata servers are paused, instead of up to 100 rounds | The same expected failure. One round of the race remains for its checks of contents and offsets, where the first collision used to end the rounds |
| The two remapping tests of `mapped_buffers.rs` (bytes-6) | Wait for the read's request and for the second `mmap`, instead of 0.3 s each | Stricter: that `mmap` must return during the read |
| `TestCluster::signal_server` | Returns from `STOP` once the server has stopped | No assertion changes |
| Property tests in `.ci/run` | A fixed seed | The same count of cases. Repeated CI runs no longer try new ones; `scripts/test.sh` still does |

## Review of the changes that came with late votes and snapshots

A model that had written none of these changes reviewed them, and made the restorations.

| Test | Verdict | Now |
|---|---|---|
| `outdated_worker_*` | Weaker: a wait of 2 ms removed the worker's request in flight | No wait. The test's own change may be refused once, and only if the epoch has risen |
| `append_to_a_full_disk_returns_*` | As strict: the same deadline and results, and only a cached read is followed by 10 µs. It fails at seed 3 without its fix | Unchanged |
| `sendfile_reaches_the_returned_appends_*` (bytes-49) | Weaker: 20 s instead of 600 s, whatever the rate. The bug had shown in 4 of 1,663 appends | 20 s and at least 4,000 appends, which miss that rate once in 15,000 runs |
| `seeks_in_growing_files_*` (bytes-50) | One pause instead of three. Each of its 24 readers had failed with a probability of about a half, so more pauses add nothing | Unchanged |
| Three of `durable_writes.rs` | Weaker: no default mount | From Linux 6.18, the mounts without the barrier have the default options again. Behind the barrier, a default mount may not buffer |
| `unknown_disk_versions_*` | Weaker: no log that needs recovery | A second test kills the servers |
| `interrupted_copy_resumes_*` | Weaker: the erased server never had to finish | It must in some seed of each of the four faults. It does in all 24 |
| `discard_changes`, `is_stopped`, `refusal_of_unproven_record_before_fsync` | The earlier assessments were read and accepted | Unchanged |
| `EIO` of snapshot reads in storage runs; `snapshot_prepares_newer_epoch` | Still weaker | [Restored later](snapshots.md#the-simulator) |

## Review of the forced races and the restorations

A model that had written none of these changes read them. It ran none of these tests, and no mutation.

| Test | Verdict |
|---|---|
| `no_removal_follows_the_move_of_a_higher_ancestor` | Stricter: no file may go, and success is no longer accepted. Its batches now have their inodes on another shard than their entries. Both kinds get the same path step |
| `getcwd_lags_behind_a_rename` | Stricter: a broken script no longer counts as the expected failure, and the path must become right |
| `concurrent_appends_leave_the_offsets_of_their_records` | As strict while bytes-11 is open. With its fix, the first round must also assert 100 distinct offsets, since one forced pair is less than the earlier 10,000 appends |
| The two remapping tests | Stricter. A fix of bytes-6 that makes `mmap` wait for the read would fail them |
| `TestCluster::signal_server` | As strict. It also returns for a server without a process, which answers nothing either |
| Property tests in `.ci/run` | As strict in one run, weaker over many: CI finds no new case. No failure caused the change, and other runs still draw new cases |
| The restorations of `unknown_disk_versions_*`, `durable_writes.rs`, `sendfile_reaches_*`, `interrupted_copy_*` and `outdated_worker_*` | Each only adds a case or an assertion, or removes a wait. The removal of `log-fingerprint` follows all refusals, so it hides none |

### The simulator's narrowing after a lost refusal

The change is right, and the check loses no promise.

- **The history of seed 500001231873 is linearizable at the rejected read.** The `unlink` ran from 0.051 s to its first reply at 0.406 s. The `stat` that missed it ran from 0.204 s to 0.292 s, within that call.
  Shard 1 appended its refusal at 0.290 s, failed to sync it, and restarted without it. No earlier read can have seen the removal, because that shard had never voted.
- **The new bound is right.** A commit is decided only after the restarted participant has locked the keys again, and it can then no longer refuse. So no read after the first durable outcome can miss the change.
- **It cannot accept a wrong history.** The bound only replaces a later reply or an unknown end. The clients' own times remain the limit.
- **It is wider than needed.** It also applies to a participant that had its proof in memory, and has not refused. Those transactions get a later end, and the checker more orders to search.
- **A lease from between the refusal and the crash would outlive that commit.** A shard accepts tentative records only if its successor waits for all its leases. These seeds skip that wait, and their clients have no cache.

### A full disk and partial clones

`overwrite_without_space_for_its_clone_*` expected `ENOSPC` from its first overwrite, which now clones only one unit. It now overwrites unit after unit until one is refused, and fails if none is.
A model that had not written the change found it as strict in its answers: the refused byte must be absent, each accepted one present, and the snapshot unchanged. The last wait uses the refused offset, which still needs a clone.
One case is narrower: the append that must find space now follows only the refused truncation, and no refused overwrite.

### A refused allocation no longer fills the disks

`allocation_takes_space_until_it_is_punched` filled the disks with a `fallocate` that gave `ENOSPC`. That now frees its space, so the test then writes until `ENOSPC`, and also checks the size. All its assertions remain.

### A failed write replaces no later one

`failed_write_may_be_applied_late` asserted that the byte model *accepts* a failed write that replaces a later one, which is [a bug](bug-delayed-shared-write.md). It now expects a violation there,
and still accepts the late write if the two calls overlap. The model only became stricter.

### Two tests of shared writes, after the fence for delayed writes

- `shared_write_that_is_resent_after_a_restart_is_applied_once` needs a write that is applied although its replies are blocked. An overwrite of another node's unseen write now needs a reply first, so its client writes once more beforehand. All assertions remain.
- `copy_that_is_full_repeatedly_stays_and_no_refused_write_appears` passed only while no checkpoint fell due on the full disk, where a simulated server exits. One more message changed the random draws.
  It now fixes the checkpoint interval, and runs eight seeds instead of one, the old one included. All assertions remain.

### A partial write, and a moved working directory

- `refused_write_at_keeps_its_earlier_units` expected `Error::Errno(ENOSPC)`, which says that nothing changed. It now expects an `OutcomeUnknown` that equals `ENOSPC` and is not retryable, and checks the same bytes.
- `moved_working_directory_is_not_confused_with_its_successor` accepted a success or a refusal. It now requires the success.

### The simulator's recovery from one member

The phase submitted `ForceRecovery`, and started the next faults once its calls had ended. If no call needed the shard, a power loss could interrupt the recovery, which then awaits another `varve recover` by design.
Seed 1250000000041 reached that after a new log record had changed the random draws. The phase now also asserts that every shard serves. Its seeds, faults and other assertions remain.

### Two tests of `recover`

- `old_copy_with_followers_on_new_disks_is_recovered` is restored: it no longer makes a second change before it saves the disk.
- The simulator's phase `recover_from_one_member` now waits until the recovered shards serve, as the command does, and asserts that. It is weaker in one respect: its faults no longer hit a recovery before the shard's first record.
  Such a shard [now needs a repeated command](bug-interrupted-recover.md), which that phase does not send. `shard_whose_server_restarts_during_a_rollback_serves_only_with_one` crashes the source at 40 moments, and repeats the recovery. Nobody else has reviewed this yet.

### A sync after another node's lost writes

These tests expected success from the first sync after a lease with buffered writes had been taken, which was [a bug](bug-unreported-lost-writes.md). They now require `EIO` there, and keep their other assertions:
`suspended_holder_loses_its_lease_and_its_unsynced_writes`, `default_mount_fails_each_syncfs_after_it_has_discarded_writes`, `uncommitted_overwrite_of_a_crashed_writer_is_not_discarded`,
`unfinished_move_of_an_unresponsive_holder_leaves_no_byte`, and the two that use `take_over_file`. In `paused_mount_does_not_overwrite_the_next_lock_holder` only some files have a lease, so one extra sync may give `EIO`.
The seeds accept `EIO` from a sync only once a node has expired or was evicted.

### Expired appends

The two tests `expired_append_does_not_take_*` need a reservation that expires. Other clients now finish a small append, so theirs has 16 KiB and one byte. The expected failure for files-29 has that size too,
and `dead_appenders.rs` requires success for small appends.

### `shared_write_of_a_paused_node_keeps_its_quota`

It read the usage directly after a write, which may get the exclusive lease and stay buffered. A new log record changed the random draws, so that it did. The writer now syncs, which must succeed. All assertions remain.

### Unlocks during an outage

An unlock now [waits for all users' writes](bug-open-unlock-and-eviction.md). `unlock_does_not_wait_for_the_writes_of_another_user` asserted the opposite, and is replaced by
`unlock_waits_through_an_outage_and_then_has_synced_the_writes_of_all_users`. The three `next_holder_*` tests and `snapshot_passes_a_file_that_lacks_required_writes` went with the mark that they tested. None of them was in 0.3.0.

### A sync's `EIO` in the file seeds

Stricter. A handle may report two losses for each unresponsive period of a node that has opened its file for writing. One would be exact,
but seed 4080000000007 showed a second report of one lease after a `ChangeCopies`: `LostLease` has the content digest, which such a change alters (from reading). A node with an unfinished create counts for every file,
because that create may have left it a lease: four of about 1,100 seeds showed such a report.

### `half_of_the_shards_use_half_of_the_remainder_during_a_partition`

It was not in 0.3.0, and asserted the early `EDQUOT` that [broke Q4](bug-quota-partition.md). It went with that rule. Its bound on the sum is now an expected failure,
`both_sides_of_a_partition_together_stay_within_the_limit`, and `shard_gets_the_whole_remainder_however_many_servers_are_down` asserts Q4.

### A busy writer in the mount's model

`read_succeeds_beside_a_busy_writer_and_a_truncation` was an expected failure, and [now passes](bug-bytes-52-truncation-blocks-lowering.md). The model's `Action::ReadStatus` waits for the writer, as the mount's does.
### `failover_during_concurrent_creates_keeps_the_limit`

Stricter. It allowed an excess of a sixteenth of the limit, and now [requires the exact count](bug-quota-failover.md). Its seeds and workload are the same.

### Expected failures of names-7, -20 and -26

They now require the right result. `access_to_a_directory_is_granted_without_kernel_stacks` became `access_to_a_directory_is_checked_without_kernel_stacks`, with more cases.

### `grow` in `placement.rs`'s test of failure domains

It grew a cluster that had never started, which [`grow` now refuses](bug-small-command-errors.md). The test starts the cluster first. Its assertions are the same.
### `ETXTBSY` across nodes

`running_program_is_protected_only_on_its_own_mount` asserted [the defect](bug-running-program-is-overwritten.md). `running_programs::another_mount_changes_a_program_only_after_its_exit` replaces it, and also checks the refusal on the program's own mount.
### The fuzzer's generator

Wider. It chose enum variants 0 to 15, and now chooses all, so the seeds of the tests in `fuzzing.rs` send other input. Their counts of seeds and their assertions are unchanged.
`peer_frames_cause_no_panic` now adds a forged transaction to half of its steps, instead of replacing three of 16 variants by one: with 27 variants, too few were prepared for its minimum.

### `copy_outlasted_log` in the storage seeds
The test required one of its 300 seeds to reach that mark. Only 7 of 1,500 did before the day's fixes and 5 after them, so any change of timing could fail it. `tables_continue_a_copy_that_outlasts_the_log_in_memory` now forces that path in each of four seeds, and compares the stores.
The 300 seeds and their other marks are unchanged. The wider run also found that seed 1500000001054 panics, with and without the later fixes: the simulator's audit asks a leader for log that it has already trimmed. That is open, and its cause is not traced.

## Review from ee34afac on

A model that wrote none of these changes read each changed or removed line of the tests, the simulator and the mount's model. It built and ran no test.
An asterisk marks a change that this file had omitted. No seeded bug has changed, and the text of each of the 291 still occurs exactly once.

| Test | Verdict |
|---|---|
| The quota's partition test | **Weaker.** Giving up its bound is forced by [the proof](bug-quota-partition.md), and 0.3.0 had none. But its last step went too*: no test now checks the limit after a partition has healed. `dead_server_stops_no_other_shard_and_learns_the_limits_that_it_missed` checks it only after a kill or a pause. Restored since, as `limit_is_exact_again_after_a_partition` |
| `snapshot_of_format_5_has_the_permissions_that_it_has_after_a_rollback`* | **It asserts a defect**, the earlier mode beside later bytes. That is forced: 0.3.0 must read the same snapshot. The test of format 6 is unchanged |
| The replacement of data-37's test | Exact results on real servers, so stricter in its assertions. Its fault differs: all paths lose large packets. One such path beside intact ones, with replicas, has no test |
| `broken_links.rs` | Stricter. The sweep has slow copies, and counts the copies. It omits only cases without a connected majority. The long run has only format 6, like the one that it replaces |
| Tunnels in the simulator* | A tunnel ignores link faults until the next check, which is at most 500 ms later. `partial_partitions.rs` runs only in format 6, where a tunnel can replace a yield. Its limits are unchanged |
| The mount model's scheduler* | It changed after seed 181,090 had failed, and it was wrong: it skipped to the next wake-up although a timer of the mount was due. It now delivers that timer first. Stalls of tasks, the assertions and the seeds are the same |
| The mount model's `ReadStatus` | As strict. It assumes, as the mount does, that two clock ticks end a write. It does not model a writer that `/proc` hides |
| `removed_unreachable_file_of_an_earlier_snapshot_delays_no_snapshot`* | Stricter. It was snapshots-1's expected failure, and now also reads the earlier snapshot |
| `sole_members_at_both_ends_of_a_link_need_no_copy`* | Stricter. It was links-3's expected failure, and now passes in format 6 |
| `unreachable_server_is_a_retryable_failure`* | Unchanged, but fsck now waits for its timeout, so it takes 30 s. The exit status and the message are the same |
| File seeds from an offset of 65 billion* | They now have one metadata server and its restarts. No test had used them |
| A simulated client's connection to a data server that does not exist* | It fails instead of panicking. Only the fuzzer stores such a layout, and a call of any other seed that needed one would fail or never end |
| The fuzzer | Wider. It no longer has pairs of a directory and a name as one value, and combines known ones instead. The minimum counts are the same |
| files-26, names-7, -20 and -26, `ETXTBSY`, `failover_during_concurrent_creates_keeps_the_limit`, `placement.rs`, the exclusive `flock` in a snapshot* | As strict, or stricter |
| `log_on_a_full_disk_takes_more_batches_than_its_segments_have_blocks`*, the replicator tests' `is_inbox_blocked`* | As strict. Existing tests take the same steps, and only new ones use the variants |
| `limit_is_exact_again_after_a_partition` | It restores the lost step, and is stricter: it also checks both sides' refusals |
| `copy_outlasted_log` in the storage seeds | As strict for the mark, which four seeds now force. They have no random faults, so that path meets those only in the rare seeds that still reach it |
| The tests of `rotate` (1a997baf) | As strict. The final lists are the same. Their changed steps had required the deletion that weakened N9 |
| `directory_with_entries_that_no_replica_can_read_is_named_and_removed`* (548f9527) | **Weaker, but forced.** The discard lost intact files, and is gone. The removal is now an expected failure, and the test requires that no further file becomes unreadable. It no longer checks the discard's exit status |
| `recovery_of_several_shards_finishes_without_its_command`* | As strict. Its steps moved into functions |
| The wait for a checkpoint in `rollback.rs` (25860b40)* | As strict. The test was wrong: it read a log and a store once, where `inspect_replica` repeats that. A log that never replays still fails. The wait takes no time unless the old test would have panicked, so all other seeds run as before. It allows `PROGRESS_TIMEOUT` and any error, where a server allows 20 attempts |

### `rotation_at_the_limit_of_snapshots_deletes_first` and `rotation_on_a_full_server_deletes_first_and_waits_for_the_space`

They were not in 0.3.0, and required the early deletion that [broke N9](bug-full-cluster-with-snapshots.md). Their successors require the same final lists.
The rotation that must fail at the limit now has `--keep 2`, because one that replaces its only snapshot succeeds.
