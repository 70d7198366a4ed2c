# Measuring isolation from a faulty server

## Problem

Every climate job touches every server. With sequential processes, one paused server stops all of them within a
second, and the idle cluster says nothing about whether healthy servers keep working.

## Telling operations apart

Options:

1. Classify by the result: whatever returns quickly avoided the server. Rejected: an operation that is wrongly
   delayed would be filed with those that must wait, so the check could not fail.
2. Ask the client which servers a call waited for. Rejected for the same reason, and a call that has not
   returned has no answer.
3. Predict the servers in the generator, from the layouts and inode numbers in earlier replies (chosen). A process
   always waits for an operation that is predicted to avoid the faulty server, so a wrong delay shows in both
   the rate and the latency.

The exception is a mkdir whose servers the file system picks. It counts as isolated if its path avoids the
faulty server and the reply's layout does too. The mkdirs that first tried the faulty server and were planned
again therefore count as isolated, with their whole delay.

## A slow disk stopped every new job

First run of `slow-disk` (16 servers, 15,000 per second offered): the targets were met, but job starts rose from
563 to 6,308 per second and the isolated share fell to 71%. A server with 200 ms per fsync still sends heartbeats,
so stripe count -1 included it. Every mkdir waited for it, went to the background, and its process started
another. A real job would take 200 to 400 ms to start, and would keep a stripe on that disk.

Fix: a server reports itself slow when six consecutive heartbeats find a log write pending and a latency of 50 ms
or more. Placement leaves such servers out where it has a choice. This narrows "the reachable servers" in the
definition of -1. Two guards keep it from acting on load: one slow fsync is not enough, and nothing is excluded if
more than a quarter of the servers are slow.

## Mistakes in the generator

| Mistake | Symptom | Fix |
|---|---|---|
| A slow mkdir went to the background, and its process started another job, whose first operation is a mkdir. | In the 0.6 s before a paused server was noticed, every process looped on mkdir, and job starts then ran at 23,600 per second instead of 2,400. On a busy machine the loop started without any fault and sustained itself: 52,000 job starts per second in the baseline, with p99 at 4.7 s. | A process waits for a mkdir whose path is isolated, and nothing goes to the background before the first fault. |
| Latency was grouped by completion time. | Operations from the first second were counted in the p99 after it. | It is grouped by scheduled time. |
| The p99 target was only relative. | An overloaded baseline of 4.7 s "met" it with 6.6 s. | The baseline has its own target of 20 ms. |
| A job's run was purged while a stat of it continued in the background. | `ENOENT` reported as a wrong answer, in `every_fault_scenario_ends_with_correct_answers`. | A run joins the purge queue only when its job has ended. |
| The log comparison read the logs only between crashes. | Servers had recycled the segments of the set-up, which looked like a damaged log. | A thread follows the logs every 400 ms, and a gap is reported as such. |
| Recovery after a restart required every later half second to reach 90%. | A restart that was back in 0.3 s was reported as 5 s, because of one dip on a shared machine. | Two figures: the time of recovery, and the lowest second after it. |

An independent check rejected the last fix: the burst of resent requests alone met the recovery target, and the window had
grown to 1 s after a miss. The target again applies to the start of the last unbroken run of 0.5 s windows. The same check
found that placement on the faulty server showed in no figure, and that an overloaded baseline made the restart target easy.
Both have targets now. Later, an overloaded run reported an isolated p99 of 0 ms, because no operation that was due after the
fault had been sent. Unsent operations now count with their wait.

## A call without a reply for 120 s

In one early restart run, a link got no reply from server 0 until its timeout. Its logs were not kept.

The first guess was a lost wake-up. Reading every wait of the coordinator, the engine's timers, the event loop and the
client's driver found none. It did find that `unreachable_timeout` never ended a call whose transaction cannot be decided.

A build from the time of that run then failed at the first try on an overloaded machine: `metadata server 8 is unreachable:
no reply within 3s`, for 120 s, while server 8 ran and logged nothing. Handshakes that start together share the CPU and
finish together. If that takes more than 3 s, every client abandons its attempt and starts another, and none ever
finishes. 1,000 clients then needed 4 to 6 s. Cheaper curves ([client-cost.md](client-cost.md)) had only moved the threshold:

