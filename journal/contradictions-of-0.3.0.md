# Where did the promises of 0.3.0 contradict each other?

A model listed the promises of 0.3.0, and 15 contradictions among them. Another model checked each against the code and the manual of 0.3.1, by reading.
The IDs are those of that list. Each open part has a row in the [known issues](../docs/known-issues.md).

| | Contradiction | Resolved by | Open, and the fix that it needs |
|---|---|---|---|
| 1 | "Any seven of 16 may fail", but seven can hold all copies of a shard | Wording: each shard that keeps an in-sync copy serves | |
| 2 | A read sees every returned write, but reads can be torn, give zeros or show old pages | A torn read is of a write that has not returned. Old pages are within P6's exception. The README now names eviction | [bytes-51](bug-bytes-51-preempted-reader.md) needs a kernel that reads a page and the size together, or the exclusive lease for each write beside a reader. [Torn calls](bug-torn-calls.md) need direct handles and a range lock for each write |
| 3 | A wait lasts at most the term, or has no limit. Removals wait 2 s, but `rm` the term | [Tunnels](bug-missing-paths.md), and [`ENOSPC` after the term](bug-files-26-buffered-write-without-space.md). Wording: the programs `rm` and `mv` call `stat` | A running writer that reaches no data server of its file. It needs a tunnel from nodes to data servers, which could saturate the relays |
| 4 | Linearizability, against `getcwd`, the library's `stat`, a stopped clock and a link count of 0 | | [`getcwd`](bug-names-8-wrong-getcwd.md) sends no request, so no fix exists. The library's `stat` needs name and attributes of one instant. A stopped clock needs reads without leases. The link count needs a FUSE request that tells a path's `stat` from a descriptor's |
| 5 | Healthy servers keep serving, against shards-22, -40, -41, names-15 and kernel locks | | [shards-40 and -41](bug-shards-40-root-and-locked-keys.md) need a root on one shard, and more acceptors than participants. [shards-22](bug-shards-22-set-of-two-needs-third-server.md) has no fix that keeps that of shards-5. [names-15](bug-names-15-mounts-that-cannot-inspect-callers.md) and the locks need changes in FUSE |
| 6 | Retries are safe and errors retryable, but a mount's caller has no request ID | Wording: the mount repeats with the ID, `EAGAIN` means unchanged, and a call after `EIO` is a new request | The failure after 10 s. `--timeout never` avoids it, and then breaks B5 behind the kernel's lock. Keeping both needs a kernel that releases that lock |
| 7 | "Any crashes", against old disks with one replica, and buffered writes | Wording: the README's first promise is of metadata changes and confirmed writes, as P1 and P6 were | [shards-13](bug-shards-13-disk-from-before-replicas.md) and [shards-21](bug-shards-21-only-copy-on-old-disk.md) need a witness of each commit, which is a second replica, or a start that waits for all peers |
| 8 | A returned write has its space, against files-26, an `ENOSPC` from `fsync`, and mapped stores | [The fix of files-26](bug-files-26-buffered-write-without-space.md). The runbook now names the stores | A disk that another program fills needs space that is allocated before `write` returns. Mapped stores need space at the page fault, which FUSE does not report |
| 9 | Lost writes are always reported, but not to other nodes or a later mount | [`fsync` reports them everywhere](bug-unreported-lost-writes.md) | [bytes-6](bug-bytes-6-last-page-and-pinned-pages.md), only with `--writable-mappings`, needs a kernel that keeps pinned pages |
| 10 | Quotas are unconditional, but not in a partition. Only growth gives `ENOSPC` | [Reservations survive a failover](bug-quota-failover.md). Wording: the rule refers to its cases, and growth includes the first overwrite after a snapshot | A partition with one replica: [no fix keeps Q4 and Q5](bug-quota-partition.md) |
| 11 | A snapshot is one instant, but a written file can be newer. It delays by 100 ms, but `create` waits for the term | Wording: only `create` waits. It contacts each shard meanwhile, so the tenfold wait does not apply to it | The newer file needs buffered writes that carry their epoch, or a hold until all have been flushed, which breaks the 100 ms |
| 12 | `create_snapshot` needs the client's credentials, but the timer passes `--admin` | Wording of the API: root with a credential file, the server's under root squash | |
| 13 | A retry would repeat exit status 1, but four commands are to be repeated | Wording: while its cause lasts. Status 75 would break the stated status of `status --check`, `mount --restart` and `backup` | |
| 14 | Overload only makes calls wait, against shards-10, a falling rate and late heartbeats | [Evacuation](evacuation.md), and [timeouts that follow a slow link](bug-slow-link-timeouts.md) | [shards-10](bug-shards-10-slow-links.md), the [rate](overload-rate-0.3.0.md), and failovers from heartbeats that are 500 ms late. The last needs a failure timeout that grows with the load, which slows real failovers |
| 15 | "Equal" copies, -1 as "all", and old rules in the changelog | Wording of the guide, of Python's `mkdir`, and of the changelog's first line | |

