# The evacuation of a slow server

**Problem.** A commit waits for all three copies of each of its shards. One of 16 servers that stalls for 30 ms in every 100 raised the p99 of all changes from 7 to 43 ms.
[Detection](slow-server-detection.md) finds it after about 2 s. This entry is about what follows. `evacuation.rs` in `varve-replica` has the rules.

## Result

`scripts/measure-slow-server`: 16 servers with three replicas on one machine of 32 cores, 5 million files, `climate` through the library, and a clean fsck. Three alternating runs
of fd55b8f8 and of main with this change, which also has the other changes up to then. The p99 is that of all changes, in ms.

| Rate | Window | 0.3.0 | With evacuation |
|---|---|---|---|
| 60,000 | Healthy | 6.7, 6.7, 6.1 | 6.9, 6.7, 6.4 |
| | 20 to 30 s after the first stall | 43, 43, 41 | **7.7, 6.9, 7.2** |
| 25,000 | Healthy | 5.1, 5.4, 4.9 | 5.4, 31.7, 4.9 |
| | 20 to 30 s after the first stall | 39, 39, 37 | 4.6, 26.6, 4.9 |
| | Another server stalls every 5 s | Not run; a steady stall gives 39 | 39, 39, 39; nothing moves |
| | The worst 5 s of the return | | 47, 43, 43 |

No shard had fewer than three in-sync copies. The second run's 31.7 and 26.6 are not explained: no server logged a move in those windows.

| Second, at 60,000 | p99 | What happens |
|---|---|---|
| 0 to 7 | 41 to 43 | Detection, and the start delay |
| 8 | 86 to 102 | The copies of the eight shards that it follows |
| 9 | 86 to 127 | Four handovers, the other copies, and the first removals. The longest call takes 162 to 193 ms |
| 10 | 35 to 39 | The last removals |
| 11 | 7, 8, 19 | |
| 12 to 19 | 6 to 10 | |

So **the p99 doubles or triples for two seconds.** All twelve copies, their sources and the load share one machine here. The handover alone gains nothing that the p99 shows, since the server
still follows the same twelve shards. That was reasoned, and not measured by itself.

An earlier set of runs had a host that took 4 to 8 of the cores, and healthy p99 values of 13 to 1,700 ms. It shows nothing about latency, but found two of the defects below.

## Choices

| Question | Rejected | Chosen |
|---|---|---|
| Which verdict? | `is_slow`, as for disks. Leaders, also those of 0.3.0, then drop the follower at once, and the shard has two copies and watermarks for 10 minutes | A report of format 6. Nothing happens before `finalize` |
| Who decides? | Each server: a leader and the map proposer that disagree hand a shard back and forth. A `ServerState` in the map: it races with operators' changes, and 0.3.0's commands cannot decode it | The slow server, with each heartbeat |
| How does it leave? | As in a drain: three stores are read in full first, which takes as long as the copy, and the return needs twelve more copies | It stays a target that no commit waits for. It keeps its stores, so nothing needs a verification until it gives them up |
| Where does it rank among the targets? | Last, which needs no rule in leaders. The old order would be lost, and the search would restore the balance with copies | It keeps its rank, like a failed server |
| When? | At the verdict. With a role that moves every 5 s, each move would come just as the server recovers | After 6 s more. A futile evacuation doubles that for all servers |
| The source of the copies | Starting at once saves 1 s, but the slow leader would be the primary source | The shards that it leads wait for the handover. It is read only where the others have gaps |

Other roles needed no change. Witnesses, quota budgets and snapshot rounds belong to shards, and leave with them. Clients get the map on any connection, and are already connected to the successors,
which lead other shards. Ballots and voter leases need only half of the voters or a majority. A watermark goes to the recorder that answers first. A slow map proposer delays only changes of the map.

## What failed

| Defect | Found by | Fix |
|---|---|---|
| At the return, the cheapest subset was not always the old one: 61 copies instead of 60 | A test | The substitutes go first, unless the spread over domains says otherwise |
| A restart of the standby, or of the map proposer, would drop it from the targets, and so cost twelve copies | Reading | It starts as returning, and a new proposer waits for its first heartbeat |
| The return raised the p99 to 213 to 279 ms on the saturated machine. Each of the 36 verifications wrote a whole update log again | The first runs | One rewrite for all due verifications. The two sets of runs differ in rate and noise, so its own gain is not known |
| After a futile evacuation, the delay was twice the whole episode. One false verdict so postponed a true evacuation to 24 s | The first runs | The delay only doubles |
| The temporary substitute of a restarted server displaced an evacuated one that was alone in its domain, and left two copies in one domain | A model tester | `is_full_replacement` counts domains. Test: `substitute_of_a_restarted_server_does_not_displace_the_only_server_of_a_domain` |
| `varve set-replicas` waited for the standby's return | A model tester | It ignores the roles of slow servers |

## Tests

`varve-replica/tests/replication/evacuation.rs` sets the verdict itself: 4 to 16 servers, one to three replicas, two outliers, a failure at each step, drains, damage, space and domains. Its random test passed 4,000 seeds,
which also require that no store is left over. The simulator passed 2,300 seeds from 1,020 billion; 7 of the first 20 evacuate a server. Both sweeps preceded the last two fixes, after which the random test passed 1,000 seeds.

## What stands in the way

- **Large stores.** The server leads nothing after 10 s, but each shard waits for it until its own copy is complete, so the p99 stays high until the last few are. At [2 billion files](full-size-0.3.0.md), a copy ran at
  15 MB/s, and two sources permit 64 MiB/s. That extrapolates to 45 s to 3 minutes for all twelve at once. All copies are kept meanwhile. Only [a commit that does not wait](commit-quorums.md) would be faster.
- **A role that moves** gains nothing, for the same reason.
- **The return** verifies three stores for each shard and hands over four shards, which raises the p99 for about 10 s.
- **The standby counts as absent,** so its shards' members retain their logs in memory and in the archive, for up to 10 minutes. Nothing is rebalanced in that time, or for as long as it is a member without a substitute.
