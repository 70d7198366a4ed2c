# bytes-30: a lease holder's write needs its home after another client's `open` (open)

**Found by** `exclusive_lease_survives_a_restart_of_the_home`, after [subscriptions](subscriptions.md) were added.

**Cause.** Any request for the holder's size may come from a new subscriber, so the next write asks the home.

**Fix.** None. Asking at the holder's own `open` does not help, because the other client's comes later. Nothing is lost: the write waits.

**Test.** Expected to fail: `lease_holder_writes_without_its_home_after_another_clients_open`, which has that test's former set-up.
