# An independent check of file contents, the mount and the commands

Mirroring, space grants, waiting mounts and the import had only the tests that were written with them. This check was written from
the design and the manual. It uses system calls on mounts and the `varve` command. Its scripts are not in the repository.

**The [latest full run](#repeat-at-fef37e8) was at fef37e8, where 120 of 123 cases passed.**

The check began at 12f0e8e. The next sections describe the run at f97cfb5, where 80 of 82 cases passed. The two failures are findings 3 and 5.
Two cases added afterwards, which drop the packets to or from a data server for 20 s under load, pass at that commit too.

## Promises

| Source | Promise | Check |
|---|---|---|
| P6, data | A read or `stat` sees each write or truncation that has returned, on any node, except a silent node's unsynced writes | The record; a byte model over three mounts |
| P6, data | What `fsync` or `close` confirmed is durable, and no earlier write replaces it | A new mount reads everything after the faults; an expired writer returns |
| data | A write within an aligned 1 MiB is atomic, each append has its own range, and locks hold across nodes | A linearizable register; a log with two appenders; SQLite |
| P7, mirroring | One killed, paused, cut-off, old, empty or damaged data server loses nothing and fails no call | Any error in the record fails the case |
| mirroring | Once `status` shows no degraded file and no unscanned shard, a second loss is safe | The next disk is formatted at once |
| mirroring | Draining, removal, rebalancing and `set-data-replicas` keep every byte | The same, under load |
| data-server | A returned write has its space. Damage never gives wrong bytes | Full disks; damaged objects, index and journal |
| mount | Calls wait through an outage. Mapped stores survive. Spliced and mapped pages refresh | Directed cases |
| importing | Exit status 0 means an equal copy, and an ACL widens no access | `rsync -naHXc` in both directions, after each of four passes |
| commands | Ambiguous and read-only targets are refused, the purge spares staged files, and the socket grants what the mount grants | 58 refused commands; 56 pairs of an identity and a command |
| changelog | A killed cluster of d7b9d99 opens, and its files can get a second copy | With shared, sparse and half-truncated files; then two disks are lost in turn |

## Cases

| Group | Count | Contents |
|---|---|---|
| Reproductions of the faults of d7b9d99 | 20 | All exit with 0 |
| Data servers under a recorded load | 24 | Kill; pause; partition from all mounts, from one, and of each copy from another writer; old, empty, damaged, failing and hung disks; power loss on ext4; drain, removal and changes of the count; random mixes. Two further disks are lost after each |
| Other faults under that load | 2 | All servers down for 75 s, also under `ncap2` and `tar`; paused and cut-off mounts |
| Directed | 35 | The other rows above; only a stale copy is up; different bad blocks in both copies; dead writers; unlinked files |
| `scripts/run-audit` with two copies | 1 | 70 s of faults on six hosts |

The load is 21 processes on three mounts: sole writers, shared writers, appenders and readers. The 26 records of that run have
106,558 entries and no violation. Every case has four metadata servers and two to four data servers, except the audit and the reproductions.

## Findings

| | Finding | State at f97cfb5 |
|---|---|---|
| 1 | **Loss.** An unlinked, open file that lacked a copy was neither counted nor repaired, so a second loss after a healthy `status` gave `EIO`. It first appeared as a server that stayed `damaged` while fsck was clean | Fixed in 40fd272. A directed case fails before it and passes after it |
| 2 | A shared write that gave `ENOSPC` appeared later: a file grew from 72,600,000 to 74,448,896 bytes without a write | Fixed in 81b139d |
| 3 | Beside two appenders, 254 of 4,444 reads showed a part of an aligned, extending 64 KiB `pwrite`, and then the end of the file | Fixed for `O_DIRECT` in 81b139d. **Open** for cached reads (150 of 3,592), and listed among the limits of FUSE |
| 4 | Just after another program filled one of two data disks, shared writes removed that server's copy and succeeded on the other, where the manual promises `ENOSPC`. `status` reported the file | **Open.** It occurred in 3 of 8 runs at 81b139d, so its pass in the last run shows nothing. Fixed since: the cause was [a refused write-through](space-grants.md) |
| 5 | In the last audit, the `climate` load exited on a rename that timed out. The record had no violation, and fsck was clean. The load average was near 190 on 32 cores | **Unexplained**, and not repeated. An earlier audit with two copies passed |
| 6 | A data disk that hangs (`fsfreeze`) blocks calls for 12 to 13 s, because its server reports the stall after 10 s | Documented, and above the target of 3 s |
| 7 | The audit ran with one copy of file contents | Fixed in 9611bd9 |

## Wrong guesses

- Finding 1 was first taken for a stale mark in `status`, caused by truncations. The first case for unlinked files passed, because it wrote nothing during an outage.
- A write that returns just after a partition heals was expected to be invisible. It was visible after each of 30 partitions and pauses per run.
  Writes from *before* the heal stayed invisible for up to 0.8 s after it, while the node was still silent. The checker now ends a silence
  when a change by that node has returned, and a separate case checks that boundary in 12 outages.
- Commands seemed to lose `CAP_DAC_OVERRIDE` on the socket. They lose it only if it lets them read `client.pem`: without that file, they get what the mount gives.

## Repeat at 0dab515

81 of 84 cases passed, with the audit and all directed scripts. No data was lost. There were three wrong answers:

| Case | Observation | Outcome |
|---|---|---|
| A cached read beside an extending shared write | It showed 4 KiB of an aligned 64 KiB write, as before | [A limit of the kernel](reads-during-resizing.md#a-part-of-an-extending-write), outside P6 |
| `sendfile` after another node's truncation and a `flock` | It sent 1,966,080 bytes of a file of 1,048,581 | [Fixed](reads-during-resizing.md#zeros-after-a-truncation) |
| A read after a returned node's later `symlink` was visible | One read missed that node's earlier write | [Fixed](silent-nodes.md#a-change-that-overtakes-the-end-of-a-silence), except across shards after a partition |

## Repeat at fef37e8

120 of 123 cases passed: 81 of the 84 above, and all 39 new ones. No data was lost. The run shared 10 cores with the metadata check
and other tests, at load averages of up to 250. The 17 cases whose files are now inline passed again with `inline_file_bytes = 0`.

| Failed case | Observation | State |
|---|---|---|
| The audit | A `mkdir` in the set-up of `climate` failed on its timeout of 120 s: `not applied: metadata server 3 is unreachable: no reply within 3s`. So it began before the first fault, and lasted 34 s after all shards served again. The record had no violation, and fsck was clean | **Open.** It resembles finding 5. The other 5 audits and 3 repetitions passed. The watchdog logged nothing: it skips suspect shards, and a link that is opening waits without a bound. Neither is a proven cause |
| A cached read beside an extending write | It showed 8 KiB of an aligned 64 KiB write, and then the end of the file | **Open**, and documented. See below |
| Programs across an outage of 75 s | `tar` had extracted about 600 of 790 entries at the case's timeout. The record and fsck were right | Probably a lack of CPU time. It also failed at bed66c9, and passed once unchanged under less load. In 5 s, `tar` extracted 163 to 190 entries before such an outage, and 321 to 375 after it, with the load falling from 250 to 190 |

The new cases cover what the manual has promised since 75b2977. Their records have 168,835 entries.

| Promise | Cases | Check |
|---|---|---|
| A lower count or a drain first verifies the remaining copies | 7 | Different unread bad blocks on every server; also with kills, and with two drains at once |
| A disk that another program fills gives `ENOSPC`, and keeps its copies | 4 | Two nodes' writes against a model; then the other disk is lost |
| A hung disk fails no call | 3 | One or both disks frozen; then a lost disk, or only the stale copy. Writes with `fsync` took 2.6 and 2.7 s |
| Writes and sizes are right after another node's truncation | 9 | A sequential model on an `O_RDWR` descriptor, while other processes stat, open, seek, read or splice |
| An inline file moves atomically, and has its shard's replicas | 8 | Models of files near 16 KiB on three mounts, under kills and pauses; killed writers; then lost disks |
| A paused or cut-off mount shows no old name | 7 | Six kinds of versioned query; also with failovers, and with `--kernel-cache guarded` |
| A cached read that starts after an extending write shows all of it | 1 | Beside two appenders |

One case of each of the first two rows was also run on a build from before its fix, and failed there.

**The truncation cases found two losses**, both without any fault. Returned writes were stored as zeros. The manual had listed each as a limit of FUSE.

| Version | Condition | Lost writes | Fixed in |
|---|---|---|---|
| d7b9d99 | Other processes call `fstat` and `pread` | 4 in 30 s | |
| After 9fff198 | The same | 2 in 678 truncations | 2fc9d39 |
| After 2fc9d39 | The thread that opened the file has exited, and other processes call `stat` | 6 in 1,743 truncations | 0301e5c |

The manual still lists [narrower conditions](../docs/semantics.md#deviations-from-posix) under which such a write may store zeros. They contradict P6, and no case tries them.

**The cached read** is outside P6, as [argued](reads-during-resizing.md#a-part-of-an-extending-write): it starts before the write returns. It did
break the manual's atomicity rule, which now excepts it. The limit is one of cached reads, not of FUSE as a whole, since direct reads pass.
ext4 shares it on Linux 6.1, but did not show it on 7.3. The case is unchanged, and counts as failed.

## Not covered

- Time limits and rates. The machine was overloaded: the longest entry in the early runs with one lost server took 2.3 s, and in the last run, entries of several calls took up to 13 s.
- Separate machines, older kernels, clock skew, and files with more than about 75 MB of data.
- `--kernel-cache timeout`, inline files on a full shard, and a rebalancing with unread damage.
- The rebuild after 600 s, failure domains, the counts that a directory sets, and format 1.
- The recorded load keeps its files in the root, and so on one shard. Only the audit spreads them, and only it cuts the power of metadata servers.
