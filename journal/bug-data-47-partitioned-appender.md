# data-47: files kept both copies in one rack after their appender had been cut off from the other

**Found by** a tester of the operator's tools, a model.

**Symptom.** 80 s after a partition of 20 s, `status` was healthy, and stopping one rack made up to 5 of 12 files unreadable.

**Cause.** The writer removed the copy that it could not reach, and the worker put one into the writer's rack. If the repair ended there, nothing
recorded that the copy must move. The delay of data-23 also ended once the removed copy was forgotten, so copies changed ten times a second.

**Fix.** Each repair that leaves a file misplaced starts a scan, also one that has failed. The delay covers forgotten copies.

**Test.** `failed_moves::copies_return_to_a_domain_that_their_appender_could_not_reach`.
