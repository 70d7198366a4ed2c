# data-21: a client that was paused while reconnecting removed a healthy copy

**Found by** the simulator test `paused_client_removes_no_copy`, once other fixes had changed its schedule.

**Symptom.** After a pause of 10 s, the client removed both copies on one data server at once.

**Cause.** The time since a disconnection counted as the server's silence, also while the client itself was paused.

**Fix.** A connection whose timer is overdue by a second restarts that time.

**Test.** `mirroring::client_that_is_paused_while_it_reconnects_removes_no_copy` (simulator).