| One server that runs 3 ms in every 100 (SIGSTOP), `varve bench create` with 3,000 clients | Result, one run each |
|---|---|
| Fixed 3 s per attempt | The first mkdir times out after 60 s |
| The handshake continues while the server's kernel answers keepalives | Set-up and verification finish in 33 s |

A timeout that doubles was considered. It has a threshold too, and would delay reconnection after a partition. Without the
first run's logs, this cause is likely but not proved. After the fix, 32 restart runs on overloaded
8-core machines, and 200 crashes with 1,000 clients, ended without an unanswered call.

Connections to data servers had the same fixed timeout, of 5 s, and now have the same fix. Calls still see the server as down
after those 5 s, so `unreachable_timeout` ends them as before.

## A paused server stopped every process

Until a paused server counted as down, after 600 to 700 ms, each new job waited in a mkdir with a stripe on it. By then all
8,192 processes did: throughput fell to a tenth or less, and the backlog kept the p99 high into the second second. Placement
now treats a peer as slow after 300 ms of silence. In a run at 6,000 per second with 820 processes, the rate no longer
dipped, and only operations due in the first 300 ms waited.

## Directories on a paused server

One `pause` run reported 9 directories on the paused server. The suspects were placement and the detection of silence, but a
mkdir cannot commit without the vote of each stripe, so none can succeed on a paused server. The generator was wrong. It resumed
the server at the end of the measured window, and counted a mkdir by the time at which it was due. In six overloaded runs that
printed their times, 135 to 2,793 were counted, and the earliest of them ended 87 ms after the server had resumed.

**This changed the method;** an independent review found it as strict. The fault now lasts 2 s beyond the window, and a mkdir counts by the
time at which it was sent. A mkdir of the window that waits for the server still counts, however long it waits, and so does one
that selects a slow disk. The window's last operations now also have their latency measured under the fault.

## Replay of a full log

One server under `varve bench create` or `unlink`, killed while it wrote a checkpoint, which leaves the longest log. The times
are from process start to serving, with a warm and a cold page cache, on a machine with other load:

| Log | Prefetched bytes in a map | Decoded values, straight into the cache |
|---|---|---|
| 57 MB of creates | 0.83, 0.63, 1.61, 0.80 s | 0.69, 1.15 s |
| 54 MB of unlinks | 1.38, 1.48, 1.73, 1.35 s | 0.79, 1.04 s |

The rest is cache misses in hash tables, about 1 µs per update whatever the record's size. Halving `checkpoint_log_bytes`
would have doubled the checkpoints of `climate` at peak load, whose records are large and whose keys often die before a
checkpoint. A limit of 500,000 updates hits only the logs that are slow to replay.

One later start took 1.16 s, so the replay was profiled again: 43 MB of creates, on an overloaded machine. With a cold cache it
took 0.87, 1.13, 1.24 and 1.65 s, of which reading the log took 0.05, 0.08, 0.09 and 0.45 s. No function had more than 9% of the
replaying thread's samples. Overlapping the read with the replay would usually gain under a tenth, and nothing was changed.

## Memory with a dead server

The mean per server went from 173 MiB after 75 s to 218 MiB after 150 s. RocksDB's cache kept the blocks of files that
compaction had deleted. With `uncache_aggressiveness`, it was 165 MiB after 200 s. In 600 s on a busy machine, it went from
165 MiB at 120 s to 184 MiB, which missed the target of 10%. Part of that is the namespace: a job that waits for the dead
server never purges its run. At 15,000 per second, the files tripled over the same span, and memory went from 94 to 100 MiB.
With the store's cache cut to 2 MiB, anonymous memory was constant from 210 s on (76 to 77 MiB).

### What grew

The full run on an idle machine still went from 157 to 177 MiB. To separate the causes, five healthy servers ran `climate` at
14,000 per second with 3,072 processes, on a machine with much other load. A temporary patch logged the size of each structure.
Each row is one run, with means per server.

