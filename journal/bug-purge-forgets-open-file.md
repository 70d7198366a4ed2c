# Purge removed a file that a crashed node had open

**Found by** a model tester (backup/9).

**Symptom.** A node had read a file for 20 s, and was killed. `purge --older-than 10s` removed the file.

**Cause.** A file that stayed open was reported at its close, to a collection, and hourly. A crash lost up to an hour.

**Fix.** The owner shard takes each renewal of an open lease for a use that lasts until the next renewal is due. That needs no new format, and covers 0.3.0's mounts. The hourly report remains only until `finalize`: a model tester saw, by reading, that without it a new mount on servers of 0.3.0 would report no open file at all. No test runs that case, which needs those servers and an hour.

**Rejected.** Recording the use when a holder's lease expires is cheaper, but open leases are volatile, so a power loss of the node and the server together would still lose the hour.

**Places checked.** An open lease is extended only by `RenewOpenLeases`, so every open or mapped file is named every 3.5 s. Its first renewal follows the open by up to that time, and the open itself is reported after 1 s.

**Tests.** The simulator's `purge::file_is_in_use_until_its_node_crashes`, also with a power loss of the shard, and `purge::random_faults`.

**Cost.** One lookup for each inode of a renewal, which keeps open files in the shard's cache. A use is rounded up, so an open file logs one action at each renewal in the first minute after its last change,
and at longer intervals up to hourly afterwards. All actions of a renewal share one record, for which nothing waits. A file that was open for over 3 s stays up to 3.5 s longer.
