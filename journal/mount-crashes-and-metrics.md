# A mount's crash, log and metrics

**Problem.** A killed mount gave `ENOTCONN` until an administrator came, and logged nowhere. No metric showed which job loads a node.

## After a crash

| Option | Result |
|---|---|
| Keep `/dev/fuse` in a supervisor, and resend the requests | Rejected. The crash has lost buffered writes, locks and the kernel's sizes, and a resent `mkdir` may have been applied. Old descriptors would need an error for each case |
| Unmount, then mount | Rejected. In between, jobs write to the directory below the mount, and get no error |
| Mount on top | Safe, but each crash leaves a mount and a loop device. It is the fallback before Linux 6.5 |
| `MOVE_MOUNT_BENEATH`, then detach the old mount | Chosen. The kernel fails all old descriptors by itself |

`fusermount3` and fuser both `stat` the mount point, which fails on a disconnected mount. So a replacement uses `fsopen`, and only root's mount has one.

The supervisor is the parent, because `wait` needs no protocol. It has its own subcommand, so that a search for `varve mount` finds the serving process. A foreground mount has none: its caller owns that process ID.
It mounts again only if the path still has the device that it served. Otherwise an old, detached mount could replace its successor with other options.

An independent test found that `syncfs` on the new mount confirmed writes that the crash had lost. The new process cannot know whether there were any, so its first `syncfs` fails.
[A table of their files](bug-bytes-55-fsync-after-crash.md) came later. Two replacements at once could detach each other, and then abort the other's connection at their exit, so they take a lock.

It also found that a replacement dropped the mounts inside the old one, so that a write under a read-only bind mount succeeded. No path reaches them to move them, so such a mount stays disconnected.

The new process does not evict the old one, which needs an administrator's credentials. Files that were open therefore wait for the hold term.

## Log

The background process's stderr is a stream to journald, as a service's is. A `tracing` layer for the journal would give priorities, but miss panics. The socket does not block, so a stalled journal stops no request.

## Metrics

Without `--metrics-address`, a request pays two loads and branches. With it, three clock reads, one mutex and five atomic operations; that is counted from the code, not timed.
A label for each operation would give 30 histograms per job, so requests have five kinds: 69 series per job and node. The job's name is a separate series, because its ID is known before its name.
