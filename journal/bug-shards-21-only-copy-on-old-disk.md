# shards-21: an only copy on an old disk serves while its peers are down (open)

**Found by** reading, when the check for old disks was designed.

**How it showed.** With one replica, a server that starts on an old copy of its disk gives `ENOENT` for an acknowledged file until a peer
that saw a later state connects.

**Cause.** Only peers remember how far the shard's log reached, and a start waits 250 ms for them.

**Fix.** None. The server cannot tell this from a restart on its current disk while its peers are down, in which it must serve, because
operations on healthy servers keep succeeding. Replicas close the window.

**Test.** Expected to fail: `only_copy_on_an_old_disk_does_not_serve_while_its_peers_are_down` (`failover`).
