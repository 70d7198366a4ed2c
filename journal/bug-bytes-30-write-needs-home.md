# bytes-30: a lease holder's write needs its home after another client's `open`

**Found by** `exclusive_lease_survives_a_restart_of_the_home`, after [subscriptions](subscriptions.md) were added.

**Cause.** Any request for the holder's size may come from a new subscriber, so the next write asks the home.

**Fix.** The request says whether the file has a subscriber. A silent holder gets no further requests, so the home tells it of its silence, after which its next write asks.

**Still open.** With a subscriber, the write must wait: only the home can tell that mount's kernel of it.

**Test.** `exclusive_lease_survives_a_restart_of_the_home` has its former set-up again. `holder_learns_of_a_subscription_that_began_during_its_silence` (simulator).
Expected to fail: `lease_holder_writes_without_its_home_while_a_mount_has_the_file_open`.
