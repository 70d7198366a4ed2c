# Snapshots of the namespace

The starting point was a model-checked cut: epochs in records, history rows, late records, and a short hold of new changes. These choices differ from it or go beyond it.

**Every snapshot is ordered.** The plan made an atomic but unordered snapshot while a shard is down. That can hold a job's marker file and lack its output, and a user cannot tell.
Instead the request stays pending, the cut starts once all shards are reachable, and a failed cut is repeated with a new epoch. The price: a pending snapshot shows a later instant than its request.

**The driver is in shard 0,** not in the command. A pending snapshot then completes after the command has ended, and the simulator runs the real driver.

**No fsync during the hold.** Logging the epoch's allocation first would put one into shard 0's hold, and a disk that needs 100 ms would never get a snapshot. So an attempt is wholly volatile.
The catalog has a *bound*: epochs below it are decided, and each shard keeps rows for all later ones. Any shard may therefore enter any epoch that it hears of, from a marker or a record.

**The hold's timer starts at the first change that waits,** not at the entry. The bound on the delay is the same, and an idle shard behind a slow link does not fail the cut.

**A shard logs that it has sealed an epoch,** and serves only those. A replaced or rolled-back shard thus refuses the snapshots that it has lost, where comparing epochs would
have shown them as empty. The seal is also where file contents wait for their writers.

**Late records belong to one epoch.** A transaction that stays prepared during a whole epoch keeps the shard from sealing the one before. So only the epoch that has just ended needs the record, and it is stored like any row.

**The record's epoch is a last step that lists no shard.** A field would have needed a second form of the record for formats 1 to 4. Without a snapshot there is no step.

**Rows have an index by end epoch.** It doubles the keys of the history, but deletion and diff then read only the epochs concerned. Rows ordered by epoch alone would need up to 1,024 lookups per read.

**Catalogs merge.** A snapshot stays if each side has it or has not decided its epoch. So no late message revives one, and a shard 0 that has lost its disk gets the names back from its peers.

**Reads use one shard each.** A snapshot does not change, so the client combines stripes and inodes without the rounds and locks of a live read.

**fsck checks all snapshots in one pass.** Each row adds to the sums of its range of epochs, so the cost does not grow with their number. It does not look for cycles in a snapshot whose sums agree.

**Diff starts from stripes.** A new entry has no history row, but its stripe has one. So a shard lists its changed stripes from the index, and compares their entries. One new name in a large directory
thus reads that stripe twice. Rows for absent keys would avoid that, and would add a row to every create after a snapshot.

**An inode records where its entries are.** Naming one modified file used to scan all entries of all shards.

| Option | Result |
|---|---|
| An index from inodes to entries | One more key for each create, rename and link |
| The client records the path by which it opened the file | It misses the other hard links, and later renames |
| A sum of the positions | It commutes and has a fixed size, but names only a file with one link |
| A sorted list of directories and name hashes in the inode | Kept. It takes up to 19 bytes for each link |

Each transaction that changes a file's entry already changes its inode, and the record has all steps. So the list needs no step or message. Links commit in any order, and the replicas must end with equal bytes.
That needs the whole name hash, which also selects the entry's lock, and an escrow lock that cannot pass the list's limit of 16. A file from format 4 never gets a list, because a replica that replays
a record of that format must get the result that the others have stored. Diff checks each position, and scans if one is wrong or missing.

**A directory whose entries end as they were** still has a new modification time (backup-1). Its stripe's version has changed, but so it does for a `chmod` or a move.
The client therefore compares the merged times of each such directory in both snapshots.

**fsck follows each history row of a file to its contents,** as a reader does. A clone is on its file's shard, so that takes point reads and no exchange.

## The simulator

It found that a replay could add and remove one row in the same generation of the store, and that cleanup waited for the periodic checkpoint, so that it never ended on an idle shard.

Seed 1625000000023 failed by the test's fault. It puts bad blocks on all three copies of files that the workload avoids, but the check of a snapshot reads all files, and got the documented `EIO`.
Such runs now allow `EIO` only for a `stat` of one of those files, and only while some disk cannot read its inode. All storage runs end by reading all their snapshots.

Seeds 1125002040057 and 1125002040245 also failed by the test's fault: the model expected `ENOENT` for a handle that the snapshot had. Two creations with equal arguments had succeeded, and their callers had timed out.
The model learns such a handle only from a read of its entry, and the history had only the read by handle. It now also has the reads of the path to each node, which makes the check stricter.
Seed 125002002617 got `ENOSPC` for its final snapshot 62 ms after a disk had become free, before that shard's next report. Runs with full disks now wait for two reports first.

It catches the 12 seeded bugs. One, *a participant prepares a newer epoch without entering it*, first passed 320 seeds. The model needs that rule for its unordered snapshots.
Here such a record exists only after a failed hold or a restart, and both discard the cut, so no client sees the bug. The audit of the logs now checks the rule itself, and fails at the 18th seed. The mutants `ValueTakesRecordEpoch` and `ClientCarriesEpoch` are other designs, and have no counterpart. Nor have `RecordHasNoEpoch` and `RestartForgetsRecordEpoch`, which concern the same rule.

## Measurements

One machine with 32 cores and a load average near 100, a development build, 4 servers, 8 shards, 3 copies, 2,000,000 files. Times are of the whole command.

| Step | Time |
|---|---|
| `create`, idle | 40 to 56 ms; 35 ms with no files |
| `create` under `climate` at 34,000 operations/s, 10 times | 48 to 83 ms, and once 431 ms |
| `create` under that load while a server is killed, for each server | 1.2 to 2.3 s |
| `diff` of 1,000 changes in as many directories | 0.77 s; 0.51 s with `--inodes` |
| `diff` without changes | 49 ms |
| `diff` of 2,094,430 added names | 29 s |
| Freeing 358 MiB of history after `rm -r` of all files | 6 s |
| fsck with 1,024 snapshots and that history | 1.3 s |

With entry positions, on 20 million files of `populate`, 4 servers with one replica, and the same build type and load: `diff` of 1,000 modified files in 793 directories took 0.36 s in each of three runs.
One modified file with 18 links, which needs the scan, took 1.2 to 1.6 s. The cost of the positions for `climate` was not measured.

Seven diffs were the same after the kills and added shards, and five of them again after a server was added and another drained.

**Without a snapshot,** callgrind counts these instructions for `state_machine climate 100000`, each commit against its parent. That excludes the later hooks for file contents.

| Commit | Shards and clients | Shards alone |
|---|---|---|
| 1c354f2b, epochs in stored values | -0.1% | Not separated |
| e52feefb, snapshots of the namespace | +0.5% | +1.1% |

Valgrind 3.19 passes `PR_GET_AUXV` through, and rustix then crashes on the unmapped vDSO. The measured binaries had that constant changed, so that the call fails.
