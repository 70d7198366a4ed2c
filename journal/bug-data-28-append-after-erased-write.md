# data-28: an append left a hole after a write that a truncation had erased

**Found by** the file simulator, in seeds 2000000200448, 3000000200884 and 4000000200626, after the fix of data-12.

**Symptom.** An append landed at offset 24,211 of a file of 14,410 bytes.

**Cause.** A shared write was applied, erased by a concurrent truncation, and repeated. The repetition reserved its range again, but the data server
recognized it as a duplicate, so the reserved size exceeded the file's for good.

**Fix.** A write that may already be applied does not raise the reserved size. Appends and extending writes wait for its commit instead.

**Test.** `truncations::append_leaves_no_hole_for_a_write_that_a_truncation_has_erased` (simulator).
