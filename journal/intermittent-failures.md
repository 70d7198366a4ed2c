# Intermittent test failures

One failed test fails CI, so the suites with real processes ran in loops for 90 minutes, with 8 test threads each. Other builds and
simulations kept the load average of the 32 cores between 60 and 290. No run was on an idle machine, and the source changed meanwhile.

| Suite | Runs | Failures |
|---|---|---|
| `failover` | 21 | 5 |
| `commands`; its rolling restart alone | 16; 41 | 3; 1 |
| `data`; its power loss alone | 20; 150 | 1; 10 |
| `mount`; its byte model alone | 17; 36 | 1; 2 |
| `bench_cluster`; its chaos run with administration alone | 22; 87 | 1; 1 |
| `fsck`, `growth` | 18 each | 0 |
| `bench_mount`, `library`, `model` | 12 each | 0 |
| The suites with sockets or processes of the other crates | 22 to 29 each | 0 |

One further chaos run does not count, because an unrelated process signalled one of its servers.

| Test | Failures | Cause | Fix |
|---|---|---|---|
| `truncations_match_the_model` | 1 | **A loss.** The kernel zeroed a cached write after another node's truncation | [reads-during-resizing](reads-during-resizing.md#zeros-in-place-of-a-write) |
| The same | 1 | **A wrong size.** The history fits an `lseek` after another node's truncation, during which another thread closed a descriptor of the file | [reads-during-resizing](reads-during-resizing.md#a-stale-size-from-lseek) |
| The same | 1 | One history had 9.8% exact observations, and the test required 10% of each | Such a history is checked, and another is recorded in addition |
| `chaos_with_growth_and_administration_finds_no_broken_promise` | 1 | **A loss.** `set-replicas 1` kept the copy with unread damage | [verification-before-removal](verification-before-removal.md) |
| The same | 1 | A shard had no leader. The logs were deleted, but the state fits a forced recovery from a damaged member | Unread damage ends before that round. A failed run keeps its logs |
| `fsck_succeeds_while_leaders_hand_over_and_die` | 3 | fsck gave up if a leader died while it connected | It retries |
| `first_server_of_a_grown_cluster_is_refilled_whatever_its_cluster_file_says` | 2 | `cluster grow` took a further block of ports, which another test took while the servers were down | It takes the next ports of the cluster's own block |
| `closed_files_survive_power_loss_of_every_server` | 10 of 54 | Not a loss. Another process's mount namespace kept the shut-down ext4 superblock, and the next mount shared it | Removing the mount point detaches those copies: 0 of 96 |
| `a_rolling_restart_under_load_gives_no_client_an_error` | 2 | The test waited for the load generator's exit before it read a report larger than the pipe | It also reads once there is output |
| `unknown_disk_versions_are_refused_with_nothing_changed` | 2 | Not intermittent: the test's header had become one that the server repairs | The header gets another checksum |
| `appends_from_many_clients_are_disjoint_and_complete` | 1 | `OutcomeUnknown` long before the call's timeout, at a load average of 236. By the code, an append outlasted the test's hold term of 3 s | None |

A data server calls `syncfs` when it starts, which took 16 s beside other programs' writes to the same file system.

## The call that stalled for 120 s

The cause of [that call](client-overload.md) is still unknown, so the watchdog stays. The error shows that the call was a lookup or a change
that was never sent, and that it had no refusal.

| Attempt | Result |
|---|---|
| Temporary assertions after every input to the engine: link and route agree, each call is queued, sent or has a timer, each timer has a tick, and queued output has a woken sender | They held in 1,800 simulator seeds |
| `random_faults.rs`: the engine alone, with wake-ups, slow handshakes, and reordered replies of host and shard | The assertions found a defect: the second of two leader changes in one map could end a channel in the link but not in the router. It is fixed. It stalled no call in 200,000 seeds. Afterwards the assertions held in 60,000 seeds without the watchdog |
| 33 audits of 20 s with the same rate | No warning of the watchdog |
| Wrong guess: the rolling restart above was the same stall | It was the pipe |
| Wrong guess: a long retry delay from a full queue | A shard's delay is at most 2 s |

A stop of the generator's only thread would give the same error, since its first tick afterwards fails all overdue calls. Nothing confirms that.

## A directory that a lossy recovery dropped

`old_copy_with_followers_on_new_disks_is_recovered` once got `ENOENT` for the directory that it had made just before it saved a disk. The saved log had one transaction in doubt,
presumably that mkdir, whose outcome the other shard had long forgotten. The test was changed to make another change first. It is restored, since the [recovery now finds such an outcome](bug-interrupted-recover.md).
