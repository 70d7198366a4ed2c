# data-37: a metadata server that loses large packets evicts a healthy node

**Found by** a tester of the fixes, a model.

**Symptom.** With an MTU mismatch at one server, a node's write of 8 KB hung for the whole fault. Its lock went to another node, and its removed, synced open file gave `ESTALE`. `status` was healthy.

**Cause, by reading.** The node's renewals wait behind its large request. Other nodes' small requests count as contact, so the hold clock runs and no shard fails over.

**Fix.** If a connection stalls within about 20 s of its start, the client begins the next with a `StallReport`, in a small packet. The server then extends that
holder's term, and reclaims no file for a term. With replicas, it also exchanges padding with all peers, so that a fault of its own becomes a partition.
Notices to a stalled holder kept its connection from timing out, so the client also ends a connection after four timeouts of one TCP segment.

**Rejected.** Sending renewals first: a renewal of some hundred files is itself large. Periodic padding: it costs bandwidth without a fault, and does not help with one replica.

**Limits.** Without replicas, or if the peers' links are intact, the node's calls to that server wait. A node whose TLS handshake does not pass is cut off from it.

**Test.** `node_whose_large_request_is_lost_keeps_its_holds` and `leader_that_receives_no_large_packet_of_any_machine_is_replaced` (simulator), and
`lease_holder_replaces_a_blocked_connection_on_which_notices_arrive` (`data` suite).
`large_request_ends_while_only_its_clients_path_loses_large_packets` is an expected failure.

**Failed attempt.** Padding only the heartbeat connections caused no failover in the test. The commit connections get it instead.
