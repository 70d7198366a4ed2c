# data-50: a repair waited for the server that had just failed

**Found by** an independent tester, a model. After a data server was cut off for 6 s, busy files kept one copy for over 60 s. The worker added the copy when that server returned, and removed it 10 to 80 ms later.

**Wrong guess: the reused object refused its confirmation.** A warning in that branch was never logged in a run with dozens of such removals.

**Cause.** A writer removes a copy after 2 s, and the worker may see the failure only later. A step that began in between asked that server for the removed object, and waited for the whole outage. It then planned with its old view, in which
the server was up, and added the copy. The next step had the current view, in which the server was still down, and removed it. That counted as a copy that the writer cannot reach, so the next addition was delayed by 10 s, and by twice as long after each repetition.

**Fix.** A step starts again once the view of the servers changes during its examination.

**Test.** `mirroring::repair_does_not_wait_for_a_server_that_has_just_failed` (simulator). Without the fix, two stripes still had one copy after 15 s, although a third server was up.
