# A mount's restart under running jobs

**Problem.** A new binary needed an unmount, and so the end of the node's jobs. The kernel keeps its inodes, handles, sizes and pages, and servers keep locks and leases by client ID. A successor must agree with both.

## Choices

| Question | Options | Choice |
|---|---|---|
| Which process? | A child that gets the descriptor by a socket: the old client's tasks keep running under the same ID, and the supervisor and `--foreground` lose their process | `execve`. It ends all threads at once, and keeps the process ID. Before it, the new binary runs once as a check: it decodes a real state, compares the FUSE flags, and reaches the cluster |
| How do readers stop? | Hold new requests and send `FUSE_NOTIFY_RESEND`: it needs Linux 6.9, and repeats running requests too, so a failed attempt cannot be undone | Each session thread waits *after* a request. All others stay in the kernel's queue. The command's polls wake idle readers |
| Running requests | Serializing them, with their request IDs | They finish. One may need a request that is held back, so an attempt has a timeout, from 125 ms up to 2 s |
| Waits for a lock | `EINTR` without a signal reaches the program as errno 512 | They are cancelled between two polls, and saved. fuser ignores their interrupts, so the successor polls for the state `D`, which the kernel enters exactly when it sends one |
| Exclusive leases | Release them, as first planned. That needs the file's lock after a long append, which a streaming writer holds with a queued request, so no attempt would succeed | They are handed over, after a flush. Dirty mapped pages then need no write-back |
| Sizes and pages | Start from "unknown", and invalidate. Invalidations wait for queued READs, and an append of several requests would lose its atomicity | The idle state machine is saved. Closed files are forgotten |
| Client ID | A new ID needs a record that transfers locks | The same. Servers see a reconnection, and the protocol has no new message |
| fuser's INIT | A patch | A replay through a socket, which `dup3` then replaces |
| Format | postcard decodes a changed layout as other values | MessagePack with field names |

## What the same ID requires

Four counters start at the count of restarts times 2^44: both connection generations, the IDs of shared writes, and the sequence of subscriptions, appends and closes. With the write IDs left at 0, a data server would confirm a write as a duplicate and drop it.
Restoring sends no request, so an unreachable shard delays no other file. All files and subscriptions exist before the first connection, because a recall of an unknown lease aborts it.
A shard may be omitting notices of overwrites, so the first READ renews the subscription.

## Why the saved state is final

Timers and notices never stop. So the restart holds each file's locks from its check until `execve`, and also a lock that each call of the mount on itself takes. Such a call could sleep on a directory's lock behind a queued request, and `execve` would wait for it forever.
A file is idle if only the table and its handles have its `Arc`, which costs requests nothing and covers future actions.

## Results

A development build on a machine with a load of 170, with two mounts, four metadata servers and two data servers. The load was `climate` with 16 processes, a counter under `fcntl` locks, appends from both mounts to one file,
a stream of 2 MiB appends, and random writes, truncations, reads and mappings that were compared with a model. A metadata server was killed before every sixth round, and each third round restarted both mounts at once.

| Of 71 restarts in 70 s | Result |
|---|---|
| Failed restarts, failed calls, wrong bytes, faults in fsck | 0 |
| Duration of the command | 0.14 to 2.5 s |
| Longest `stat`, with the failovers | 1.1 s |
| Attempts that timed out | 218. In 78, a parked reader had missed the first timeout of 50 ms, which is now 125 ms |

The tests found two wrong guesses. `Credentials` has an encoding that only postcard reads, which the check refused. And fuser hides `FUSE_INIT_EXT`, so the replayed INIT lost the upper flags: that failed *after* `execve`, because the check replays nothing.
A later trial with 3,200 open files and 19,200 cached directories took 1.7 s. It also showed that the new watchdog inherited the cloned mount, so the process outlived its unmount.

## What remains

- **The sync barrier**, which root's mounts have before Linux 6.18. Its second connection needs a gate, its loop device a handover without a close, and the loss reporter's unanswered WRITE an end. Such mounts refuse.
- **Connections of commands and the library,** and **open files of snapshots,** delay a restart, and fail it after 60 s. They need a reconnection in the socket protocol, and snapshot readers that can be restored without a request.
- **A failure after the release of the [standby](bug-restart-crashes-mount.md)** is a crash.
- **Versions.** Only restarts into the same version have run. The state has internal types, so a release that changes one needs `#[serde(default)]` or a conversion, or else refuses.

## Subscriptions of closed files

A tester found that a restart blocked another node's write for 70 s. A subscription outlasts the close of an unchanged file, and the saved state had only those of open files. The successor kept the client's ID,
so the shard waited for it, but it had no reason to connect to that shard. The successor now ends those subscriptions. The tester's script then took 0.7 s.
