# `varve fsck` failed at once beside a server that was starting

**Found** by a model tester. **Cause.** The scan has its own connections, which retry only while a failover may be running, and so not at all with one replica.

**Fix.** fsck first asks each shard for its status through the client, which retries until `--timeout` like every other command. `replace-disk` still fails at once, with its advice to start the servers.

**Test.** `check_waits_for_a_server_until_its_timeout`. **Cost.** With a dead server, fsck exits with 75 after the timeout instead of at once.
