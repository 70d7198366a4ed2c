# shards-22: a set of two cannot commit while all other servers are down (open)

**Found by** design, as a cost of the fix for shards-5, and shown by a tester, a model.

**How it showed.** Of four servers with three replicas, one was killed, and later a second. A shard that was in sync on the two others
answered reads, and its changes timed out. Before the fix for shards-5, they succeeded.

**Cause.** Such a set counts a position as durable only once a third server has stored a watermark.

**Fix.** None is possible that also keeps the fix for shards-5. Take a snapshot of one member's disk when the last recorder fails. If the set commits on,
loses power, and that member returns alone on the snapshot, all running servers have the same disks as if the power had failed with the recorder. The
member must take over in the second history, and would lose commits in the first. So only a recorder can give up the watermark, and only before it fails.

**Attempt, undone.** A set that had depended on one recorder for 10 s stored an unbounded watermark there, and then committed without it. A tester, a model,
showed the price: shards-5 was back for any power loss after those 10 s. That bug is the worse one. It needs an operator while three of four servers run,
whereas this one needs two of four to be down, when most shards wait anyway. With six or more servers, the voter lease needs a third server in any case.

**Test.** Expected to fail: `set_of_two_commits_while_all_other_servers_are_down` (`failover`). Against that attempt:
`set_of_two_that_has_lasted_a_minute_needs_one_member_after_a_power_loss` (`varve-replica`).
