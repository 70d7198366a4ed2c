# files-26: reads wait without a bound for a buffered write that has lost its space

**Found by** earlier checks of the project, by models.

**Symptom.** If another program fills a data disk under a node's buffered writes, other nodes' reads of that file wait until there is space.

**Cause.** A returned write is never discarded, and a read must include it.

**Open.** No fix was built. The read could only fail, or be served from the writer's memory, for which the protocol has no request.

**Test.** `open_file_bugs::read_ends_while_another_clients_buffered_write_lacks_space` (simulator), an expected failure.
