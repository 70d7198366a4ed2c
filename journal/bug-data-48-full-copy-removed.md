# data-48: a copy's second `ENOSPC` removed it, and the write succeeded on one copy

**Found by** a tester, a model. Two mounts kept a file write-shared while another program filled the disk of its second copy three times.
The results were `ENOSPC`, `ENOSPC`, and a success on one copy.

**Cause.** A full copy became the primary, so that a later comparison would revert the write. The inode listed the promoted copies, to keep two full
copies from alternating, and a listed copy was removed instead. Only the repair worker cleared that list, and it does not compare a write-shared file.

**The same mistake elsewhere.** A read and the worker removed a full primary that could not rewrite a bad block. The worker removed a copy that
answered its empty read with `NoSpace`. A buffered write removed a full copy that had joined after the write returned.

**A second bug behind it.** The revert was left to a later comparison. Until then the former primary kept the refused write, which appeared
if that copy was promoted again, or if the full one failed. Clearing the list alone would have made that the usual result of the reproduction.

**Fix.** The client that meets the full copy promotes it, and makes the other copies of those units equal at once (`revert_unfinished_writes`). It tries
each copy as the primary once per call, so the inode needs no list. `replace_failed_copy` refuses to remove an in-sync copy for `NoSpace`.

**Cost.** A refused write to a mirrored stripe reads the stamps of its units, which is one more round trip. If they differ, it takes one commit and one
transfer per unit. A buffered write now waits for a full copy that joined after it, as it does for a copy whose grant was taken. Two full copies that each
have an unfinished block of a dead writer in the same unit cannot be made equal: reads of that unit give `ENOSPC` until one has space.

**Wrong guess.** The first test refused a write to the same block in each round, and the second round succeeded. The revert leaves the block allocated.

**Tests.** In the simulator: `mirrored_io::copy_that_is_full_repeatedly_stays_and_no_refused_write_appears`, `full_copies_that_each_lack_an_unfinished_write_both_stay`
and `buffered_write_waits_for_a_full_copy_that_was_added_after_it`. Seeded bugs: `full_copy_is_removed` and `refused_write_stays_on_a_copy`.
