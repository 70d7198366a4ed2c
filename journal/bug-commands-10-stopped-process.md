# commands-10: one user's stopped process blocked a file

**Found by.** A tester of load and limits, a model.

**Symptom.** A process that read 1 MiB blocks and rewrote a status file through the socket was stopped. Another user's
append to that file still waited after 80 s.

**Cause.** With 64 KiB of replies unsent, the mount stopped polling all calls of the connection, also one that held the
file's lock.

**Fix.** Calls always run to their end. A reply that waits keeps its call's permit, so the user's share still bounds the
memory.

**Tests.** `socket_calls::process_that_reads_no_replies_blocks_no_file`.
