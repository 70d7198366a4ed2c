# commands-9: through the socket, `close` did not flush and an applied change was rejected

**Found by.** A tester of the commands and the library, a model.

**Symptom.** A mount was killed after `Client::close` had returned, and 8 of 32 MiB remained. `set_attributes` on a
write-shared file gave `Rejected` after it was applied.

**Cause.** `close` only ended the connection. The mount returned `BarrierRaised` to a client that has no data engine to
complete the barrier.

**Fix.** `close` has the mount commit the files that the connection has written, dropped ones too. `Client::change` and
`submit_request` complete the barrier of `SetAttributes`.

**Tests.** `socket_calls::close_of_a_client_commits_the_writes_of_its_open_and_dropped_files`,
`attributes_of_a_write_shared_file_are_set_through_the_socket`.
