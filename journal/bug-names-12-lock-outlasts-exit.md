# names-12: a lock is still held for a moment after its holder has exited

**Found by** a rerun of an earlier tester's script, on a loaded machine. A process locks a file, writes, and exits or is killed. A non-blocking request for the lock then gives `EAGAIN`.

**Counts.** 1 of 150 and 2 of 797 trials, against 0 of 770 at 8f045c8 beside the second run. That suggests a regression, but does not prove one.

**Causes.** The kernel reports the last `close` only after it has returned, so each FLUSH gives the file's home a hint that makes conflicting requests wait. The hint had three gaps,
all of them also at 8f045c8. Which one those three trials met is unknown, and no regression was found.

- It was cancelled 250 ms after the FLUSH. But an exit flushes all descriptors before it releases any, and a loaded machine may not run the thread or the mount for that long.
- It was sent after the sync, which a killed process abandons after 1 s.
- It expired after 3 s, although the unlock waits for the holder's writes.

**Fix.** The hint is sent first, and renewed until the thread has left its call (according to `/proc`) and a following release has ended. Requests wait for a renewed hint
until their own timeout.

**Not covered**, by reading: a `close_range` that sleeps in a later FLUSH counts as ended, and so does a thread that has used two CPU ticks.

**Failovers** lost the hint until its next renewal. Resending it on a new channel would not suffice, because another client's request can arrive first. So for `LOCK_HINT_TERM` a new
leader treats each earlier lock as closing, and each hint for it as renewed. A true conflict then takes up to 3 s.
Test: `request_waits_for_a_close_that_began_before_a_restart_of_the_owner_shard`.

**Tests.** `lock_is_free_once_its_holder_has_exited` and `lock_request_waits_for_the_writes_of_a_killed_holder` in `crates/varve-cli/tests/mount/locks.rs`. Both failed without the fix.

## A holder that is slow or cut off

Three timeouts of 3 s each took a silent holder for one that has its file open. Each now needs a message from it.

| Timeout | Now |
|---|---|
| A new leader assumed lost hints for 3 s from its start | Until 3 s after the holder's first renewal of its open leases there |
| A hint expired without a renewal | It expires only if the holder renews its open leases afterwards |
| A `close` gave up its first hint | It waits for the shard, as the release of an `fcntl` lock does |

A true conflict takes up to 6 s after a failover. The first version had no bound, so after a restart each non-blocking request for a dead node's lock waited for the whole open lease term,
and `exclusive_leases_and_locks_remain` failed. The first two waits now end after 15 s of silence, with `EAGAIN`. Logging the hints would tell a new leader which locks are closing, for a commit per `close`.
The second wait has since lost that bound: the shard knows of that `close`, so `EAGAIN` was a wrong answer, and the wait ends with the holder's open lease. The first keeps it. A new leader knows of no `close`, so
without it every query of a dead node's lock would wait for a minute after a failover.
Tests: `request_waits_for_a_close_whose_holder_is_paused_for_long`, `request_waits_for_a_close_whose_holder_is_paused` and `lock_is_free_after_a_close_on_a_mount_that_was_cut_off`.
