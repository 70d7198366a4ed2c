# Replication and failover

## Problem

With one of 16 metadata servers dead, no striped directory could be listed, and a disk that was 0.1 s old was served if
its peers were down. [`varve-replica`](../crates/varve-replica/src/lib.rs) has the rules that fix this. They were model-checked
first, without timing, checkpoints, copies or handovers. This entry covers what building them added.

A majority log was ruled out beforehand. If A and B commit a record, A dies and B returns on an old disk, then B and C
look as if the record never existed. Writing to every in-sync member avoids that, at the price of a separate map.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Where does catch-up read the log? | The shared log on disk, or memory | Memory. No disk read is needed, and an absent follower pins no segment. Past 1 GiB per server, it needs a full copy |
| What is an incarnation? | One per process, or one per replica | Per replica. Damage, deletion and a full copy then count as a restart of that replica alone, and need no rule of their own |
| How does a copy race with a new leader? | Cancel it, or freeze the replica | Freeze. The disk may already have installed a cancelled copy |
| Who runs ballots? | Each leader, or one coordinator | After a failure every leader proposes at once, and their ballots would reject each other. They forward to the lowest reachable server, and fall back after 0.8 s |
| When is a disk slow? | A fixed limit, or relative to the others | Relative, so that a shared stall moves nothing. Idle servers write probes while any disk is suspect; otherwise their latency of zero would make every busy disk an outlier |
| How does a client find a new leader? | Servers push the map, or the client asks | It asks, and only while a shard is silent. A push reaches only connected clients, and costs 3,000 messages per change |

## What the simulation found

`varve-replica`'s simulation applies 80 random faults per seed to 4 to 9 servers.

| Finding | Fix |
|---|---|
| **Lost records with one old disk.** A follower joined a set of one, and crashed before it had logged its membership, so it counted as empty. The leader returned on an old disk, and won because all others were empty. The model's rule allows this, since it counts that follower as a second lost disk | Unlisted members report their logs too. If all members respond, the longest log wins |
| A stopping server had handed over, its successor restarted, and nobody could take over | A stopping server is a candidate too, the last one |
| Wrong guess: the first finding looked like a candidate that compared unsynced bytes | That was not the cause. The candidate now waits for its fsync anyway |
| False alarm: a new leader's start record is durable while the old leader still has a lease | The oracle compares reads with what was served, not with what is durable |

Seeds 3,000 to 15,000 pass. 15% of them end early, because a second fault makes the replaced disk a sole member or leaves only
empty members, for which nothing is promised.

3,000 seeds and the first scenarios detected 27 of 33 seeded bugs. Five of the others needed a scripted scenario or a direct
assertion; the joint configuration's is only a test of the quorum function. The sixth removed the follower's log matching,
which the leader's own matching hides, and now removes both. The odd voter count is caught by a drain that cannot finish,
not by a lost vote. No seeded bug covers the 11 s rewrite or the incarnation in a ballot.

## What real processes found

| Finding | Cause | Result |
|---|---|---|
| One call took 2,029 ms after a kill, against about 1,100 ms for the rest | A striped directory read waited for the full request timeout for a response that the dead server had lost | The round ends when the peer goes down |
| fsck timed out while a server was cut off | That server still believed that it led its shard | An administrator's connection waits for a lease, and meanwhile asks other servers |
| A hung disk paused shards for 1.6 s (simulated time) | 0.5 s to detect it, and then the full lease | Leases stop growing after the first slow write: 1.2 s |
| A flipped bit in a shard's only copy stopped its server at each listing | Every store error was fatal | The call gets `EIO`, and that store is no longer compacted |

After `kill-all`, calls resume within 1.6 s, but the rate dipped again later in two of three runs. The probable cause is that
followers take over from leaders that start a moment later, and hand back 4 s afterwards. One run's logs show such handovers.

## Not measured

Failover with 3,000 clients, and the time to rebuild a server with 125 million files.

## Model check of the takeover rule

An exhaustive model with the rule of `takeover.rs` has no safety violation within the fault model, in 11 configurations of 1 to 18 million
states; a twelfth was stopped beyond 30 million. Ignoring unlisted logs, as the first design did, loses an acknowledged batch in 16 steps.
One case blocks: in a set of two, the joiner restarts before it has recorded its membership, and the leader returns on an old, unlisted disk.
Neither disk then shows that it was a member, so the two look like replaced disks with unfinished copies, and a takeover could lose acknowledged records. The shard waits.
Forced recovery and damaged stores are not modelled.
