# Four checks of the simulator in their strict form

A developer, a model, removed four exceptions from the simulator, to see whether they hide bugs. None of these edits was kept.

| Strict form | Seeds | Result |
|---|---|---|
| Any data server may fail after the victim has had a bad block | 5,000 from 3,000,000,000,000 | All pass |
| With several copies, only a fault that voids grants excuses `ENOSPC` from a sync | The same, and the first 2,000 without the edit above | All pass |
| `check_stores` accepts no leader change while a server yields | 500 from 1,250,000,000,000, and offset 4,541 | All pass |
| A shard loses no key to bad blocks, even if it was down to one copy | 2,000 from 1,500,000,000,000 | Offsets 478 and 663 fail |

The two failures fit the open part of [shards-9](bug-shards-9-keys-lost-beside-intact-replica.md), but were not traced.

The first three exceptions describe behavior that the design permits, and these seeds do not need them. Each change of the simulated code changes the
schedules, so a strict form could fail later without a bug.

## Two leads in the operator's commands

- `rebalance-data` moves one copy per stripe, which seemed too few for three copies in one failure domain. In one run on five servers, all stripes ended in
  three domains. The repair, which also moves such copies, ran first.
- Two data commands can leave too few servers. By reading, one of them is always a drain, which waits, and fails when it sees the conflict.
