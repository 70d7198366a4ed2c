# shards-26: `set-replicas` waited without end

**Found by** reading, and by a tester of the operator's commands, a model.

**How it showed.** The command never returned if a shard's damage could not be repaired, or if it started beside `drain-server --cancel` of a removed server.

**Cause.** It waited only for a settled cluster. In the second case it never asked the returned server, which its cluster file still marked as removed.

**Fix.** Servers report the stores whose repair has failed, and the command fails once that has lasted 10 s. It also fails if another command changes the
count, which it used to report as its own success. A server that the map involves is asked, whatever the cluster file says.

**Test.** `lower_replica_count_fails_while_no_copy_can_be_repaired` and
`command_whose_cluster_file_predates_the_return_of_a_removed_server_sees_its_copies` (`failover`).
