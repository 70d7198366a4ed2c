# data-38: a node that is silent for a hold term loses its unsynced writes and locks (open)

**Found by** earlier checks of the project, by models.

**Symptom.** After a pause of over 66 s in which another node wrote or locked the file, `fsync` gives `ESTALE`.

**Cause.** The writes are only in that node's memory, and no server can tell a paused node from a dead one.

**Open, with no attempt in code.** Without an expiry, each dead node would block its files for ever. Unbuffered writes would save the bytes, at one disk sync for each, but not the locks.

**Test.** `unsynced_write_survives_a_pause_beyond_the_hold_term` (simulator), an expected failure.
