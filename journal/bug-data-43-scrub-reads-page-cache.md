# data-43: the scrub and the verification of copies read the page cache

**Found by** a tester of the operator's tools, a model.

**Symptom.** A block was changed on the device while its page was cached. `fsck --scrub` said `clean`, and `set-data-replicas 1` deleted the only intact copy of 6 of 6 files.

**Cause.** Both used buffered reads.

**Fix.** They drop the unit's clean pages first. A scrub therefore evicts what it reads. A fix of the same mistake in the metadata servers had not been carried over.

**Test.** `hidden_damage::scrub_finds_a_bad_block_below_the_page_cache`.
