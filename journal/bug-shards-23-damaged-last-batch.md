# shards-23: damage to an only copy's last batch lost an acknowledged change silently

**Found by** reading, when the log's repair was designed.

**How it showed.** A server without replicas was killed within 200 ms after a create, and a bit of that record was flipped. It started without
an error, and the file was gone.

**Cause.** A start cuts off an unreadable last batch as a torn write. Only a later batch's header shows that it had been durable.

**First fix.** A sole member counted records as durable only once a later batch was. That batch is in the next block, so one run of bad
blocks erased both, and the loss was silent again.

**Fix.** A server that is the sole member of a shard also stores that later batch's end in the `start` file before the records count. A start
that cannot read up to there reports the damage. The cost is three fsyncs for each commit. A marker without
an fsync was rejected, because a power loss would drop it. The marker alone, without the later batch, was tried and undone:
two bad blocks defeat it, and two tests of `admission.rs` missed their limits while the simulator gave the marker's fsync no duration.

**Test.** `damage_to_the_last_acknowledged_record_of_an_only_copy_is_reported` and `erasure_of_the_last_batches_of_an_only_copy_is_reported` (`failover`);
`erased_batches_below_the_recorded_end_leave_a_gap` (`varve-log`).
