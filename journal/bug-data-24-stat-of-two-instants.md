# data-24: `stat` of a file with a writer mixed two instants

**Found by** a tester of the core, a model.

**Symptom.** In 9 of 2,400 calls, the mode was older than the size.

**Cause.** The size and the times came from a later reply than the mode, the owner and the link count.

**Fix.** These are read again afterwards, from the cache unless they have changed. If they have, the call is repeated, and first recalls the lease, so that the writer cannot starve it.

**Test.** `shared_files::stat_returns_the_mode_and_the_size_of_one_instant` (simulator).
