# shards-1: one flipped bit on the leader's disk reached all copies

**Found by** a tester of the metadata servers, a model.

**How it showed.** The leader's disk flipped one bit in a checkpoint's table. After restarts, about 110 acknowledged files gave `EIO` on all
three copies.

**Cause.** The leader read the table back from its disk and sent those bytes. RocksDB's ingestion reads only a table's first and last block,
and the followers then trimmed their logs. The retained tables of a copy were sent in the same way.

**Fix.** A table that another server may fetch is built in a memory file, and the same bytes go to the disk and to the followers. A retained
table is compared with a checksum of those bytes before it is sent; after a mismatch the copy starts again. Verifying at the receiver was
rejected: the binding can do that only through a temporary database, at several fsyncs per checkpoint.

**Test.** `bit_that_the_disk_of_a_leader_flips_reaches_no_follower` (`failover`), with ext4 on a device that flips the bit, and
`damaged_retained_table_is_not_sent` (`varve-mds`).
