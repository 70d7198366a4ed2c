# bytes-16: a failed call discarded the stores to a file's mappings

**Found by.** The model that wrote [leased pages](direct-io.md#leased-pages), and a tester of that change, a model.

**Symptom.** After a write had given `ENOSPC`, or a truncation had timed out, unsynced stores were gone and `msync` gave `ESTALE`. A mere load from a
mapping also cleared the setuid bit.

**Cause.** Both failures ended the exclusive lease, without which no page is written back. Acquiring that lease counted as a write.

**Fix.** A write that cannot be buffered first drops the pages. A truncation under a page lease continues after its timeout until its outcome is known.
`AcquirePageLease` keeps the bits, and the first write-back clears them.

**Second fix.** A full disk that refused the write-back of one page still ended the lease. The abort now grants the next lease in the same change, under
`lease_order`, so that no recall overtakes it. If a truncation holds that lock, the lease ends as before, with an error.

**Tests.** In `leased_pages`: `stores_survive_a_write_that_finds_the_disk_full`, `stores_survive_a_truncation_that_times_out`,
`only_a_store_clears_the_setuid_bit`, `stores_survive_the_refused_write_back_of_another_page`.