## Promises that had vanished

| Promise | Now |
|---|---|
| A reused request ID is refused; a failed fsync acknowledges nothing; service without a majority; never `ENOENT`; times; the scrub's interval; `seekdir`; pjdfstest; mode 1777; sizes of files; sessions; a refusal changes nothing | Restored in fad49ba9 |
| Keys are unlocked within 2 s of one death | Restored. The simulator asserts it (`UNLOCK_TIMEOUT`) |
| A flood fails no call, and leaves the others 95% | Restored. `flooding_client_leaves_the_others_their_rate` asserts it |
| No server gains over a quarter of a failed one's load | Restored as a count of shards, which `check_successors` asserts |
| The sizes of a frame and of a client's buffers, and the count of leases | Restored from the constants |
| F10, F13, D4 and S7 | Not checked: the list has only their IDs, and its earlier version is gone |

## Did a promise get weaker in 0.3.1?

| Promise | Verdict |
|---|---|
| N9: `rotate` keeps the newest `--keep` | It was weaker while `rotate` [deleted first](bug-full-cluster-with-snapshots.md) on a full server. 1a997baf restored it |
| A1, P5: a call needs only its own shards | **Weaker.** An unlock [waits for the servers of other files](bug-open-unlock-and-eviction.md), which L1 requires |
| B5, P5: calls on healthy servers succeed | **Weaker.** A node whose lock [may have expired](bug-changes-after-the-end-of-a-lock.md) makes no change until the lock's shard answers, which L4 requires |
| F6, F9: a node loses only the writes to files that others have taken | **Weaker.** With a lock, it loses its buffered writes to all files, and each writable descriptor gives `ESTALE`, which L4 requires |
| B7: a slow server stalls no unrelated operation | **Weaker** beside one slow link, through [the longer freezes](bug-slow-link-timeouts.md). Since 8832bb12, that needs a program's `stat` or listing, or a mount of 0.3.0 |
| F1: `fsync` | **Weaker in availability.** It can give `EIO` after a node's death although nothing was lost. 0.3.0 confirmed lost writes |
| U20: a crashed mount is mounted again | **Weaker** in a mount namespace with a restricted copy, where 0.3.0 removed the restriction. To keep both, the supervisor must mount there with those restrictions |
| Q8: `purge` removes unused files and emptied directories | **Weaker.** Outages and a clock that was behind extend the age, and a changed directory stays. It removes only less, which Q9 requires |
| O11, C14 | New conditions, which the changelog lists: `grow` needs `server.pem` and a serving cluster, and a repeated `cp -a` quota for both versions |
| L1: changing a lock syncs the node's writes | The text is narrower: taking a lock syncs only its file. The code does more than 0.3.0's. The difference is a known issue |
| O7: a file's own count blocks a drain | Only the text is new. With three copies on three servers, 0.3.0 and 0.3.1 gave the same error and status 1 |
| O17: `replace-disk` after `set-replicas 1` | Only the text is new. 0.3.0 refused too, with advice that left the shard without a leader |
| F16: `EINTR` from `fallocate` | Not weaker. It needs another node's truncation, and 0.3.0 refused any file that another node had open |
| O14: fsck exits with 75 | Not weaker. It now waits for `--timeout` first |
