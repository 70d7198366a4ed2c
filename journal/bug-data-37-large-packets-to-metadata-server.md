# data-37: a metadata server that loses large packets evicts a healthy node

**Found by** a tester of the fixes, a model.

**Symptom.** With an MTU mismatch at one server, a node's write of 8 KB hung for the whole fault. Its lock went to another node, and its removed, synced open file gave `ESTALE`. `status` was healthy.

**Cause, by reading.** The node's renewals wait behind its large request. Other nodes' small requests count as contact, so the hold clock runs and no shard fails over.

**Open, with no attempt in code.** The metadata client could check for retransmissions as in data-32, and peers could pad their heartbeats periodically.

**Test.** None. No expected failure was written.
