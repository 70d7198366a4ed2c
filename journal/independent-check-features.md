# Independent check of snapshots, quotas, backups and late votes

A tester who had written none of the code ran unchanged development builds from 8f124556 to 43f102bd, on one machine with a load of over 100.
Unless stated otherwise, a cluster had default settings, 4 metadata servers, 2 data servers and 2 or 3 mounts. Each workload recorded its calls and their results.

## Finds

Each had a script that passed without its trigger, except the last two rows, which were single observations.

| Find | Trigger | Result |
|---|---|---|
| A user replaces all snapshots on later mounts | `varve mkdir -p MOUNT/.snapshots/daily` as an ordinary user created a real `/.snapshots` | Fixed in 252021f6; checked again |
| A snapshot has a state that its file never had | One process appends a record and then overwrites a count at offset 0. In 18 of 20 snapshots, the count exceeded the records. The size was frozen before the writers were fenced | Fixed in 879e7da4; 0 of 20 |
| A snapshot has part of a running write | Two mounts alternate 2-byte writes, each of which changes the last byte and adds one. 25 of 25 snapshots had the changed byte without the added one | [Fixed](snapshot-contents.md#part-of-a-running-shared-write) |
| `EDQUOT` at a usage of 0 | Two mounts append to a file, which is then removed. Its allowance stayed for over 80 s | Fixed in 5bef7340; the next write succeeds |
| A write gives `EPERM`, but is applied | Two mounts extend a file. One is paused for 2.5 s while a third runs `chattr +i`. 17 of 56 files had one more write than had returned. Under random faults, the file never changed after `chattr` | It now gives `EIO`; not checked again |
| A backup has an old time of a directory, with status 0 | A file is created and removed in it, or an entry is renamed and renamed back. The comparison counts only explicit times of directories | [Fixed](snapshots.md) |
| An incremental backup copies nothing, with status 1 | A new directory's path in the backup exceeds `PATH_MAX`. `apply_changes` returns that error instead of reporting it. The next run copies the other files | Fixed: long paths start at an ancestor's descriptor, so they are copied too |
| `rename(x, x)` gives `EPERM` | x is another user's directory in a sticky directory. The mount has looked it up, and another mount has then moved it to x | Also in 613eebc. Fixed: each of the two lookups got an alias of its own, so the kernel saw two directories |
| `snapshot create` exits 75 and blames server 0 | A dead mount has buffered writes. The default timeout of 30 s was below the open lease term | 8023b642 raises it to 180 s; not checked again |
| `access(W_OK)` succeeds in a snapshot | | [Fixed](snapshot-contents.md#access-with-w_ok) |

## What held

The faults were kills of one, two or all servers, pauses of servers and mounts, dropped packets to a server, and erased metadata and data disks.

| Workload | Check | Runs |
|---|---|---|
| Two series of snapshots beside writes, truncations, replacements, shared appends and changes of names | Each file and tree has a state from the time of `create`. It stays the same on all mounts, on a new one, and after `restore`. fsck compares the copies | Before the fix, 150 snapshots with 8 wrong files, each beside a concurrent overwrite and extension. After it, 154 with 5, each of which had part of a running write |
| Nine writers at user, group and project limits | Contents equal a model; overwrites and `close` never give `EDQUOT`; the usage equals a walk; one writer then stores exactly the limit | 5 runs, 53,000 calls, over half of them refused |
| Nine replacers of one name; `rm -r` beside a move of its tree; `chattr +i` beside up to three writers | No old target; nothing is removed after the move; an immutable file has exactly the writes that have returned | 12,504 replacements, 45 removals, and 65 flags, of which 2 showed the `EPERM` above |
| Reads, `sendfile`, mappings and locks beside writers | As in [independent-check-coherence](independent-check-coherence.md) | 4 runs, 563,000 calls |
| `varve chaos` with three replicas and mounts | Linearizable | Seeds 11 to 13: 261,729 operations, 68 faults |
| `scripts/run-audit` with a lost disk | No violation | 70 s, 27 faults |
| Random trees and `varve backup`, with killed runs and servers | The copy has the same names, links, contents and attributes | 110 rounds; only backup-1 |
| Directories under renames, exchanges and changes of permissions, with the cached entries that 4e1cdd23 has reverted | Results equal those of tmpfs | 16,000 calls; only that of `rename(x, x)` differed |

Single trials were right too: a clone on a full data disk and while a data server was down, reuse of a snapshot's name, deletion during a read, a killed and a paused writer,
growth to six servers, `rotate`, an upgrade from a killed 613eebc cluster followed by a snapshot and a recount, and bad names, limits and operands as root and as a user.
So were backups to a full disk, with two runs at once, and with a symbolic link that replaces a directory. Of 18 servers, 4 were killed in turn, and the voters followed.

Not tried: root squash, the installed package, the loss of a majority of 16 voters, and stores large enough for a resumed copy or the archived log.
Late votes were covered only through the workloads above. `varve cp -a` passed a limit of 30 inodes by 28, which the rule for running `mkdir` calls permits.

## Changes of existing tests

These became less strict between 8f5ebd33 and d072723d.

| Test | Change | Assessment |
|---|---|---|
| Three in `durable_writes.rs` | They mount with `--buffer-writes` | They no longer run a default mount. The new `syncfs_after_a_kill_confirms_no_lost_write` covers its kill, but not the first test's `syncfs` after a timeout |
| `unknown_disk_versions_are_refused_with_nothing_changed` | A clean stop replaces the kill | It no longer covers a log that needs recovery |
| `discard_changes` in `restored_metadata.rs` | It removes the fingerprint | A copied directory is now refused earlier, which has its own test |
| `interrupted_copy_resumes_while_its_keys_change` | A substitute's copy also ends it | Justified. A seed can now pass without the erased server finishing |
| The simulator's snapshot reads in storage runs | `EIO` is allowed from the injection of bad blocks until the end of the run | That is longer than the repair takes. The final comparison of all snapshots is new |
| `is_stopped` of the mount tests | A thread that waits for its own mount counts as stopped | Justified |
| Seeded bug `refusal_of_unproven_record_before_fsync` | Removed | By reading, `refusal_of_a_deposed_leader_has_no_effect` detects it |
| Seeded bug `snapshot_prepares_newer_epoch` | Removed | No test detects it. Its equivalence is [argued](snapshots.md), not shown |

These are as strict as before. `empty_voters_wait_for_the_server_that_has_the_latest_map` needs 18 servers to have two that do not vote.
`drained_server_can_be_removed_and_added_server_takes_its_share` requires an exact load instead of at least three replicas: it accepts two led shards, and rejects three followed ones.
The slow-copy environment disables the archived log so that copies still happen, which means that those chaos runs do not test that log.
The expected failures of names-9 and files-33 became tests of documented behaviour, and that of names-7 moved to the case that remains.
