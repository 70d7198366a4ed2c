# data-32: writes hung if a data server received no large packets

**Found by** a tester of the core, a model.

**Symptom.** With an MTU mismatch, a write waited for the whole fault, and `status` was healthy.

**Cause.** The server's heartbeats still arrived, and nothing checked that requests did.

**Fix.** At each heartbeat, the client reads `TCP_INFO`. After three timeouts of one segment, the server counts as stalled for 10 s. `TCP_USER_TIMEOUT` would also end the connection to a server that is merely busy.

**Test.** `write_continues_on_the_other_copy_if_a_server_receives_no_large_packets` (`data` suite).
