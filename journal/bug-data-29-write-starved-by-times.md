# data-29: another node's loop of `utimensat` starves a distant writer

**Found by** the developer of the fix of data-4, a model, with a simulator test.

**Symptom.** With 100 ms of latency, a first write had no result after 10 s.

**Cause.** Each new modification time raises the generation, and the request for the lease must name the current one.

**Open.** Truncations now accept an unchanged digest of the contents instead. The same was not built for leases, which must also learn the new time.

**Test.** `open_file_bugs::write_of_a_distant_client_ends_beside_a_loop_that_sets_the_time` (simulator), an expected failure.
