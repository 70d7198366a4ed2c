# shards-21: an only copy on an old disk serves while its peers are down (partly open)

**Found by** reading, when the check for old disks was designed.

**How it showed.** With one replica, a server that starts on an old copy of its disk gives `ENOENT` for an acknowledged file until a peer
that saw a later state connects.

**Cause.** Only peers remember how far the shard's log reached, and a start waits 250 ms for them.

**Fix.** The contents of a copy prove nothing, but its files have other inodes, birth times or change times. The server records those of its
log, and a shard without other members waits for all peers if they differ. One peer is not enough, because it may have been down since
before the copy. A restart on the original files still waits for nobody. A second tester, a model, restored with `cp -r` over the
directory, which looks like the server's own writes, so the change time of `identity.toml` now counts too.

**Still open.** A snapshot of the volume preserves all that, and so does the original directory after the server has run on a copy. The server's inputs then
equal those of a restart on its current disk while its peers are down, in which it must serve. Clients and data servers cannot close this
window either: a new client remembers nothing, and a `mkdir` reaches no data server.

**Test.** `only_copy_on_an_old_disk_does_not_serve_while_its_peers_are_down` and `moved_directory_needs_all_peers_only_at_its_first_start`
(`failover`); `restored_segment_is_detected_and_written_one_is_not` (`varve-mds`). Two tests that need an old disk to start alone now delete
its fingerprint, as a snapshot would hide the copy. Expected to fail:
`only_copy_on_a_snapshot_of_its_volume_does_not_serve_while_its_peers_are_down` (`failover`).
