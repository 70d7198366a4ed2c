# B7: a lock that no copy could read was granted to a second client

**Found by** reading the manual.

**How it showed.** In the simulator, an only copy restarted with a bad block over its locks. A second client got the `flock` that the first still held.

**Cause.** The start counted unreadable locks as expired. Their holders verify them only after a lapse of their open lease.

**Fix.** Such a start logs `LostLocks`. The shard refuses new locks with `EIO` for its grace period, and then on each file that another client has
kept open since. It logs the end of that state, so later starts refuse nothing. Unreadable sessions stay expired: their requests fail, and never run twice.

**Test.** `unreadable_lock_is_not_granted_to_another_client` (`varve-sim`).