| Run | Memory at a fifth and at the end, MiB | Files, thousands | Log, MiB |
|---|---|---|---|
| One dead server, 600 s, before any change | **140, 159** | 74, 234 | 40, 40 |
| No dead server, before any change | 129, 142 | 23, 33 | |
| One dead server, with abandoned runs purged | 137, 149 | 76, 71 | **32, 37** |
| The same, with `malloc_trim` at each checkpoint | **127, 141** | 76, 69 | 34, 35 |
| One dead server, with the purge and both cache fixes | 136, 147 | 75, 68 | **32, 48** |
| The same for 900 s | 143, 151 | 66, 70 | 48, 51 |
| The same for 900 s, with `MIMALLOC_ALLOW_THP=0` | 96, 102 | 66, 72 | 48, 53 |
| No dead server, with both cache fixes | 126, 142 | 22, 35 | |

The first guess, that the namespace explains it all, was wrong: memory rose as much without a dead server.

- **Constant from 2 minutes on:** grants (5,500), reply slots (1,300), sessions, waiting tasks, unsettled transactions and the
  write-back cache (22 MiB). Without huge pages, the Rust heap stayed at 48 to 50 MiB from 100 s to 900 s.
- **The namespace:** the store's cache follows the store's size. Its mean went from 9 to over 15 MiB while the files tripled, and
  stayed at 11 to 13 MiB when they did not.
- **Replaced table files:** the cache rises from 7 to 16 MiB between compactions. In occasional cycles it rose from 23 to 32 MiB,
  because a point read had spanned the end of the compaction, and RocksDB then deletes the inputs only at the next one. Each
  checkpoint now deletes them, which limits that peak to one checkpoint and 24 MiB. Also, `uncache_aggressiveness=300` gave up on a
  file whose first blocks were not cached. These runs did not show that leak, but a unit test does.
- **Allocators, not fixed:** both keep their peaks. glibc's arenas, which RocksDB uses, went from 25 to 31 MiB between 3 and 10 minutes,
  half of it in the first 30 s. mimalloc with huge pages gained 2 to 5 MiB with a dead server and 4 to 9 MiB without, and 3 MiB
  at once in two concurrent runs. `malloc_trim` saved 5 to 9 MiB, but then the figure follows the phase of the compactions.
  `MALLOC_ARENA_MAX=1` lowered the level and not the slope. Neither was kept. Huge pages stay on, because their effect on speed was
  not measured here.
- **The log, not fixed:** it keeps the most segments that it has ever needed. Its two misses probably came from the load that
  follows a stall: these runs had an isolated p99 of 1.6 and 4.7 s.

**The workload changed.** A job that left an operation in the background never purged its run, so
the target could not tell a leak from a larger namespace. Its process now purges the run 1 s after that operation's timeout of
120 s. The metric, its limit, the timeout and the offered rate are the same, and scenarios under 120 s issue the same operations.
An independent review accepted this on two conditions, both now met: a removal may fail only where the abandoned operation explains it,
and the files at the end must be at least 85% of those at the first sample. The removals take a share of the offered rate, so
job starts fell from 773 to about 700 per second, and with them the rate at which operations begin to wait. The files at the end
of 600 s are 7 to 9% fewer than at 120 s, where they peak.

## Lustre's bug classes

The classes come from the commit log of Lustre's distributed namespace. Tests without a path are in `crates/varve-sim`.

