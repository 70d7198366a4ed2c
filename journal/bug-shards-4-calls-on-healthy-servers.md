# shards-4: calls on healthy servers did not succeed

**Found by** a run of a million simulator seeds, the audit, and a tester with a recorded history, a model. The seeds were diagnosed at 8f045c8.

| Case | Cause | Fix | Test |
|---|---|---|---|
| Seeds 47112, 815390, 856877 | Before it had read their heartbeats, a resumed server counted all peers as down for one tick (856877 and 815390, by their traces; 47112 also starts transactions with dead participants after the probe has begun). The simulator took that for the detection of the dead servers. Old heartbeats then revived them for 500 ms, and new transactions had two dead acceptors | The first check after a pause leaves the reachability as it is | `resumed_server_counts_no_live_peer_as_down` |
| Seed 440482 | Participants aborted a transaction while its coordinator seemed down. The record then reached one of them, which ignored it. The coordinator waited five timeouts for a peer that answered other transactions | A late record is answered with the outcome | `coordinator_learns_of_an_abort_that_preceded_its_record` |
| Stalls of 5 s after a reboot | A client kept its half-open connection to the former leader, and trusted it when the shards returned | A former leader that stays silent for 1 to 3 s is probed, which ends the connection | `connection_to_a_former_leader_that_has_lost_power_ends` |
| Calls that stalled for 120 s | Not proven. By reading, an attempt to open a channel was never repeated while its connection worked | It is repeated after the silence timeout | `attempt_to_open_a_channel_is_repeated_if_a_working_server_ignores_it` |
| A rename needs the dead home of an ancestor of its target (one replica) | The rank repair read one ancestor more than it needed | It stops at a directory whose bound on its parent is low enough | `move_into_a_newer_directory_does_not_need_the_home_of_an_older_ancestor` |

**Still open.** If that ancestor is itself newer than the moved directory, its rank must be lowered, which only its home can do. Raising the moved directory's
rank instead would void the upper bounds that handles and children hold. Expected failure: `move_into_a_newer_directory_does_not_need_the_home_of_a_newer_ancestor`.

A path that the transaction locks, as for [commands-23](bug-commands-23-removals-after-a-move.md), would exclude a cycle for this move without that home. But the ranks
would then allow a later move of the ancestor into the moved directory. This was reasoned, not built.

A second reading of the link's states found no unbounded wait. The longest is a handshake that the server's kernel acknowledges, at 60 s.
