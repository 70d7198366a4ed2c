# shards-22: a set of two cannot commit while all other servers are down (open)

**Found by** design, as a cost of the fix for shards-5, and shown by a tester, a model.

**How it showed.** Of four servers with three replicas, one was killed, and later a second. A shard that was in sync on the two others
answered reads, and its changes timed out. Before the fix for shards-5, they succeeded.

**Cause.** Such a set counts a position as durable only once a third server has stored a watermark.

**Fix.** None. If the set committed without a watermark, the stored ones would later let a member on an old disk take over alone, and
silently lose those changes. Waiting loses nothing. With five or more servers, the case needs three failures.

**Test.** Expected to fail: `set_of_two_commits_while_all_other_servers_are_down` (`failover`).