| Tickets | Class | Test |
|---|---|---|
| LU-14719, 13389 | A participant fails after another has applied | `full_participant_refuses_growth_allows_removal_and_recovers`, `crash_points.rs`; apply cannot fail |
| LU-4471 | rmdir races create | `rmdir_and_create_in_any_stripe_exclude_each_other` |
| LU-11549, 12848 | link revives a replaced file | `link_does_not_revive_a_file_that_a_rename_has_replaced` |
| LU-4659, 8569 | Back pointers are stale or unbounded | Files have none; fsck checks directories' in every seed. `thousands_of_links_to_one_file_survive_power_loss` |
| LU-7039, 8753, 8348 | Work follows a failed append | `failed_fsync_stops_the_server_and_acknowledges_nothing` |
| LU-13974, 15645 | Gaps after reconnection | `connection_that_breaks_in_a_batch_applies_each_operation_once` |
| LU-8370, 9848, 6896, 15938 | Block boundaries, new log files, a short log | `every_batch_size_round_trips_from_every_block_offset`, `crashes_keep_acknowledged_batches_and_revive_nothing` and `truncated_or_missing_segment_below_the_durable_position_is_an_error` in `varve-log` |
| LU-16159 | Clean-up overtakes updates | Seeded bug `forgotten_read_as_never_seen` |
| LU-6840, 6880, 7638 | The reply is lost, or recovery needs the client | `crash_points.rs`, which kills the client and submits again |
| LU-11251, 14876, 19076, 11444, 20014, 7653, 14470 | Duplicates that are confused, concurrent, late or planned anew | `requests.rs` |
| LU-11131 | A graceful stop loses replies | `a_rolling_restart_under_load_gives_no_client_an_error` in `varve-cli` |
| LU-7117, 17441, 15118 | Reads of keys in doubt; waiters use up threads | `key_of_an_undecidable_transaction_blocks_its_readers_and_no_others` |
| LU-15527 | An operation builds on an unsettled one | `chain_of_acknowledged_operations_survives_power_loss_on_every_subset` |
| LU-10406 | A late reply is cached | `grant_that_a_revocation_overtakes_is_not_cached` |
| LU-13437 | Rename misses a cached name | `rename_over_a_directory_revokes_both_cached_entries_in_every_placement` |
| LU-8353 | The name changes before the lock | `unlink_removes_the_inode_that_the_name_has_when_it_commits` |
| LU-15285, 15491, 5144 | Lock order | `opposing_renames_both_finish`, and the progress check of every seed |
| LU-4603 | A listing loses entries between pages | `listing_with_pages_of_one_entry_shows_one_instant_while_entries_move`; the cursor holds the name, so equal hashes do not matter |

## Runs on a shared machine

[fault-tolerance.md](figures-0.1/fault-tolerance.md) has the runs of d042a2e. Before [pinning](server-speed.md#pinning-after-all), the
isolated p99 on an idle machine was 39 to 172 ms before the fault, and rose 2.1 times in one of seven runs. On a machine with other load,
the same scenarios were worse and varied widely:

| Commit and conditions | Result |
|---|---|
| 348d700, 32 cores, up to 7% steal time | `pause`: p99 59 ms before and 57 ms during. `slow-disk`: 70 and 111 ms. `restart`: 56,000 per second before, first answer after 0.30 s, 90% after 0.75 s |
| The same, while all cores were busy | `restart --dead-server 1`: 18,200 per second before, first answer after 0.84 s, 90% after 1.81 s |
| Shortly before it, 18 cores | 25,000 to 54,000 of the offered 60,000 per second. `pause` and `slow-disk` missed nearly every target, and `restart` reached 90% after 2.7 s or never |
| Shortly before it, 18 cores, 10 minutes with a dead server | Isolated p99 197 ms before and 459 ms during |

None of these runs at 60,000 per second had a p99 of 20 ms before the fault. [server-speed.md](server-speed.md) examines that tail.

## A dip that was the generator's

`restart --dead-server 1` began to miss its 2 s target: the rate fell to 57 to 74% from 2.5 to 5 s after the restart. We blamed the new
shared window. A build without it had the same dip, and so did one in which a full window makes a request wait.

In the dip the servers had about 100 transactions each, 800 KB of replies waited in the generator's sockets, and its threads were
70% busy, partly zeroing fresh pages. All 256 shards of its entry table doubled at the same size, each under a write lock that every thread soon
needed. A shorter set-up had moved that moment from just after the restart, where it had delayed the first 90%, into the observed window.

| Seconds until 90% for good, on a host with 0.5 to 5 cores of steal | |
|---|---|
| 256 shards, full set-up (1bfda19) | 2.89, 1.15, 2.84, 2.91 |
| 256 shards, short set-up | 5.05, 5.81, 5.74 |
| 256 shards, full set-up, otherwise the same code | 2.16, 1.67 |
| 65,536 shards, short set-up | 0.92, 0.85, 0.94 |

A model that wrote neither change found the larger shard count as strict as before. It did not accept the short set-up, which has about 9%
fewer files and could hide a stall that depends on size. Fault runs therefore have the full set-up again, as in `figures-0.1/fault-tolerance.md`.
