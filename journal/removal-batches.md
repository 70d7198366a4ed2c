# `rm -r` checks its path once per batch

Since [commands-23](bug-commands-23-removals-after-a-move.md), each removal of `rm -r` was a transaction with the shards of its whole path. On 16 servers it logged 18 times the bytes of a plain unlink, and took 5 times the server CPU.

`Change::RemoveFiles` removes up to 64 files of one stripe under one `RequirePath`. It has the same steps as single removals, so leases, replay, snapshots and fsck need no new case.

- It is all or nothing. After any errno, the command removes those files singly, which reports each file's own error. So a batch needs no list of results.
- A batch has files of one owner shard, so a dead server holds up no other file.
- Two names of one inode are refused, because each step is validated alone. The command leaves the second name to a single removal.

| Per file: 100,000 files of `populate`, 8 servers, three replicas, one run of a debug build on a busy machine | Plain unlink | `rm -r` |
|---|---|---|
| Cross-server changes | 0 | 0.09 |
| Log bytes | 366 | 1,791 |
| Server CPU, µs | 37 | 35 |

The CPU time meets the goal of twice an unlink's, and the log bytes do not. Every participant logs the whole record, and each file's two steps repeat the directory's handle and the inode.
One action with a list of names would need about a third of that (estimated), but also its own case wherever actions are applied, locked, revoked or replayed.

Even the names alone, about 40 bytes on each of about five participants, would nearly use up twice an unlink's 122 bytes per copy. So the goal needs shorter records for the shards that only check the path,
which gives up the rule that every participant logs the whole transaction. That was not built.

**Uncached keys.** A plan stops at its first missing key. So a batch read its up to 128 keys one after another, and planned again after each. `rm -r` of 200,000 files took 1.9 s in a debug build, and of 800,000 over a minute,
which is probably this. The coordinator and each participant now start all reads of a batch together.

**After that fix,** with a release build of 184bbd76 on 8 servers, 16 shards and three replicas, one run each at a load average near 90. Log bytes are `log_batch_bytes` of all servers, and CPU time is that of their processes.

| Per file | Files | Time, s | Log bytes | Server CPU, µs |
|---|---|---|---|---|
| `bench unlink`, less the cost of its creates in another run | 699,000 | 2.8 | About 360 | About 19 |
| `rm -r` of one striped directory | 947,000 | 3.1 | 728 | 14 |
| `rm -r` of `populate`, with its 36,000 directories | 800,000 | 3.5 | 1,713 | 29 |

The tree's transactions have 5.1 participants on average, and the single directory's 2.8. The tree still misses the goal for log bytes.

`find --delete` still removes singly: it prints each name, and its filters are per file.
