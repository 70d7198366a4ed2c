# shards-13: a server restored to before `set-replicas` served alone

**Found by** a tester of the operator's commands, a model.

**How it showed.** All servers stopped, and one started first with a disk and a cluster file from before `set-replicas 3`. It returned old
contents, and acknowledged a create that vanished when the others started.

**Cause.** Nothing on that machine showed that the cluster had replicas, and a server without replicas needs no peer to start. The client
knew better, but did not say so.

**Fix.** A client whose cluster file has replicas says so in its hello. A server that knows of none closes that connection, so the call
waits. If the client's file is old too, no running program knows of the replicas, and the first window of "Old disks" in docs/protocol.md
applies.

**Test.** `disk_and_cluster_file_from_before_the_replicas_serve_no_client_that_knows_of_them` (`failover`).
