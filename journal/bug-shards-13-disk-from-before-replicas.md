# shards-13: a server restored to before `set-replicas` served alone

**Found by** a tester of the operator's commands, a model.

**How it showed.** All servers stopped, and one started first with a disk and a cluster file from before `set-replicas 3`. It returned old
contents, and acknowledged a create that vanished when the others started.

**Cause.** Nothing on that machine showed that the cluster had replicas, and a server without replicas needs no peer to start. The client
knew better, but did not say so.

**Fix.** A client whose cluster file has replicas says so in its hello. A server that knows of none closes that connection, so the call
waits. If the client's file is old too, no running program knows of the replicas, and the first window of "Old disks" in docs/protocol.md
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

**Still open.** The last 100 ms before a crash. Closing that needs a peer's sync in every commit, which is what a second replica does.

**Tests.** `disks::disk_that_lacks_only_the_last_change_before_a_clean_stop_is_refused` and `peers_log_the_last_position_that_a_killed_server_has_reported`
(simulator); `only_copy_that_lacks_the_last_change_before_a_clean_stop_is_refused` (`failover`). Seeded bug: `stop_does_not_wait_for_the_peers`.
