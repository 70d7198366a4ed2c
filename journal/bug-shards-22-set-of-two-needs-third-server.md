# shards-22: a set of two cannot commit while all other servers are down (partly open)

**Found by** design, as a cost of the fix for shards-5, and shown by a tester, a model.

**How it showed.** Of four servers with three replicas, one was killed, and later a second. A shard that was in sync on the two others
answered reads, and its changes timed out. Before the fix for shards-5, they succeeded.

**Cause.** Such a set counts a position as durable only once a third server has stored a watermark.

**Fix.** With six or more servers, the voter lease needs a third server anyway. In a smaller cluster, a set that has depended on one recorder for
10 s stores an unbounded watermark there. It then needs no recorder, and after a power loss it needs both members or `varve recover`, as before
the fix for shards-5.

**Still open:** the last recorder fails within those 10 s. No safe rule serves both this case and shards-5. Take a snapshot of one member's disk
at that failure. If the set commits on, loses power, and that member returns alone on the snapshot, all running servers have the same disks
as if the power had failed with the recorder. The member must take over in the second history, and would lose commits in the first. So only
a recorder can give up the watermark, before it fails, and the time decides which case is the likelier.

**Test.** `set_of_two_commits_after_a_later_failure_of_its_last_recorder` (`varve-replica`). Expected to fail:
`set_of_two_commits_while_all_other_servers_are_down` (`failover`).
