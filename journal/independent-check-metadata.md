# Independent check of the metadata

The check was written from the manual, without reading the implementation first. It ran on `f97cfb5`, with real processes on one
machine and four shards per server. It found one loss of data, one kind of wrong answer, and one server that did not start.
**The [latest full run](#repeat-at-fef37e8) was at fef37e8, where all 107 cases passed.**

## Promises and results

The counts are those of the second, complete run: 88 of 97 cases passed. The 9 failures are findings 1, 2 and 4.

| Promise | Cases | Passed |
|---|---|---|
| P1 to P4 under kills, pauses, partitions and power loss | `run-audit` for 60 s with an old disk, a lost disk and `--administration`: 58 faults, 64,092 namespace calls. `varve chaos --grow --administration --replicas 3`: 143,787 operations | 4 of 4 |
| P5: healthy servers keep serving | `run-audit` with one replica: 16 faults, 22,490 isolated calls | 1 of 1 |
| The faults of 0.1 are absent, among them false failovers under overload (P8) | Their reproductions; each exited with 0 | 12 of 12 |
| P7; an empty or old disk proves nothing | One or two formatted servers start first, also after growth; each disk is replaced in turn; a disk from before replication, added shards, a drain or a recovery | 14 of 14 |
| `recover` takes the complete copy, reports a loss, refuses while a member may run, and reuses no inode number | Killed, paused and former members; two of four disks lost; an interrupted command; an old disk as the only copy | 7 of 7 |
| Damage stays local, and copies repair each other | Deleted and truncated tables, the manifest, `CURRENT`, log batches; bad blocks on all servers, also while they run, with a lost disk, or with restarts | 10 of 10 |
| A command returns with the copies in place; copies finish and spread over domains | A disk lost just after `set-shards`, `set-replicas`, a drain or growth; the loss of a rack; a copy at 100 KiB/s | 7 of 7 |
| A full member stops growth, but not removals, failover or a restart | One follower below the reserve or full; all disks full | 5 of 5, but see finding 3 |
| Tools and clients follow leaders | fsck, `ls` and `layout` during stops, kills and pauses; a server cut off from 1, 2 or all peers; removal of dead servers | 7 of 7 |
| An interrupted command loses nothing | All servers killed during `set-shards`, `set-replicas` and `remove-server` | 3 of 3 |
| A killed cluster of 0.1 upgrades | A disk lost during or after the upgrade; an old disk of format 2; a grown or degraded cluster; added shards | 6 of 6 |
| An older cluster file works or is refused | Servers, clients, `fsck --repair` and four other commands after `set-replicas`, `set-shards` or `grow` | 9 of 14 |
| `--servers`, `layout`, `stat`, `find` and `status --json` name servers | New and grown clusters; a dead or drained server, compared with 0.1 | 3 of 7 |

A directed case records each acknowledged command in a model, most while three callers create, move, link and remove across servers.
It compares `find --tsv` with the model, runs fsck, and compares again without each of two servers, which reads followers' copies.
The cases that passed ran 13,425 such commands, and their trees had 727,841 paths.

## Findings

| | Finding | State |
|---|---|---|
| 1 | After `set-shards 32`, `fsck --repair` with the earlier cluster file checked only 16 shards. On a healthy cluster it removed or moved hundreds of paths, and deleted 42 of 116 objects. Its guard compared the file's shard count with the server count | Fixed in `4450496`; the 5 cases pass |
| 2 | `stat` and `find --server` used shard indexes, and `server_count` in `status --json` was the shard count | Fixed in `9e4a678`; the 3 cases pass |
| 3 | With 8 to 64 KiB free, a server exits at its start, because RocksDB cannot write its options file. It starts with 0, or 96 KiB and more. Nothing is lost. Probably the new manifest's preallocation takes all 4 MiB of `reserved-space` | Open at `9e4a678` |
| 4 | While one of five servers is drained, `mkdir --servers` with it and `--stripe-count 5` fail; 0.1 accepts both. The second says that the cluster has "servers 0 to 3" | The first is documented; the second is open at `9e4a678` |
| 5 | After one log write of 100 ms, an idle server stays `slow`, and the status unhealthy, for at least 75 s | Follows from the documented definition |

## Wrong guesses

- The first cases gave every process the same cluster file, as `varve cluster start` does. None of them lost anything. Finding 1 needs
  the older copy that a second machine has.
- Finding 3 appeared in 1 of 10 runs with completely full disks, and looked like a race. A further case that varies the free space showed it
  at 5 of 12 sizes.
- The cases first waited for a healthy status. At a load average of 330, nine timed out on finding 5, with all copies in sync. They now
  ignore that one condition.

## Not covered

- Separate machines, and any duration: the machine was overloaded, so the pauses of a failover were not checked. P8 rests on one reproduction.
- Real disks. The directed cases ran on tmpfs, so only the audit discards unsynced writes. There were no read errors or clock faults.
- More than 7 servers or 35,000 files in a directed case, the rebuild after 10 minutes, keys that are damaged on every copy, and format 1.

## Repeat at 0dab515

97 of 98 cases passed. The other failed in its set-up: the fix for drained servers also let `mkdir --servers` succeed for a server that
was listed but had never started. The command now counts only servers whose shards exist, and that script passes again.

## Repeat at fef37e8

All 107 cases passed: the 98 above, which include those of findings 3 and 4, and 9 new ones. But in the audit of the
[check of file contents](independent-check-files.md#repeat-at-fef37e8), **one `mkdir` stalled for 120 s**, for an unknown reason.

| New promise | Cases | Check |
|---|---|---|
| A lower count or a drain first verifies the remaining copies | 5 | A bad block in each large table of every server; then `set-replicas` 1 or 2, a drain or a removal, once with kills. About 35,000 paths each |
| A damaged log header is restored, also without replicas | 2 | Flipped, truncated and missing headers on all four servers, three times under load |
| Replicas restore tables whose damage overlaps | 2 | Each equal table is damaged on one or two of its three servers |

The new cases' set-up was corrected three times before this run. One copy needs one shard per server; the overlap needs more than one table
per shard; and the wait for leaders before the command rose from 25 s to the usual 75 s, after it timed out at a load average near 300.

A run at bed66c9 passed 106 of 107. One audit stopped because its injector could not unmount a busy disk, which it now retries.
