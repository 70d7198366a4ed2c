# Independent check of the features of 0.3.0

A tester who had written none of the code listed the manual's promises, and checked them on release builds from 184bbd76 to 2aa4054d. The programs and the Python package came from the unpacked Debian package.
The machine had Linux 7.3 and a load of 50 to 160, so no time limit below 30 s was checked, except that of `scripts/check-upgrade`.

## Method

A cluster had 4 metadata servers, 2 or 3 data servers, and 2 to 5 mounts, with default settings unless a row says otherwise. `varve bench climate --file-size 20000` ran at 15 to 30 operations per second beside most scenarios.
One node at a time was killed, paused or cut off by nftables for 0.5 to 4 s. Disks were erased, mounts restarted and credentials rotated in the same loop. No call was allowed to fail.

Root and ordinary users made random calls on either mount, and repeated each on ext4. The record has each call's start, end and resulting state.
A snapshot must have the names of one recorded state from the time of `create`, in one cut over all users, and for each file a recorded version that is no older.
As a control, the checker got an earlier snapshot's contents 73 times, and rejected them each time.

## Finds

None lost data. Each has a script that passes without its trigger, and passes on a development build with the fix.

| Find | Trigger | Cause | Fix |
|---|---|---|---|
| A call of the Python package gives `ESTALE` on a valid path | Other nodes have moved the directory. It was call 1,230 of a random sequence, without faults | The package compared the `stx_ino` of `AT_STATX_DONT_SYNC`, which was an alias's number. The commands had the same comparison | 5967b083 |
| A write never returns and cannot be killed, and two threads of the mount spin | With `--writable-mappings`, a file is opened with `O_RDWR` while a read-ahead waits for a data server | The mount never answered that READ | cf9850bb |
| `credentials rotate --finish` exits 75 for as long as a program lives | The program keeps a library client that it has closed, as `varve bench` does | Its connections to data servers stayed open, and it no longer reread its credentials | 8baf0dcd |

Four guesses at a short trigger for the first find all passed: renames on another mount, by the package, of nested directories, and with an operand's lookup first. `strace` of the long sequence showed the cause.
The second came from an old reproduction that now timed out, which looked like an outdated script. The third showed only when a rotation followed the end of the benchmark's set-up.

These were noticed too:

- After the loss or a short outage of a data server under snapshots and overwrites, `varve status --check` twice failed for about two minutes with one file that lacked a copy. On the one occasion that fsck ran meanwhile, it found none. It was an unfinished clone, which 71b3811d no longer counts; this check did not confirm that fix.
- A change through the Python package below `.snapshots` gives `ESTALE`, where the kernel gives `EROFS`. It was fixed after this check.
- A mount's process once stayed for 60 s after `umount --lazy`. Another program's mount namespace may have had a copy of it. It did not recur in 40 trials.

## Promises and counts

The counts are those of one run on 6766e61b, which preceded the last two fixes. It had 35 kills, 38 pauses and 33 partitions of one node, 6 kills of all servers under load, 4 erased disks and 28 restarts of mounts.
Its only violations were the third find, and the errors of the test that are listed below.

