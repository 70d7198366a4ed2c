# Late votes

## Problem

A cross-server change waited for two replicated appends in series: the coordinator's, and then the participants'. They were 4.2 of the 5.8 event loop periods of a loaded rename,
and 1.6 of the 1.9 ms of an idle one. A participant's record proved that the coordinator had it, and recovery relied on that. [An earlier attempt](direct-acknowledgements.md)
to drop the wait gave wrong answers after one change of leader.

## Options

| Option | Result |
|---|---|
| Participants vote at once | Recovery must ask the coordinator's shard, so its death keeps keys locked on healthy shards. That breaks P5 |
| Append early, vote late; an unvoted participant promises | An exhaustive model showed that it blocks without a quorum, and is unsafe where a promise counts as a vote |
| The same, but an unvoted participant refuses | **Chosen.** [`late_vote.rs`](../crates/varve-txn/src/late_vote.rs) has the rules. The model passes with 2 participants and a witness (349,401 states), and with 3 (2,484,317) |

The model has no deposed leaders and no changes of membership, so the simulator had to cover those.

## The vote has two parts

The model's participant sends one vote, once it has both the proof and its own fsync. Three ways to send that vote:

| Way | Cost |
|---|---|
| After the participant's leader knows that its batch is durable | One more hop than necessary, which is half of the gain |
| As an early frame with the stamp of the record's batch | The receiver's queue is ordered, so the vote would wait behind frames of later batches. It needs a sorted queue, and requests for reports before any frame exists |
| **In two parts:** `Appended`, an early frame like the old vote, and `Proven`, sent at once when the proof arrives | Two more messages of 5 bytes per participant. The host does not change at all |

The proof is an ordinary early message of the coordinator, so it inherits the checks of epochs, incarnations and links. Neither part is a vote by itself: a participant that has sent only
`Appended` may still refuse. A record that has waited for a lock until its proof arrived is logged and voted on as a serial one.

## Other decisions

- **The record's message says that it is tentative.** A flag in the preceding lease message was the first plan. That message can be dropped alone, and the record would then count as proven.
- **The log has a mark before a tentative record,** so the records of formats 1 to 4 keep their meaning. It costs 7 bytes.
- **A proof is logged only when recovery begins.** The outcome follows a proof by two hops, so an earlier record would seldom be durable before it.
- **Only a participant without a proof aborts on `Forgotten` or on a watermark.** The model allows any. With this limit, clusters with one replica behave as before, even on an old disk.
- **Sequence numbers are reserved explicitly,** 16,384 at a time. A fixed gap at each start would need no record, but would lengthen the inode numbers of every cluster. The first record after a start is serial.
- **A refusal unlocks before it is durable.** If a crash loses it, the successor may commit. So the refusal is sent only after its fsync, a deposed leader does not take the other outcome for damage,
  and a shard accepts tentative records only if its successor waits for all its leases.
- **`Forgotten` waits for the log, and needs a number below the coordinator's next one.** A deposed coordinator would otherwise abort its successor's transactions.

## What newly blocks

A tentative record stays locked while its coordinator's shard is down, if every other participant has restarted between its append and the outcome. Their disks are the same whether the coordinator
replied or lost the record. That needs a shard with three copies in sync to fail, together with the participants' leaders, within a few milliseconds of the change.

## What the simulator found

The ordinary seeds with replicas made an orphan that needed `Forgotten` or the watermark in 7 of 2,000 runs, and cannot leave a shard dead. So there are two new ranges.
One forces late votes without replicas, where the audit also checks that the live shards decide whatever the rules allow. It reaches such an orphan in 97 of 4,000 runs.

| Bug in the first version | Fix |
|---|---|
| The coordinator no longer awaited a participant after its `Appended`. If that died before `Proven`, recovery started only after 5 s | A participant is awaited until both parts have arrived |
| A participant refused while it counted the coordinator as unreachable, and never told it | It answers the late proof with the outcome |

Both cost time only. One seed also found a wrong `ENOENT` of a link with a filter, which did not depend on late votes and was fixed separately.

