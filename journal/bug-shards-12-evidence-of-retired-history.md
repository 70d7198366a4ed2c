# shards-12: an old copy stopped a healthy shard that had been recovered or replaced

**Found by** a tester of the operator's commands, a model.

**How it showed.** Shard B was recovered from a copy that predated a lossy recovery of shard A. All three intact copies of A then failed
with "this disk is an old copy". Likewise, with one replica, a server on an old disk made a healthy, once replaced server exit, and itself
kept serving.

**Cause.** The old copy remembered a position or incarnation that the other shard had given up on purpose. That shard took it for evidence
against its own disk.

**Fix.** A replacement or rollback raises a shard's sequence numbers by 2^42, and the survivors record that. The handshake now carries the
sender's bound on the receiver's sequence numbers. A shard ignores the memory of a peer whose bound is that far behind. A fence without a
replacement leaves the numbers as they are, so it still holds.

**Test.** `old_disk_does_not_stop_a_server_that_was_replaced_since` (`failover`).