| Promise | Checks |
|---|---|
| Each call has the result of a local file system, including ACLs, `O_TMPFILE`, punched holes and stores to mappings. Also with one copy, and across kills of all servers | 39,457 calls |
| A snapshot has the names, modes, ACLs and links of one instant, and each file has a recorded version | 53 snapshots, 2,678 files |
| It is the same on a new mount after all faults, a drain and a kill of all servers. fsck is clean | 31 snapshots |
| It has the permissions of its time, also under root squash | 2,080 calls |
| `snapshot diff` lists each change | 396 paths and sets of names |
| `restore` gives an equal tree, for root and users | 18 |
| A backup equals its snapshot, also after a killed run | 17 |
| Usage equals a recount, also after purges, copies and upgrades | 84 IDs |
| One writer stores exactly its limit, and two nodes create exactly theirs. A failover, `O_TMPFILE`, `fallocate` and `ftruncate` keep to it | 4 cases |
| The kernel, the Python package and the commands grant and refuse as ext4 does, with ACLs and immutable inodes. Squashed root equals user 65534 | 21,840 calls |
| Administrative commands refuse users and squashed root, and accept `--admin` | 40 |
| An immutable file has the writes that returned, and never changes | 19 files |
| `SEEK_HOLE` never reports data as a hole | 4,102 files |
| A purge spares files that were read, mapped, open, changed, moved, linked or excluded, also across a mount's restart and a failover. It removes the others, and prints exactly those | 759 spared, 144 removed |
| `publish_run.py` publishes a run once, although it is killed and the run's name is reused | 22 runs, 311 kills |
| Bulk calls and saved requests apply once. In an outage, the exception is true | 62; 31; 20 |
| A path in the Python package means what it means to `os` | 781 calls |
| An eviction or revocation frees locks and leases while a server is faulty. Synced writes stay, late ones change nothing, and programs get errors | 6 nodes, 18 files |
| After `mount --restart`, another node's write waits for no closed, open or mapped file, and is seen. Locks stay | 480 changes; 78 tests of locks |
| A crashed mount is replaced, and old descriptors give errors | 3 |
| Interrupted copies of shards resume. After all other disks have been erased in turn, the live tree and two snapshots equal the record | 3 resumed copies, 16,895 comparisons |
| An upgrade, a rollback, a second upgrade and `finalize` fail no call, under faults and snapshots. `finalize` refuses mixed versions | 22,008 calls, 28 snapshots; 18 refusals. `scripts/check-upgrade` passed too |
| The images of formats 1 to 4 have all names and contents, and then take a snapshot, overwrites and another kill | 7 images |
| So do clusters of 613eebc that were killed under load, with three copies and with one | 336 results |

Separate runs passed too:

| Case | Checks |
|---|---|
| A saved request after its mount's restart, eviction, revocation or unmount, a rotation, a kill of all servers, and the loss of each disk | 7 |
| A backup to another cluster, while a server of either is killed | 8 |
| Records of use, also of an executed file, after an unmount and a kill of all servers; a snapshot that waits for a node which is then evicted | 1 each |
| Opens, read-aheads, mappings and writes of three files by six processes, under faults and restarts. With writable mappings, this hangs on 184bbd76 | 7,024 reads |

Four errors were the test's own. It expected `finalize` to fail while all servers are old, where it changes nothing; it now requires a refusal in each mixed state. It once forked while it had a file open on a paused mount,
so the purge started after the age had passed. It rolled a mount back to a build of an earlier commit, which the mount rightly refused. And its first trigger for the third find depended on the machine's speed.

## Earlier reproductions

All 170 scripts of earlier checks that fit one shared machine ran on 184bbd76, those that map files with `--writable-mappings`. One of them injects 13 kinds of failure into 12 servers. 158 passed unchanged.

| Count | Result | Scripts |
|---|---|---|
| 1 | The second find | A write beside a blocked read-ahead |
| 4 | Documented behaviour | `inotify` across mounts; descriptors of a killed mount; the leaders after growth; four cases of names-9 and the limits of FUSE |
| 5 | Outdated, and passed when adapted | A mount refuses another namespace's `/proc`; `stat` waits for a dead writer; ACLs are copied; a short count replaces `ENOSPC`; `rm -r` finished between two polls |
| 2 | Passed once their programs were installed | Those that need `ncgen` and `mkfs.btrfs` |

The 93 scripts on mounts and file contents, with those adaptations, had their expected results on 962905ff too.

## Not covered

- Power loss, old disks and full disks beside the new features; clusters of more than 20 servers; other kernels; mounts by ordinary users.
- The installation itself, systemd's units and timers, and the mounts' metrics.
- The return of a deleted snapshot's space, the 1,025th snapshot, and the stated delays and rates.
- Two faults at once, apart from directed cases and kills of all servers.
- Formats 1 to 3 beyond the repository's images, and the image with saved requests.
- The measurements at scale, and faults during the rebuild of millions of files.
