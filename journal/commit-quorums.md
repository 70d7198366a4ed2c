# Commits that do not wait for a slow follower

## Problem

A change waits for all three copies of each of its shards. Moving shards does not help when another server is the slow one every 5 s. The target was to halve the share of changes
that wait for a server that stalls for 30 ms of every 100. **It is not met: no rule that we tried keeps both the promises and the peak rate.**

The trial is 3e58c0a2, and its revert 4f822d08. It changes only the commit rule, so it measures gains and costs, and is unsafe. The takeover rules exist only in the model.
The rows with a silent server had one further condition in `send_tail`, which is not in that commit: the time since the follower's last frame replaces the time of its lag.

## The share of changes that wait

16 servers, 64 shards and `climate`. **Simulator:** `varve-sim moving-stall --servers 16 --scale 40 --latency 100`, 15 s and one seed, with unlimited links. Without stalls, no change takes over 4 ms.
**Processes:** `scripts/measure-moving-stall`, at 1,000 per second on tmpfs, with a development build on a machine with a load of 40 to 100. Without stalls, 0 to 0.5% take over 20 ms.

| Rule | Simulator: over 6 / 10 / 20 ms, % | p99, ms | Processes: over 20 ms, % for each run | p99, ms |
|---|---|---|---|---|
| All three copies (kept) | 9.0 / 7.7 / 4.6 | 30 | 7.5, 8, 8.5, 7.5, 8 | 33 to 37 |
| Two of three. This is the limit: only calls that the slow server leads wait | 4.2 / 3.5 / 2.0 | 26 | 3, 2.5, 4 | 29 to 32 |
| Three of four | 4.3 / 3.7 / 2.1 | 27 | | |
| Tail on the voters, once a follower lags by 2 ms | 5.0 / 3.9 / 2.2 | 27 | 4, 4.5, and 12.5 in a run with 2.5 before the stalls | 32 to 149 |
| By 8 ms | 6.7 / 5.3 / 2.1 | 26 | | |
| Once it lags, and its server has sent nothing for 3 ms | 4.2 / 3.5 / 2.1 | 27 | 4, 2.5, 3 | 29 to 33 |

So the limit is 0.43 to 0.47 of today's share, only just below the target. **The p99 stays above 20 ms with every rule**, because the slow server leads a shard of more than 1% of the changes.

## What each rule breaks

An exhaustive model of one shard on three servers, [as before](replication.md), got these rules, and one or three *witnesses*: servers outside the set that store only the log's tail.
L is the leader, F the fast follower, and S the slow one.

| Rule | Counterexample | Breaks |
|---|---|---|
| Two of three, and any member takes over | L and F commit a batch. L restarts. S takes over, and truncates both logs. The simulator shows that in 5 of the 100 seeds from 1,000,000,000,000 | B1, P1, A2 |
| Two of three, and a candidate compares logs with a second member | L and F commit. L returns on an old disk. S compares with L, and takes over | P7, R4 |
| | L and F fail. S waits, because it cannot tell whether it is complete | R5, R14 |
| One witness replaces S, and a candidate seals and reads it | L, F and the witness fail. S is in sync according to the map, and must wait | R14 |
| | The witness returns on an old disk, and L restarts. S reads no tail, and takes over | R5 |
| **Tail on the voters.** So many replace S that a candidate which reads a majority meets two of them | None | |

R14 decides this. If S may serve after any seven failures, then eight servers must have either what S lacks, or the fact that it lacks something. The latter is a change of the map.
So no fixed group of four can do it. Any three of four full copies have the same flaw, by that argument and not by the model: two must survive, which fails for 19% of the shards when seven of 16 servers do, against 6% today.

The last rule was modelled with six servers. It passes 3.1 million states with a takeover, and 129,000 with one old or empty disk and a check of progress after any two failures.
Larger bounds did not finish within 12 million states. It also passes **2 million random walks of the model**, with 200 steps, four epochs, and one or two old or empty disks. In a quarter of them, a candidate needed a witness.
**No seed of the simulator has run it**, because its takeover was not built. Each of these omissions loses a batch within 10,000 walks: one witness fewer, no seal, an empty witness that counts or forgets its seal, and a restarted leader that reads none.
The model assumes a fixed set of witnesses, and that an empty one learns the latest epoch at once. A real design would need the set in each entry of the map.

## What each rule costs

The simulator with the lab's links and CPUs (`--limited`), one seed. The peak is the rate at an offer of 240,000 per second.

| Rule | Peak, thousands per second | Bytes between servers per operation, at the peak | p50 / p99 at 60,000 with stalls, ms | Disk space |
|---|---|---|---|---|
| All three | 145 | 2,926 | 41 / 103 | |
| Two of three | 147 | 2,953 | 35 / 86 | The same |
| Three of four | 132 | 4,075 | 42 / 112 | +33% |
| All four: the work that a standby copy adds, although no commit would wait for it | 131 | 4,081 | 50 / 127 | +33% |
| Tail on the voters, after a lag of 2, 8 or 20 ms | 34, 35, 58 | 15,000 to 26,000 | Cannot carry the load | Only the tails |
| After a silence of 6 or 12 ms | 27, 24 | 35,000 to 41,000 | The same | |

**The tail on the voters feeds its own cause.** Each batch goes to 15 servers instead of 2, the links fill, and more followers are late. That happened without any stall, from the load's first second.
**Wrong guess:** that only a stall makes a server silent, so that this trigger would stay off under congestion. On a full link, frames arrive in bursts.

We did not measure packets or failover times. A standby changes no takeover. Witnesses add a round trip and an fsync to each, within the wait for the old leases.

## Not built

| Option | Why not |
|---|---|
| A standby copy that the map swaps with the slow follower | It is safe, because it is an ordinary join and removal. But it needs a fourth copy of every shard, at the cost above, and the lab's disks were nearly full. With the limit at 0.46, it would also have to swap within 0.4 s of each 5 |
| The map first removes S, and one witness then stores the tail instead of the watermark | It keeps R14's wording, at the bytes of one more copy and only while a server is slow. It needs the same 0.4 s, a takeover by a server outside the set, and changes of the map on every noisy cluster. This is the one to try next |
| The tail on the voters with a budget of bytes | It would bound the collapse. But eight shards' tails nearly double the replicated bytes during each stall, and it changes every takeover for a gain of 4 ms in the p99 |
