# commands-21: the socket said `not applied` for an applied request

**Found by.** A second tester of the commands and the library, a model.

**Symptom.** While a user's calls filled their share, the rerun of an applied rename timed out with `not applied`.

**Cause.** A call that was never admitted counted as not applied, although an earlier submission of its request may have
been.

**Fix.** Such a submission gives `OutcomeUnknown`.

**Tests.** `socket_calls::saved_request_that_waits_for_its_users_share_has_an_unknown_outcome`.
