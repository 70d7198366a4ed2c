# Many failed servers, slow disks and flapping servers

## Voters

**Problem.** With servers 0 to 3 of 16 killed, 32 of 64 shards had no leader, although only 2 had lost all copies. Four of the eight voters were dead,
and a voter is replaced only after 5 s.

| Option | Verdict |
|---|---|
| Replace voters sooner | No help against simultaneous failures |
| All servers vote | Each ballot sends the whole map to each voter, and each degraded leader asks each voter for its lease ten times a second. Both grow with 128 servers |
| **Up to 16** | Chosen. The count stays even, so one old disk is still harmless. Existing clusters need no migration: the planner adds voters as after a growth |

A healthy cluster sends nothing to voters as such, so its idle traffic is unchanged. The directory placement already avoided shards without a leader.

| 16 servers, 64 shards | Result |
|---|---|
| Simulation, 24 sets of seven servers that are killed, cut off or paused | Each shard with a member serves after 3 s, and throughout the replacement of the voters |
| Real processes, seven killed, load average 50 | All 57 shards with a copy served, and the last set had changed, after 1.2 s. 40 of 40 new directories worked |
| Idle CPU time per server | 0.043 cores before the kill, and 0.048 after it |

`empty_voters_wait_for_the_server_that_has_the_latest_map` needs two servers that do not vote. It now has 18 servers instead of 10.

**Remains.** The root changes only while shards 0 and 1 both serve. Seven random servers of 16 hold all copies of a given shard with a probability of 6%.

## A disk that is slow, but below 100 ms

**Problem.** One disk of 12 with 70 ms per fsync stayed in all its sets, and raised the p99 of all links from 22 to 246 ms.

| Option | Verdict |
|---|---|
| Lower the limit of the existing rule, which needs three slow syncs | A burst of compaction would move 12 copies |
| Compare with the peers' median, for some seconds | A hot shard keeps its three disks busy while the median is idle. Moving it would move the problem |
| Subtract the time that a batch's bytes need | It needs a guess of the disk's bandwidth, and misses the cost of checkpoints |
| **Compare with the second slowest peer, for 3 s** | Chosen. Three busy disks are no outliers, and one or two slow ones are. With more replicas, the rank follows their count |

A tick without the condition cancels three with it, so a disk must be an outlier for over 75% of the time. A floor of 20 ms remains: below it, the watermarks
that a set of two needs cost about as much as the disk does. Idle servers write probes only while some disk is an outlier, so equally slow disks stay idle.

| Real processes, 12 servers, 200 links per second, load average 50 | Before | First 10 s of the fault | Next 20 s |
|---|---|---|---|
| p99, ms | 9 | 229 | 16 |

## A server that flaps

**Problem.** A server that was paused for 2 s of every 10 got its shards back each time: 33 takeovers in a minute.

| Question | Choice |
|---|---|
| Who counts the failures? | Each peer. The server itself forgets them in a restart, and a count in the map would need a ballot and a new format |
| Which outages count? | Not a stop that was announced, and none during which the observer was paused or without a quorum |
| When does the backoff grow? | Only after a failure that followed its end. It thus settles just above the server's uptime, instead of growing while the server has nothing |
| What does it withhold? | Copies too, because each failure of a follower pauses 12 shards. A shard with one copy still takes the server. After 10 minutes it is replaced like a dead one |

With real processes, the same minute has 13 takeovers, all from the first two pauses and the final return. In the simulation, no group pauses after the third.

**A healthy server was blamed.** In seed 1000005000724, server 0 lost power and restarted at once. Server 1 needed 1.7 s to replace its dead connection for heartbeats. The others had never missed server 0,
so they took that link for a partial partition, and made the higher index yield. That counted as server 1's sixth failure, and its backoff of 96 s outlasted the check's 60 s.
A new connection now restarts the 3 s in which a peer's missing links count for nothing. Our first guess was that placement oscillated, but each move lowered its cost.
A server that really fails that often would still exceed the check's bound, because the backoff grows to 300 s.

**What failed.** The first version let no returning server join before the next tick. That shifted a join by 50 ms, and
`record_waits_for_a_joining_follower` failed. Only a server with a recent failure now waits for the tick.

## The reaction to each failure in 0.3.0

| Failure | Result |
|---|---|
| A server is killed, paused or cut off | Its shards pause for about 1.1 s. With 3,000 clients, the longest call took 1.9 to 2.5 s |
| A disk hangs | They pause for about 1.2 s. A store volume that is not the log's, or that hangs only on reads, counts as hung after 2 s |
| Two running servers lose each other | One hands over its shards within about 2 s, and takes them back when the link returns |
| A link between servers loses only large packets | After 3 s it counts as broken, until it carries them again. A server also tests its links when a client reports a stalled connection |
| A server loses all its clients, at least two, but not its peers | It hands over its shards within about 3 s and keeps its copies. They return once a client reaches it, and otherwise after 30 s, which doubles up to 10 minutes |
| A disk's syncs take four times as long as the others', and over 100 ms, or over 20 ms for 3 s | The server hands over its shards, and rejoins when its disk is fast again. Below 100 ms, that applies to two disks at most, because a hot shard keeps three busy |
| A server fails again within a minute of its return | It gets no shards until it has been stable for 6 s, which doubles with each such failure up to 5 minutes. A shard with one copy still takes it. A stop with SIGTERM does not count |
| A server starts on an old copy of its disk | It catches up before it counts or answers |
| Any servers start on newly formatted disks, even before the others | The same. Each shard needs one intact member. If they are more than half of the voters, each shard that had a copy on them waits for `varve recover` |
| Table files are damaged, even on every copy in different places | The copies repair each other |
| Two metadata servers fail at once, while the others keep running | The same as one, in a cluster of six or more. In a smaller one, every shard with a copy on them waits for one of them |
| Fewer than half of the voters fail at once, such as any 7 of 16 servers | Each shard that still has an in-sync copy serves within 3 s. New directories avoid the others, whose files wait. The root changes only while shards 0 and 1 serve |
| All lose power, even one after another, and one never returns | The others serve again, unless it had become a shard's only member. One of them may also have an old disk. A set of two that was changing at that moment may need `varve recover`, which loses nothing |
| All lose power, and two of one shard's servers never return | That shard waits for `varve recover` |

A failed server's shards go to different servers. With four shards per server and at least five servers, none gains more than a
quarter of its load. 
