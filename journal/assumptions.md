# Assumptions about libraries and the kernel, and the defaults

**Problem.** The simulator replaces RocksDB, TLS, the kernel and the disk with models, so it cannot find a wrong
assumption about them. The code was read against each. *Source* means that the dependency's source was read, *run* that
the behaviour was observed, and *reasoned* that it rests on known Linux behaviour that was not looked up again.

## RocksDB 11.8.1

| Assumption | Result |
|---|---|
| An ingestion is durable when it returns | Holds (source): `SstFileWriter::Finish` syncs the file, the job syncs the link and the directory, and one manifest record commits it |
| Ingestion does not modify the file | Holds (source): `write_global_seqno` is false |
| A held snapshot forces a sequence number above 0 | Holds (source): `snapshot_consistency` and a non-empty snapshot list |
| A manifest record that a killed process left unsynced is not relied on | Holds (source): `reuse_manifest_on_open` is false, so each start writes a new manifest |
| Damage is an error, and not an older or empty state | Holds (source): `paranoid_checks` and `verify_checksums` are on, and `best_efforts_recovery` is off |
| A background error reaches the server | Holds (source): the next ingestion returns it |
| **A failed ingestion leaves the store usable** | **False** (source, run) |

If the manifest's `fsync` fails, the ingestion's rollback deletes the table file, although the record that names it has
been written. One injected `EIO` (`LD_PRELOAD` on `fdatasync`) stopped the server as intended, and each later start failed
with `Corruption: ... 000017.sst: No such file or directory`. The only remedy was to replace the disk.

The staging file is a second link to that table, and RocksDB leaves it after a failure. The start now links it back. A
retry on a full disk ingests the same file again, where it used to rewrite it. With the same injection, the server
restarts with all its names. `best_efforts_recovery` was rejected: after any other damage it would open an older state.

## fsync of files and directories

| Assumption | Result |
|---|---|
| A new file's name needs an `fsync` of its directory | Done for segments, log headers, identity files, objects and the cluster file. Credential files rely on that of the cluster file, which follows in the same directory |
| After a failed `fsync`, the page cache may hold bytes that the disk lacks | Both servers stop. The log drops its cached pages before replay, and clients resend unsynced data |
| A write-back error is reported only while the inode is cached | Unsynced objects stay open. `syncfs` reports errors since Linux 5.8 (reasoned) |
| Direct and buffered writes to one object may run concurrently | Holds on ext4 and XFS, whose inode lock orders them (reasoned). `open(2)` advises against it in general |
| **`DirBuilder::mode` makes a directory private** | **False for one that exists**, which is the documented case of a mounted volume. The format now sets the mode |

## FUSE and fuser 0.23

| Assumption | Result |
|---|---|
| fuser enables neither the writeback cache nor `default_permissions` by itself | Holds (run): the permission and coherence tests depend on it |
| Access mode 3 does not panic | Holds (source): it counts as read-only |
| Placeholder attributes cannot shrink an open file and drop its dirty pages | Holds: the open file's size is overlaid on them |
| **A direct write drops other handles' pages** | Not on every kernel. The mount did so itself for writes, but **not for appends**, so `tail -f` could read zeros. Fixed; Linux 7.3, the only kernel that was run, is not known to show it |
| **Every access to a directory causes a request** | **False for `inotify`** (run): user 65534 could watch root's directory of mode 0700. The lookup now refuses it; see below |
| A refused lookup affects only its caller | Holds on Linux 7.3 (run). **False on older kernels** (source of `fuse_dentry_revalidate`): `EACCES` drops the entry, which fails `getcwd` in it and detaches mounts below it. Refused watches avoid that; a lookup that a server refuses does not |
| `/proc/TID/syscall` shows the current call | **False for an `io_uring` worker** (run): it shows the call that created it, with a program counter of 0. A 32-bit `mount` has the number of `access` (reasoned). Both now count as unknown |
| The kernel applies `fs.protected_symlinks` | False (reasoned): it never sees a directory's real mode |
| `sync` reaches the mount | False (reasoned): the kernel sends `FUSE_SYNCFS` only to virtiofs and block-based mounts |