Of the 16 bugs in `seeded-late-vote-bugs.toml`, random seeds catch 12, each within 500 seeds, and scripted tests catch 4. One more, a refusal that is sent before its fsync, survived 4,000 seeds:
a coordinator starts a ballot as soon as its participant's link ends. A unit test checks that rule and the other two for deposed leaders.

## Seeds

The goal was a million passing seeds before any timing. The machine was shared, and the runs during the work stayed far below that. These had the final rules, on four successive builds:

| Range | First seed | Runs | Seeds per core-second |
|---|---|---|---|
| Late votes without replicas | 500,000,000,000 | 112,000 | 27 |
| Orphans with replicas | 1,050,000,000,000 | 23,600 | 5 |
| Replicas | 1,000,000,000,000 | 13,000 | 8 |
| Administration | 1,250,000,000,000 | 1,000 | 1.7 |
| Storage faults | 1,500,000,000,000 | 9,000 | 6 |
| Serial appends without replicas | 0 | 13,000 | 17 |
| File contents, also with snapshots | 2 and 5 × 10^12 | 6,000 | |

A fifth build, with [shared frames](frames-and-acknowledgements.md), then ran 81,900 more: 55,000 with late votes without replicas, 18,900 with replicas, and 8,000 serial ones.
One failed: in seed 1000005000724, copies still moved between servers 60 s after the last fault. A healthy server [had been taken for flapping](large-failures.md#a-server-that-flaps).

Three of the first four builds' runs failed: the link above, a replay that added and removed a snapshot's history rows in one generation, which is fixed too, and a damaged object on a data server (seed 5000000002531 at d600bdd5).
With the first version, one storage seed of 2,500 needed a second copy of a shard.

At 8318f3ed, 231,877 more passed, and seed 500001231873 failed the check of linearizability. The clients' history was linearizable, and the check was wrong: it moved each change's end to the time at which its record
was durable on all participants. Here a participant then refused its unproven record, answered a `stat` without the change, and lost the refusal in a crash. Its successor committed, and only then did the caller get a reply.
The check now uses the time of the first logged outcome if a participant has restarted without a proof. The seed passes with that change alone.
Its first version failed 3 of the next 2,000 seeds: that time can follow the reply, so the check took an earlier change with the same arguments for the commit. It now selects by the time of the record.

With that check, the next 410,000 seeds passed. So about 1.01 million have passed in all, on several builds up to 8318f3ed, and about 810,000 of them without replicas. The first timings preceded that.

108,057 more seeds with replicas passed at 8318f3ed. In seed 1000001108030, a leader changed during the final checks, which the simulator counts as a failure. The history had passed. The cause was [a report after a pause](bug-shards-43-takeover-after-short-pause.md).

A million on one commit take about 22 core-hours. Build with `cargo build --profile simulation -p varve-sim`, and run `target/simulation/varve-sim run --start S --count N`:

| S | N |
|---|---|
| 500001000000 | 700000 |
| 1050001000000 | 150000 |
| 1000001000000 | 120000 |
| 1175001000000 | 10000 |
| 1250001000000 | 5000 |
| 1500001000000 | 15000 |

## Gain in the simulator

`varve-sim overload overload`, one run of each build. Its latencies are those of all changes, local ones included, on a network with a long round trip.

| | Serial appends | Late votes |
|---|---|---|
| Usual load, two windows: p50, ms | 37, 39 | 31, 32 |
| p99, ms | 103, 86 | 108, 90 |
| Saturated: cross-server operations per second | 85,000 | 88,200 |
| Saturated: peer bytes per operation | 2,114 | 2,136 |

The median falls by a sixth, and the p99 does not move. We did not find out what sets that tail.

A server has one fsync in flight. If it has copies of both the coordinator's and the participant's shard, the two batches arrive one hop apart, and the second waits for the first one's fsync.
With 16 servers and random placement, that applies to half of all pairs. So we expect the median of an idle rename to gain less than its best case. A second fsync in flight would remove that; it was not tried.
