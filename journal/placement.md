# Second copies, partial partitions and placement

## When a follower leaves

A 1 s outage of both followers left one copy, and then started two full copies although the followers were back.

| Option | Verdict |
|---|---|
| Never acknowledge with one copy | Two failures would stop a shard for the length of a full copy |
| **The last follower leaves only when it has failed** | Chosen. Two simultaneous failures pause the shard for 1.2 s instead of 0.5 s |
| A list of former members in the map | Not needed: a failed server stays a target beside its substitute, and the first to be ready win |

Lag is measured as time without *progress*, so a disk that answers after 4 s stays a member. Lag also counts only relative to
the other follower, because under overload both lag. At first a failed target moved to the end of the list. Its return then
changed the successors, and started copies to even them out again. It now keeps its rank.

## Partial partitions

A mkdir once waited 13 s while a server was cut off from two peers. Each shard's set adapts to such a cut, but a transaction
needs links between all its *leaders*, and nothing moved them. The simulator shows it: without the rule below, a striped mkdir
fails at its timeout. With it, the longest of 400 calls in 20 different cuts takes 2.1 s.

| Who decides which server yields | Verdict |
|---|---|
| The map proposer | It may be one end of the link, and then there are two proposers |
| Each end | It cannot see the other end's links, so both or neither may yield |
| **Any server that hears both** | Chosen. Heartbeats list whom the sender hears. The server with most broken links yields, and otherwise the higher index |

Two findings of the scenarios. A leader that had lost both followers removed them before they took over; a yielding leader now
waits. And a follower that was isolated for 1 s deposed a healthy leader with a proposal that was delivered after its return; it
now proposes only while it hears a quorum.

## Placement

One local search replaces separate rules for leaders and followers. It counts pairs, in this order: copies of a shard in one
domain, shards with one leader, shards with one leader and one successor, and copies on one server. Every move lowers that
count, so it ends. With four shards per server on 5, 6 and 16 servers, each server holds 12 copies and has four different
successors. On 16, that also holds with two and with four domains.

| What failed | Cause | Fix |
|---|---|---|
| A new cluster of 5 servers and 20 shards made 46 copies instead of 40 | Plans for the first followers raced with the first leaders' proposals | The first map already contains the placement |
| A failover gave one server two shards | The dead server was the map proposer. The planned successor repeated its proposal 150 ms late, and met the next candidate's | Proposals are forwarded at once to a new proposer, and the next candidate waits 0.4 s instead of 0.2 s |

Domains are stored in the map, because a planner that read its own cluster file would move copies back and forth while the
files differ. For the same reason the map, not the file, numbers added shards, and their first stores are created at run time.

## Size and load

From 16 to 20 servers, six or seven servers still led four of the 64 original shards, because the four new and empty shards counted like full ones. Four servers must, since
3 * 20 < 64. What can fall on them is the count of copies.

| Question | Options | Chosen, and why |
|---|---|---|
| What is a shard's size? | Its inodes, or its files' bytes | Bytes. Inline contents make an inode up to 1,000 times larger |
| Who averages the load? | The planner, or the leader | The leader, which continues its predecessor's average. A restarted planner would see no load, and undo its moves |
| How are the values sent? | With each heartbeat, or in the storage report | The report, every 10 s. Heartbeats are a fifth of the bytes on a slow network |
| How exact are weights? | Exact, or powers of two around the median | Powers of two, with hysteresis. The search makes every move that gains anything, and each may be a full copy |
| How fast do they follow? | | Over an hour, with rates capped at 10,000 per second. With 10 minutes and no cap, a burst of 8 s would move copies |

The search waits until it has the usage of every shard, so that a restart of all servers moves nothing. A leader counts as three followers, which is an estimate.

| 16 to 20 servers | Leaders and copies of the 64 original shards | Highest load, in followers | Highest count of copies |
|---|---|---|---|
| Before the growth | 16 servers with 4 and 12 | 20 | 12 |
| Simulation, shards of 2 GiB and 3,000 requests per second | 4 with 4 and 8; 16 with 3 and 10 | 16 | 10 |
| Real processes, empty shards, which all count as equal; 68 copies in 15 s | 8 with 4 and at most 9; the others with at most 3 and 11 | 17 | 11 |

With real processes and one shard of 261 MiB among 24 empty ones, its server went from leading four shards to two.

`drained_server_can_be_removed_and_added_server_takes_its_share` expected three copies on the added server. That server now leads two shards and follows none, which is the same load
as the others' one and three. The test now expects exactly that load.

## Shards never split

 From 16 to 20 servers, with 64 full shards, four servers therefore still lead four of them. Their copies fall from 12 to 8, and the others' to 10.
