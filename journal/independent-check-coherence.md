# A short check of coherence between mounts

The waits for unresponsive nodes and the cached read-only handles have **not had a full independent test**. A model that wrote neither ran one trial of 75 s on 30ac4c8, beside the test suite.

One default mount appended to two logs and overwrote a counter, without syncs. Both mounts read them, through open descriptors and through new ones, while the second also changed the logs' times, links and names.
Either mount was stopped 13 times, for 0.3 to 8 s. Each read and `stat` had to include every write that had returned before it.

None of 368,000 reads was wrong, and no call failed or hung.

**Not tried:** pauses beyond the open lease term, killed mounts, partitions, failovers, truncations, mappings and older kernels. The tests that those changes rewrote have had no second reader.
The last two fixes, for `io_uring` requests at the return of a similar call and for zeros beside `chmod`, have had no independent test either.
