# Independent check of purges, ACLs, partial clones and temporary files

A model that had written none of the code read the changes since 8318f3ed, and tested development builds of 5c5b7dad and 63c74829 on one overloaded machine with Linux 7.3.
Unless stated, a cluster had four metadata servers, two or three data servers, two mounts and default settings. A *fault* killed one server, or paused a server or a mount, for 0.5 to 5 s.

## Finds

Each has a script that passes without the trigger. All are in `varve purge`.

| Find | Trigger | State |
|---|---|---|
| Excluded files were removed, with status 0 | A pattern with `..` or a symbolic link; a bracket in PATH; a pattern from the working directory; the name of an ancestor of PATH | Fixed in 78fca05d. The script passes on a build with that fix |
| A file was removed 1 s after its close | It had been open with `O_WRONLY` for longer than the age. The hourly report bounded the error | The same |
| A file that only an `O_PATH` descriptor holds is removed | FUSE gets no request for such an open | The manual now says so |
| Excluded files were still removed after that fix | A pattern from the working directory with a wildcard in its first component: `purge M/g --exclude 'g*/keep'` in `M`. Also `purge varve:/j --exclude current`, where that link's target is an absolute path on a mount | Reported; no fix was checked |

## What found nothing

| Subject | Check | Count |
|---|---|---|
| Purge | Ways to use an old file, each at three sizes: mappings, locks, programs, commands, imports, restores | 31 ways; 28 spared it, and the other three are above |
| | Two purges at once, beside opens, links and moves, under faults. Used files must remain, and each removal must be printed | 4 runs, 10 faults: 2,175 used files remained, and all 4,225 others went |
| | Files that are open on an idle mount, or were just opened from its cache, when it is paused for 40 s or all metadata servers are killed. One and three replicas | 5 runs |
| | Ordinary users, sticky directories, ACLs, immutable files; snapshot, read-only, bind and covered mounts | 26 commands |
| Partial clones | Random writes, truncations, renames and `O_TMPFILE` on two mounts. Snapshots, diffs and backups against a model | 8,804 calls, 364 snapshots, 91 backups, 24 faults |
| | Snapshots during overwrites and appends of shared files. Each has a prefix of each writer's writes, with all that had returned, and never changes | 32,394 writes, 197 snapshots, 19 faults |
| | 100 snapshots, of which 88 are deleted. The others are read 190 s later, with a data server down. One file has 300 overwrites, and three are removed, emptied or purged | 395 overwrites |
| ACLs | Calls of root and three users against the local file system, with whole trees of snapshots, backups, restores and copies | 13,090 calls, 213 backups, 59 faults |
| | The first call after a change of a list, beside three processes that check the same path | 9,726 calls, 24 faults |
| `O_TMPFILE` | Files are linked one by one over at least 150 s, and read 150 s after the last link, also in snapshots | 90 files, 20 faults |
| Allowances | Small files up to a byte limit, in eight patterns. Usage equals the files' sizes, and never passes the limit | 8 limits |
| Mount crashes | Kills of a supervised mount under `fsync`, `syncfs` and `close` | 15 kills, 1,550 confirmations |
| Eviction | Running and paused mounts that lock, append and write, under faults. Confirmed records remain, also in snapshots, and no other node gets an error | 15 evictions, 15 faults, 2,302 records |
| Credentials | Three revocations and three rotations under writers and a held lock, two of them with a server down | 550 files |

## Recorded histories, at 63c74829

| Run | Result |
|---|---|
| `varve chaos --replicas 3 --mounts 2 --duration 90`, seed 83720314184615 | 44 faults. 90,597 operations are linearizable, 13,525 of them through mounts. 467,906 of `climate` had no wrong answer. fsck is clean |
| `scripts/run-audit DIR 120 0 1 2 3 4 5` | 44 faults, no violation. fsck is clean |

## Wrong guesses

- A lost refusal of a tentative record seemed to leave a stale lease. A shard accepts such records only if its successor waits for all leases.
- The first run with credentials hung. The script had killed all servers, and the process that was to start one waited in the `close` of an inherited descriptor.

## Not covered

Kernels before 7.3, and so the buffering on Linux 6.6 to 6.14; paths beyond `PATH_MAX` in backups; purges after an upgrade or with skewed clocks; quotas under faults; mounts by ordinary users;
and all that followed 63c74829, except the purge's fix. The scripts' faults discard no unsynced writes and cut no links: only the two recorded histories do that.

## Sparse files and restarts

A third tester ran a development binary with 3de10116 and 0bd36e17, on four metadata servers, three data servers and two mounts. The binary lacked 7aa6a0af, so that fix is unchecked.

| Check | Count | Result |
|---|---|---|
| Writes, punches, allocations, truncations, seeks, `cp --sparse`, `tar -S` and snapshots against a model. All files are read again without data server 0, and without 1 | 6 runs, 21,047 operations, 18 faults, 32 restarts | No wrong byte. Two stalls |
| Four processes on two mounts that write, punch and allocate interleaved ranges | 6,280 operations, 12 faults, 26 restarts | No wrong byte |
| Changes of names, attributes and pages that a restarted mount had cached | 210 changes, 30 restarts | None was stale |
| `st_blocks` after the first write to a file of holes, and through snapshots and replaced disks | 152 files | Never 0, which `tar -S` would take for no data |
| `varve chaos --replicas 3 --mounts 2 --duration 60`, seed 175486142707620 | 28 faults, 100,872 operations | Linearizable. fsck is clean |
| Earlier finds: purge exclusions, an interrupted rotation, revocation after a migration | 4 scripts | Fixed, except the two documented exclusions |

| Find | Detail |
|---|---|
| A restart blocks other nodes' writes | Mount B reads an unchanged file, closes it and restarts. A's append then takes 70.1 s, and 0.0 s without the restart. Under load one waited for over 110 s, and A's own restart failed meanwhile. From the code: the saved state omits the subscriptions of closed files, and the successor connects only to the shards of open ones |
| `st_blocks` can be too low | The manual says only that it can be too high. It lacks buffered writes into holes, and an append into a last block that is a hole |

The model's first checker failed twice because `SEEK_DATA` and then `SEEK_HOLE` returned the same offset. The manual allows that, since the first may take a hole for data. The checker now accepts it, and still compares all bytes.

ca7fe71d loses no strictness that was valid. A narrowed end never follows the reply, and changes only for a transaction with a participant that restarted without a proof, or a change with the same arguments and output.
