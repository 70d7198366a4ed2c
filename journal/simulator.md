# The simulator: what made it find bugs

## Problem

A run must cost about 10 ms of CPU, or a million seeds are unaffordable. That buys some 200 operations. The bugs that
matter need two or three faults inside one transaction, which lasts 2 ms of a run's 5 simulated seconds.

## Choices

- **Faults follow log writes, not the clock.** Timed faults were never built: with the ratio above, almost all would hit an
  idle cluster.
- **A violation is a panic**, in production code and in the checks alike, so both report the same way. The release profile
  aborts on panic, so the simulator has its own profile, which also enables overflow checks.
- **Seeded bugs are source substitutions.** Switches in production code would put branches on the hot path and bugs into the
  binary. The cost is one incremental build for each bug, and a table that edits can break, which a unit test reports.

## What the seeded bugs showed

The first version passed 100,000 seeds. Seeded bugs showed how little that meant: 5 of 32 survived 6,000 seeds, and
several others fell only near that limit. Four changes went in together, so their gains are not separated:

1. Heavy-tailed latency on packets and disk operations.
2. A few favored kinds of operation in each run.
3. A read of every client's cache at the instant of an acknowledgement.
4. A direct check that one death in an undisturbed cluster leaves no lock. Until then the oracle took the record's witness
   on trust, and so accepted a coordinator that never named one.

| Seeded bug | First failing seed before | After |
|---|---|---|
| `commit_by_votes_after_a_promise` | 4,329 | 4 |
| `stripes_read_at_different_instants` | 4,257 | 1,330 |
| `leases_forgotten_at_restart` | 3,792 | 124 |
| `no_margin_for_clock_drift` | none below 6,000 | 1,176 |
| `no_witness` | none below 6,000 | 1,197 |
| `half_is_a_quorum` | none below 6,000 | 11,778 |
| `checkpoint_omits_acceptances` | 4,476 | none below 15,000 |

Each figure is one draw from a geometric distribution. The last row led to faults that follow Paxos acceptances.

One seeded bug was dropped: caching a store read although a frozen generation has the key. Reads of one key are merged, and
nearly every change loads its key first, so no operation of the workload can change a key while its read is in flight.

## Wrong guesses

- **Safety checks alone are enough.** A timeout is a legal result under faults, so two livelocks passed every seed. One was
  a plain rename into a removed directory. Both fell within 120 seeds once calls in a healthy cluster had to finish.
- **Random runs find everything that a review does.** The reuse of a stripe version after a crash needs a listing that spans
  a restart, with three links delayed in order. Only the review found it.
- **The history checker can take all unknown outcomes.** With favored kinds, 2 seeds in 10,000 exhausted its 2 million states.
  The logs tell which unanswered changes never committed, and leaving those out cannot turn a wrong history into a right one.
  One seed in 50,000 still failed, so the committed ones now get their result and an end time from the logs too.
  One in 400,000 failed after that, on idempotent chmods with late replies, so answered changes end at their commit as well.
- **A client that fails fast can run the final checks.** After a power loss its connection may be half open for seconds, and
  an early failure is then correct. The final checks use a client without that option.

## The million seeds

| Attempt | Result |
|---|---|
| 1 | Stopped at seed 67223, a deferral to a lower ballot ([bugs-found.md](bugs-found.md)) |
| 2 | Only seed 529175 failed, in the set-up of the old-disk check. Its sessions expire after 1 s, and a mkdir that was resent after a power loss got `Expired`, as the protocol requires. The set-up now uses a new client. A review apart from the author found the check equally strict |
| 3 | All passed, in 395 s on 32 cores |
| 4 | On later source, the checker reached its state limit at seed 283433, and after a first fix at seed 412383. Both histories are linearizable ([history-checker.md](history-checker.md#a-stalled-search)) |
| 5 | All passed at commit 9dbe2b7, in 459 s on 32 cores shared with builds: 234,551,806 operations and 48,996,910 multi-server transactions. Only 15 of the 36 seeded bugs were run again on that commit, and all 15 were caught |

## 1,046,400 seeds at 3bd7983

48 machines of 8 cores ran the first seeds of each range, for about 43 core-hours. Eleven failed.

| Range | Seeds | Failures, as offsets in the range |
|---|---|---|
| Plain | 960,000 | None |
| Replicas | 19,200 | None |
| Storage faults | 14,400 | None |
| File contents | 28,800 | None |
| Administration | 4,800 | 273, 1136 and 2851 index past the simulator's own list of servers. In 571, a member stays out of sync for 60 s. In 4541, a leader of a settled cluster changes |
| Several copies | 19,200 | In 5161, closed files change after the loss of a disk. 10787 reads a missing object. 15260 sees too small a size. In 7760, 10213 and 15504, calls never return |

CI runs only the first seeds of each range, and reaches none of these.

- **10787 lost committed data.** `DeleteCopy` removed the file before its record was durable, to free space for a full journal. After a power
  loss the rows survived, and the replay recreated the file from the journaled writes alone, which defeated the check for a missing file. The copy
  rejoined with equal stamps, and a drain removed the intact one. The removal is now deferred like a truncation; only `Delete`, whose inode is
  gone, still removes the file first. Independently, the worker verifies each unit that a joining copy already had. That costs a local read of the
  object at each rejoin. The worker remembers the verified units, or a file whose epoch changes often would never finish.
- **5161 reverted visible, unsynced bytes.** Our guess was a truncation that ends a lease without `may_differ`, and it was wrong: the lease never
  ended. Its holder died with a write on the primary alone, and readers, who do not evict, used any copy. Rule 7 now also applies under another
  client's lease. Of the transitions that end a lease, only one could omit the flag: a truncation after the home has refused an abort. The client now aborts first.
- **15260:** a reader used the inode from before a recall timeout.
- **7760, 10213 and 15504:** a wait for a layout did not notice free space.

The administration seeds had three causes:

- **571 was a bug of the product.** A new shard became established with its second member, before either disk had recorded its membership. After a power loss both counted as
  empty, and neither could take over. The leader now proposes nothing for a new shard until its own record is durable.
- In 273, 1136 and 2851, a client expected a shard of `set-shards` on an added server. The simulated network now fails that connection.
- In 4541, a server had reported a hung disk 0.8 s before, and its handover was pending. Such a cluster no longer counts as settled.

## 1,047,000 seeds after direct acknowledgements and inline files

Replicated (6,000), administration (3,000) and storage seeds (4,000) ran at df14093. Only storage seed 1223 failed, which 76ecb13 fixes.
The others ran on 0bcdf4a without 76ecb13: 8,000 with file contents, 8,000 with several copies and 10,000 with inline files passed.

Of the first million plain seeds, which took about 7 core-hours, **five fail, also at fef37e8**. 3bd7983 had passed all five. None reports
lost data or a wrong answer, and none is diagnosed yet.

| Seed | Failure |
|---|---|
| 47112 | A striped mkdir on live shards has an unknown outcome while a server is dead |
| 815390, 856877 | A query on a live shard gets no answer. In 856877, that shard refuses it because the other one is unavailable |
| 440482 | A transaction whose participants are all alive is undecided after 5 s |
| 528640 | The simulator uses a server that is not running |

A build with thin LTO, full optimization and `target-cpu=native` took 26 ms per plain seed, against 47 ms for an incremental build at level 2.
