# A data server of 0.3.0 served in a finalized cluster

**Found by** a model tester of the operator's tools. A removed data server kept running through `upgrade finalize`, and `drain-data-server --cancel` readmitted it. Writes to shared files hung, and `status --check` succeeded.

**Cause.** `finalize` skips removed servers. The old server refuses the new access list but keeps serving, and closes each connection at a request of version 6, which the client repeats.

**Fix.** A client takes a data server whose wire version is below the active one for down, also on a connection that precedes `finalize`. New files avoid it, repairs replace its copies, and `status` says "upgrade it".
A check in `--cancel` alone would miss a server that starts later, and one that only an outdated cluster file lists as removed.

| Also checked | Result |
|---|---|
| A metadata server of 0.3.0 | Its peers already refuse it, so it leads nothing, and `status --check` fails |
| `status`, which asks both kinds of servers at once | It asks the data servers again after it has learned the version |
| Repair workers | The first fix missed them. An idle one sends no request and never learned the version, so `status` waited for its scan for good. They now read it from their shard |
| `status` of 0.3.0 | It takes that server for up, and so reports unscanned shards until it is stopped or upgraded |
| Mounts of 0.3.0 | They still use such a server. A file whose only copy they put there waits for its upgrade |

**Test.** `data_server_of_the_previous_release_is_down_after_finalize`, with a proxy that lowers the version in the hello.

**Cost.** One comparison for each reply of a data server.
