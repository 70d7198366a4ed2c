# files-17: a partitioned node's marker can appear before its earlier write

**Found by** earlier checks of the project, by models.

**Symptom.** A node that cannot reach a file's shard creates a marker on another shard. Other nodes see the marker, and the file without its returned, unsynced write.

**Cause.** Readers treat the node as silent after 1.1 s, and its change on another shard does not wait for its buffers.

**Open.** No fix was built. Flushing before each change would make calls on healthy servers depend on unrelated ones.

**Test.** `open_file_bugs::marker_of_a_partitioned_client_follows_its_earlier_write` (simulator), an expected failure.
