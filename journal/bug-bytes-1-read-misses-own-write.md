# bytes-1: `pread` missed the same thread's `pwrite`

**Found by.** Testers of the mount and of real programs, both models.

**Symptom.** On one node, a counter lost updates while other processes read the file or called `stat`.

**Cause.** The kernel unlocks a page that a write has filled before it sends the WRITE. A reply with a new time dropped that page, and a
READ refilled it with the old bytes.

**Fix.** Every handle uses [direct I/O](direct-io.md), so `read` and `write` touch no page.

**Tests.** `direct_io::read_follows_the_same_threads_write_beside_readers_and_stat`.
