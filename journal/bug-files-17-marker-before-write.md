# files-17: a partitioned node's marker can appear before its earlier write

**Found by** earlier checks of the project, by models.

**Symptom.** A node that cannot reach a file's shard creates a marker on another shard. Other nodes see the marker, and the file without its returned, unsynced write.

**Cause.** Readers treat the node as silent after 1.1 s, and its change on another shard does not wait for its buffers.

**Fix.** A reader whose file has a silent holder asks the other shards to probe it, and waits while the holder reports buffered writes to that file. Flushing before each change would make calls on healthy servers depend on unrelated ones.
The first version also waited for a holder without buffered writes, which a tester of the fix, a model, found. The wait lasts as long as the partition, because its only alternative is a stale answer.

**Limit.** A node that answers no shard looks like a dead one, so P6's exception remains for it.

**Test.** `silent_nodes::marker_of_a_partitioned_client_follows_its_earlier_write` and `read_does_not_wait_for_a_partitioned_client_without_buffered_writes` (simulator).
`marker_of_a_paused_client_follows_its_earlier_write` is an expected failure. [data-38](bug-data-38-long-silence.md) has the alternatives.
