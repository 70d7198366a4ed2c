# files-17: a partitioned node's marker can appear before its earlier write

**Found by** earlier checks of the project, by models.

**Symptom.** A node that cannot reach a file's shard creates a marker on another shard. Other nodes see the marker, and the file without its returned, unsynced write.

**Cause.** Readers treat the node as silent after 1.1 s, and its change on another shard does not wait for its buffers.

**Fix.** A reader whose file has a silent holder asks the other shards to probe it, and waits while the holder reports buffered writes to that file. Flushing before each change would make calls on healthy servers depend on unrelated ones.
The first version also waited for a holder without buffered writes, which a tester of the fix, a model, found. The wait lasts as long as the partition, because its only alternative is a stale answer.

**Limit.** A node that answers no shard looks like a dead one, so P6's exception remains for it.

**Test.** `silent_nodes::marker_of_a_partitioned_client_follows_its_earlier_write` and `read_does_not_wait_for_a_partitioned_client_without_buffered_writes` (simulator).
`marker_of_a_paused_client_follows_its_earlier_write` is an expected failure. [data-38](bug-data-38-long-silence.md) has the alternatives.

## Second fix: reads wait for the open lease term

A read or `stat` now repeats its query until the holder answers or its open lease has expired. The shard holds each repetition for 1.1 s, so a waiting call costs one query and one
notice per 1.1 s. Afterwards it reads the committed state, and takes no lease.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which calls skip the wait? | Lookups, permission checks, and the replies to `chmod` and `link`. They get provisional attributes, which never lower an open file's size | Waiting there too: their callers hold a directory's lock |
| `open` on a mount | It waits. It used to give up after 1 s, and `sendfile` then used the old size without a request | |
| `lseek` from the end | It holds the file's lock, so it counts as a running change, and `unlink` gets an alias | |
| A holder without buffered writes | It returns its lease after 5 s without a write. If other shards reach it, its report through them ends the wait | A closed connection as proof of death: a client also closes one after a timeout, and keeps its buffers |
| The client's pause detector | Deleted. It ordered a resumed node's changes behind the end of its 1.1 s of unresponsiveness, which no reader relies on now | |

**Costs.** After `kill -9` of a writer, its files are unreadable for 66 to 70 s, and again after each failover of their shard until someone opens them for writing. A write that follows
5 s without one needs two more commits, and waits if the shard is down. The first lookup of such a file holds its directory's lock for 1.1 s, as before.

**Checker.** The simulator excused a node from the moment at which its fault was drawn. It now does so only once the fault has lasted for the term (`files/outages.rs`). The audit records no file contents.

**Tests.** In the simulator, `unresponsive_nodes::reads_wait_for_a_writer_that_is_paused_for_less_than_the_term` and `marker_of_a_paused_client_follows_its_earlier_write`. On mounts,
`unresponsive_mounts::only_reads_and_stat_wait_for_a_paused_writer`.

**Regression.** A command that failed with buffered writes exited with their leases, so its repetition timed out in `stat` (`interrupted_import_resumes_and_equals_its_source`). A closing client now aborts the leases
that it could not flush. That was not enough, because the command also abandons running creates, whose leases it never learns. So a shard takes a client's last message, `ReleaseLeases`, as its expiry.
