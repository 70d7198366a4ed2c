# files-10: one bad bit in a data server's journal lost synced files

**Found by** the seeds that change one bit in the journal of a killed server.

**How it showed.** The objects of the damaged batch gave `EIO`, if they had changed since the last checkpoint and had no other copy.

**Cause.** Until a checkpoint, a record was the only place for an object's size and checksums. The index had two copies, and the journal one.

**Fix.** A segment file has two equal halves of 2 MiB, and each fragment is written to both before one `fdatasync`. A start first gives each half
the fragments that are intact in the other. Segments of earlier formats get their second half at a start with free space. The cost is twice the journal's
written bytes, and a checkpoint after 16 MiB instead of 32 MiB, which keeps its space as it was. A second directory would also survive the loss of a whole file, but needs a second fsync for each commit and twice the descriptors.
Damage to both halves still costs the objects of that batch, with `EIO`, as damage to both copies of the index does.

**Test.** `damage_to_one_copy_of_a_record_loses_nothing` (`varve-objects`), and those of `duplicate.rs` (`varve-log`). The earlier test and the simulator
now change the same bit in both halves, so they still reach the replay of a damaged journal.
