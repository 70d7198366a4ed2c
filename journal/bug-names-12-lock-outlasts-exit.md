# names-12: a lock is still held for a moment after its holder has exited

**Found by** a rerun of an earlier tester's script, on a loaded machine. A process locks a file, writes, and exits or is killed. A non-blocking request for the lock then gives `EAGAIN`.

**Counts.** 1 of 150 and 2 of 797 trials, against 0 of 770 at 8f045c8 beside the second run. That suggests a regression, but does not prove one.

**Open, with no attempt.** The cause is not traced. The kernel reports the last `close` only after it has returned, and a request waits 250 ms for that report to take effect, which load may exceed.

**Expected failure.** `lock_is_free_once_its_holder_has_exited`. It has not been seen to show the bug.
