# purge-1: an open from the cache is lost with its node (open)

**Found by** a model reviewer (A20). The manual states the exception.

**Symptom.** A node opens a file under a lease, and within 1 s crashes, loses contact for the open lease term, or drops its library client without `close`. If that was the file's only use within the age, a purge removes it.

**Cause.** The open sends no request, and its report follows in a batch. To the shard, that node looks the same as one that has only called `stat`.

Neither of these fixes was built:

| Option | Cost, by reading |
|---|---|
| The first open of an old file waits for its shard | One more round trip for each file of a dataset that a node reads, which doubles the latency of small files |
| Count every file that a lost client had leased as used | A scan of up to 750,000 grants, and as many loads and logged actions per shard, just after each partition or killed `du`. Each `stat` of such a client would spare its file for the age. Grants are volatile, so a simultaneous failover still loses the use |

**Test.** The simulator's `purge::open_from_the_cache_just_before_a_crash_spares_the_file` expects the failure.
