# shards-13: a server restored to before `set-replicas` served alone

**Found by** a tester of the operator's commands, a model.

**How it showed.** All servers stopped, and one started first with a disk and a cluster file from before `set-replicas 3`. It returned old
contents, and acknowledged a create that vanished when the others started.

**Cause.** Nothing on that machine showed that the cluster had replicas, and a server without replicas needs no peer to start. The client
knew better, but did not say so.

**Fix.** A client whose cluster file has replicas says so in its hello. A server that knows of none closes that connection, so the call
waits. If the client's file is old too, no running program knows of the replicas, and the first window of `varve-core/src/incarnation.rs`
applies.

**Test.** `disk_and_cluster_file_from_before_the_replicas_serve_no_client_that_knows_of_them` (`failover`).

## A copy that lacks only the last second

**Cause.** Peers heard a position every 100 ms, and logged it only with a later report, at most once per second. A position that was not
logged when the cluster stopped was forgotten, so a copy from that second passed for good. So did a position that a killed server had reported:
no later report came, and the peers lost it at their own restart.

**Fix.** After its drain, a shard without replicas sends its version to its reachable peers, and exits once they have logged it. Their
confirmations carry their own versions, which it logs. Without that half, the server that stops last would have no witness at all. While it waits, it ignores
its peers' transactions, or a busy cluster would keep moving its position. A shard also logs a peer's latest version when their link ends.

**Cost.** A stop takes one more round trip and two syncs, and up to 1 s if a peer has just been paused. A broken link adds at most one record.

**Tests.** `disks::disk_that_lacks_only_the_last_change_before_a_clean_stop_is_refused` and `peers_log_the_last_position_that_a_killed_server_has_reported`
(simulator); `only_copy_that_lacks_the_last_change_before_a_clean_stop_is_refused` (`failover`). Seeded bug: `stop_does_not_wait_for_the_peers`.

## The last 100 ms, and changes while all peers are down

| The old disk | Can it be told from a restart? | Now |
|---|---|---|
| Lacks a change in which another shard took part | Yes: that shard has its record or vote. Before, it passed, and left half a rename | The position travels ahead of the record or vote in the same frame, and the receiver logs it first. About 25 bytes per frame, only without replicas |
| A copy of the files of a running or crashed server | Yes: it is a copy, and nothing bounds what the original did next | The server exits once its peers have checked it. Deleting `log-fingerprint` confirms the copy |
| A copy from a clean stop, after which the original met a peer | Yes: peers log a new incarnation at once | Refused, as before |
| The same, and the original met no peer | No: every input equals that of a moved directory | Open |
| A snapshot of the volume that lacks only local changes which no peer has logged | No: every input equals that of a restart after a crash, as in shards-21 | Open |

**Rejected.** Holding each reply until a peer has the position closes only the 100 ms. It adds a round trip to every change, makes a paused peer delay a healthy shard, and is what a second
replica does. Refusing changes while all peers are down breaks failure isolation. Refusing every copy would make each move need the confirmation, which operators would then give for a backup too.

**Changed tests.** `moved_directory_needs_all_peers_only_at_its_first_start` now stops its server before the move. `restored_metadata::*` delete the fingerprints, as their snapshots would hide the copy.

**Tests.** `disk_that_lacks_only_the_last_cross_server_change_before_a_crash_is_refused` (simulator) and `only_copy_from_a_server_that_had_not_stopped_needs_the_operators_confirmation` (`failover`).
Expected to fail: `snapshot_that_lacks_a_change_of_which_no_peer_has_learned_is_refused`.
