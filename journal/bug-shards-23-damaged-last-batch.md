# shards-23: damage to an only copy's last batch lost an acknowledged change silently

**Found by** reading, when the log's repair was designed.

**How it showed.** A server without replicas was killed within 200 ms after a create, and a bit of that record was flipped. It started without
an error, and the file was gone.

**Cause.** A start cuts off an unreadable last batch as a torn write. Only a later batch's header shows that it had been durable.

**Fix.** A server that is the sole member of a shard counts records as durable only once a later batch is, and appends one at once. The start
then reports the damage. Under load the later batch exists anyway, so the cost is latency: two fsyncs for each commit. A marker without
an fsync was rejected, because a power loss would drop it.

**Test.** `damage_to_the_last_acknowledged_record_of_an_only_copy_is_reported` (`failover`).
