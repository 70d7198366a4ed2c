# An interrupted recovery refused intact copies, and dropped transactions

**Found by** a model tester of the operator's tools. `recover --accept-data-loss` was killed between its fence and the takeover. All members then returned with intact disks, and were called old.
A second recovery left half-applied operations in 2 of 6 runs under load. Earlier, a test had lost an acknowledged `mkdir` in the same way, and was changed to avoid that.

**Causes.**

1. The other shards fenced the lost one and forgot its transactions before the map changed. That also refused its intact copies.
2. The rollback aborted every transaction that was in doubt in the copy, whatever its outcome was elsewhere.

**Fix** (format 6, except the last row).

| Part | How |
|---|---|
| No change before the map's | A shard whose sequence numbers are 2^42 above what a peer has seen already ignores that peer's memory, and its first announcement makes the peer forget. So the survivors need no fence |
| Transactions that the survivors cannot decide | They stay undecided. Each restarted acceptor logs that it *abstains*, and the survivors decide by Paxos once all others have answered. If a restarted participant lacks the record, they abort. A coordinator without it logs one without steps, so that it settles the transaction |
| Outcomes | Each source and participant replays its log in memory, and reports the outcome or, if it has forgotten that, the effects on its keys. `varve-core/src/rollback.rs` has the rules. The command prints what aborts |
| Two runs at once | No run's incarnation has to match another's, and the entry's version decides which rollback starts |
| A crash of the source | The fence used to refuse a shard that had restarted before logging its rollback. A leader whose log has nothing from the recovery's epoch now awaits another recovery |

**What remains.**

- Between the rollbacks of several shards, a server's failure, or before format 6 an interruption, still makes the intact copies of the others count as old: they may have transactions in doubt for which the first has lost its promises.
  The repeated command takes the longest log and the true outcomes. Only a transaction of the shard that has lost changes can then be half applied.
- A change whose record the copy lacks stays applied on the other shards, as it must in a lossy recovery.
- A forgotten outcome is inferred. An unlink whose inode is on the copy aborts, because a rename would have left the same keys, and a wrong commit would destroy the file. It reappears in `/lost+found`.

**Rejected.** Leaving the transactions in doubt for the normal recovery: the copy has lost its promises, so it and a witness could choose against the outcome. Changing the map first and holding the shard: it
needs a durable state between two recoveries, and rejects the intact copies earlier.
The first fix fenced and decided only if a survivor had an undecided transaction. It then committed what all survivors had prepared, even if the intact copy had refused it.
Letting the command assign those outcomes: a slow survivor or a returning copy could choose the other, and two outcomes stop a shard for good.

**Also checked.** `replace-disk` must fence first, and repeats safely. A recovery from a complete copy changes only the map.

**Tests.** `simulation/rollback.rs`, which interrupts a recovery of two shards at each step, `interrupted_recovery_leaves_an_undecided_transaction_to_the_intact_copies`,
`recovery_aborts_an_undecided_transaction_that_its_copy_lacks`, `recovery_that_ends_before_its_change_of_the_map_refuses_no_intact_copy`, and `old_copy_with_followers_on_new_disks_is_recovered`, which is restored to its first form.

**Cost.** A source that crashes between the change of the map and its first record needs another `recover`, even if its copy was complete, because the map does not record which kind of recovery it was.
That made administration seed 1250000000041 hang once: its phase requested a recovery, and cut the power without waiting for the shard, as the command does. `simulation/rollback.rs` covers that crash.
An undecided transaction that the copy lacks now aborts, although a client may have been told of it. It used to be half applied.
Otherwise only in `recover`: each shard replays its log once, and each participant of a transaction in doubt again for every 1,024 of them.

## The restarts of several shards (operator-5)

The command sent each shard's rollback and forced recovery in turn. If it ended between two, the first shard had aborted a transaction that the second's old copy lacked, and the repeated command then took the second's intact copy, which had committed it.

It now sends all of them to the first source, as `AdminRequest::RestartShards` (format 6). That server gives each source its rollback, then forces the first recovery, and only if that is accepted, the others. It finishes without the command.
So an interruption leaves all shards restarted or none. A source that is unreachable at the start also changes nothing, in both formats.

| Rejected by reading | Why |
|---|---|
| The first shard keeps the transaction undecided until the second restarts | An intact copy has usually forgotten it, and the protocol has no answer for that. The command would have to assign outcomes to a serving shard |
| One change of the map for all shards | The rollbacks are in memory, so a source's crash leaves the same state |
| The repeated command takes the same old copy | It drops acknowledged changes that a surviving log has |

**Still open:** a server that fails during those requests, intact copies that take over between the plan and them, and the separate step for empty shards when no shard serves.
**Test:** `recovery_of_several_shards_finishes_without_its_command` cuts the command off directly after its first such request.

## A broken link between two sources

A model tester found a regression of that change: if the first source had no link to another, every run of `recover` failed, although the command reached both.

The first source now replies `RestartsNotStarted` if it cannot give each source its rollback. No shard has changed then, so the command prints the cause and restarts the shards itself, as before format 6.
It does not fall back after any other error or a timeout, because the first shard may have restarted. No other request makes a server open administration connections.

**Cost:** up to 10 s for the failed connection, and an interruption can then separate the restarts (operator-5). Trying the other servers would keep them together, at 10 s for each that fails; that was not built.
**Test:** `recovery_succeeds_if_one_source_cannot_reach_another`.
