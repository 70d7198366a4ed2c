# data-29: another node's loop of `utimensat` starves a distant writer

**Found by** the developer of the fix of data-4, a model, with a simulator test.

**Symptom.** With 100 ms of latency, a first write had no result after 10 s.

**Cause.** Each new modification time raises the generation, and the request for the lease must name the current one.

**Fix.** Like a truncation, the request may name an unchanged digest of the contents. The holder then reads the inode, and so the new time, before it writes.

**Test.** `file_attributes::write_of_a_distant_client_ends_beside_a_loop_that_sets_the_time` (simulator).
