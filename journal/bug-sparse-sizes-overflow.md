# Removed sparse files aborted the metadata servers

**Found** by a model tester: 1.1 million files of 15 TiB, a snapshot, and `rm -r`. The leader and its successor aborted, again after each restart.

**Cause.** The repair worker sums the sizes of the files that only snapshots keep in a `u64`. Sizes include holes. The release build checks overflows, and the workers ran outside `contain_panic`.

**Fix.** The sum saturates, on one shard and over shards. It is only a gauge, and the queue is unchanged, so a cluster in that crash loop starts. The server's report also kept this gauge
of each shard that had left it, and so counted it twice after a move.

A worker's panic now restarts that worker after 10 s. Stopping its shard was the first plan. But a worker panics on durable state, so it would stop the shard on each replica in turn,
although it changes the shard only by requests and cannot have damaged it.

**Other sums that were checked,** by searching the servers, commands and mount for additions of sizes: quotas and reservations (`i128`), `varve usage` (`u128`), `du` (saturating), snapshot history,
stores, spools and copied bytes (bounded by real bytes), and thawed ranges (disjoint, within one file). [Store threads](bug-repeated-panics.md) and [the fuzzer](bug-fuzzer-misses-variants.md) followed later.

**Tests.** `sizes_of_retained_sparse_files_saturate_on_one_shard_and_over_shards`, `worker_restarts_after_a_panic_instead_of_ending_the_process`. **Cost:** none.
