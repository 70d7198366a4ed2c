# data-36: a dead node kept its locks on an idle shard

**Found by** a tester of the fix of data-31, a model. That fix caused it.

**Symptom.** 100 s after the holder's death, `flock -n` failed, and a write waited 11 s.

**Cause.** A holder expires only if some client has shown that the shard was reachable. The shard asked only the holders.

**Fix.** It also asks up to 16 other connected clients.

A shard without any connected client cannot tell that from a partition, in which the holder may be alive. It keeps the lock until the holder has had 12 s to reconnect.
A non-blocking request waits for that decision, instead of giving `EAGAIN`.

**Changed test.** `waiter_that_reconnects_first_does_not_take_a_lock` never let its holder return, and so required the `EAGAIN` that is this bug. Its holder now returns 6 s after the waiter.

**Test.** `hold_terms::lock_of_a_dead_holder_expires_*` (simulator).
