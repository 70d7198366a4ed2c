# data-36: a dead node kept its locks on an idle shard

**Found by** a tester of the fix of data-31, a model. That fix caused it.

**Symptom.** 100 s after the holder's death, `flock -n` failed, and a write waited 11 s.

**Cause.** A holder expires only if some client has shown that the shard was reachable. The shard asked only the holders.

**Fix.** It also asks up to 16 other connected clients.

**Still open.** A shard without any connected client cannot tell that from a partition, in which the holder may be alive. It keeps the lock until the holder has had time to reconnect. The tester's script still fails, apparently because its second mount has never used that shard.

**Test.** `hold_terms::lock_of_a_dead_holder_expires_on_a_shard_with_an_idle_client` (simulator). `lock_of_a_dead_holder_expires_on_a_shard_without_clients` is an expected failure.
