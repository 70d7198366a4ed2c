# The first `sync` after an eviction gave either of two errors

**Found** by `eviction_outlasts_a_failover_and_a_power_loss`, when version 6 added one message and so changed the order of events.

**Cause.** A task marks the open files as stale after an eviction. If the flush task ran first, it recorded the eviction itself as the loss, and `sync` gave that instead of `ESTALE`. Both are failures.

**Fix.** The flush marks its file as stale when it meets the eviction. The test is unchanged. **Cost:** none.
