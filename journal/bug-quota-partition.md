# Each side of a partition can use the whole remainder of a quota

**Found by** reading. Q1 of 0.3.0 excepts it. With one replica, both sides serve, and each counts only the other's last known usage. **Open: no fix keeps Q4 and Q5.**

**The attempt.** In 8185260a, half of the shards or fewer used only their share of the remainder. A model tester then got `EDQUOT` at 50 of 100 GiB with one of two servers killed
(`quota_refuses_at_half_with_one_server_down.py`), where 0.3.0 gives 100. That broke Q4, so the commit is reverted.

## Proof of the conflict

Split the servers into sides A and B, each with its own clients, and let R remain of a limit.

1. B loses power, and A's clients ask for R. Q5 says that A continues after 2 s, and Q4 that it does not refuse. So A admits R.
2. The same holds for B if A loses power.
3. A partition separates them, and both sides' clients ask for R. A receives exactly the messages of run 1, and B those of run 2. So together they admit 2R.

The sizes of the sides do not enter. Any rule that admits less in run 3 refuses or waits in run 1 or 2. Quorums escape that only because a minority stops serving, which a cluster with one replica must not do (A1).

| Option | Why not |
|---|---|
| Each side, or each minority, gets its share | Early `EDQUOT` in run 1 (Q4). Built for minorities; unequal sides still exceeded the limit |
| A minority waits instead of refusing | Calls on healthy servers wait without a bound in run 1 (Q5, A1) |
| Withhold a share only from a silent peer, not from one whose port is closed | It passes the script, which kills a process. A machine without power is silent too |
| Clients or data servers as witnesses | They help only if they reach both sides, which run 3 excludes |

**Tests.** `shard_gets_the_whole_remainder_however_many_servers_are_down` fails with 8185260a. `both_sides_of_a_partition_together_stay_within_the_limit` expects the failure.