### Watches

`default_permissions` would close the `inotify` gap, but reads every stripe of every path component, which breaks
failure isolation. `watch_access.rs` checks in the lookup instead, and stops at the first step that decides:

1. The lease on the directory's latest subdirectory carries the directory's own mode. If that grants read, pass.
2. Read the system call. Pass if it gives no handle, or one that a later request checks. Ordinary calls end here.
3. Ask the directory's home server. If that is unreachable, a lookup in another stripe proves search permission, so
   `O_PATH` below a striped directory needs no more servers than before. `O_PATH` of a directory whose servers are all
   unreachable, and a watch on or below it, now give `EAGAIN`.

What went wrong on the way:

- `mv dir private` in coreutils 9.1 takes a failed `O_PATH | O_DIRECTORY` open to mean "not a directory" and renames
  onto it (run, with strace), which would replace an empty one. The mount remembers the last 256 such failures.
- The first rule for `ENOMEM` was "a `chdir` ever entered it". `mkdir -p` does that, so most refusals had the wrong
  error. A refusal now scans `/proc` for working directories and reads the mount table of the mount's own namespace.
- A directory that another file system covers is still checked by its own mode.

A search-only directory cannot be closed: `chdir` into it is legal, and a watch on `.` then makes no request at all.
Refusing its plain path only gives ordinary programs the local result.

`fs.protected_symlinks` was left out. The kernel applies it to the last component only, and a `READLINK` does not say
which one it is. The path in the caller's memory does not tell either once one link leads to another.

A `stat` at depth 6 by a user who owns none of the five directories, as the median in microseconds of 5,000 calls. The
old and the new mount alternated every 50 calls, in three runs, on cores that builds also used:

| Mode of the directories | Before | After | Added reads of `/proc` |
|---|---|---|---|
| 0755 | 294, 241, 326 | 313, 258, 331 | 1, for the directory without a subdirectory |
| 0750, through a supplementary group | 489, 524, 410 | 508, 577, 432 | 1 |
| 0711 | 243, 273, 393 | 309, 345, 456 | 5 |

## rustls 0.23

| Assumption | Result |
|---|---|
| A connection may carry any amount of data | Holds (source): AES-GCM keys are updated after 2^24 records |
| Certificates do not depend on the clock | Holds (source): rcgen makes them valid from 1975 to 4096 |
| Plaintext is drained after each `read_tls`, and writes are flushed | Holds in the event loop's socket and in the tokio paths |
| A stream that ends without `close_notify` cannot truncate a message | Holds: frames carry their length, and a partial one is an error |

## Defaults that the docs had only warned about

| Caveat | Decision |
|---|---|
| An append in flight reads as zeros | Fixed: readers wait. Holding back the size would hide another node's synced append. An exclusive append lock would let one dead node block all appenders |
| An old copy of a data disk is not noticed | Fixed with a disk version per written stripe, about 9 bytes in the inode. A journal position alone fails, because the restored server passes it again. One window remains: a client that had the file open before the lost write, and writes after the restore, can replace the recorded version |
| A replaced server 0 or 1 denies names in the root | Fixed: the replacement starts with the survivor's root, which cannot change while one copy is down |
| Objects have no checksums | Left. No fault that the promises cover changes stored bytes. Checksums under unaligned writes from many nodes need an atomic update of block and checksum, which means writing large data twice or copy-on-write |
| Log segments never shrink | Left. They are reused, so the space is the peak between two checkpoints and does not accumulate |
| Lock waiters poll | Left. It costs fairness and up to 50 ms, and no wrong answer |
| A mount by a user other than root is untested | Still untested: `/dev/fuse` had mode 0600 on the test machine. The command failed there with that cause |
