# data-15: a healthy node lost its lock while it flushed small files

**Found by** a tester of the core, a model. With a backlog of over 66 s on a link of 4 Mbit/s, a second node got `flock(LOCK_EX)`.

**Cause.** Each renewal of the holds joined the end of the client's queue, and timed out there.

**Fix.** Renewals go to the front of the queue. Test: `renewal_of_holds_overtakes_queued_changes` in `varve-client`.
