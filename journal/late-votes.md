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
| The same, but an unvoted participant refuses | **Chosen.** [Protocol](../docs/protocol.md#late-votes) has the rules. The model passes with 2 participants and a witness (349,401 states), and with 3 (2,484,317) |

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
