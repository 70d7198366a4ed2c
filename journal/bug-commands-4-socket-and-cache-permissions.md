# commands-4: the socket and the cache granted more than the servers

**Found by.** A tester of the commands and the library, a model.

**Symptom.** Any user read a file of mode 0711 through the mount's socket. On a mount whose cluster file lacked
`root_squash`, root read and overwrote a private file that its owner had just read.

**Cause.** The socket passed on `OpenOptions::execute`, which is meant for the kernel's reads of a program. The cache
took root squash from the client's own cluster file.

**Fix.** Through the socket, that option also needs read permission. A shard that squashes a connection's root says so
with `ShardMessage::RootSquashed` before it grants any lease, and the client applies that until it ends.

**Tests.** `socket_calls::execute_only_file_is_not_readable_but_has_a_layout`,
`cache_applies_root_squash_that_only_the_servers_are_configured_with`.
