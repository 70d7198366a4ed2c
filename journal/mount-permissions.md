# Who checks permissions on a mount

## Problem

Without `default_permissions`, the kernel checks nothing that sends no request: opening a FIFO, adding a watch, dumping an
execute-only program, and the `fs.protected_*` rules. The mount made up for it at the lookup, from `/proc/PID/syscall` and
the caller's memory. That took about 750 lines, still leaked (a FIFO reopened through `/proc/self/fd`, a watch through a
working directory), and failed legal calls with `EACCES` or `ENOMEM`.

`default_permissions` had been rejected because it sends a GETATTR for each directory of a path. That request is identical
to the one of `stat`, which has to read all stripes. One dead stripe would then fail every path through the directory.

## Decision

The kernel checks. Every reply carries the true mode, owner and group. For a directory's GETATTR that no lease answers,
the mount reads `/proc/TID/stack`: with `fuse_permission` in it, one stripe answers; in every other case, all do. A wrong
hint can only be "unknown", which is slow but right. The mount tests the hint on its own root before it uses it.

| Option | Why not |
|---|---|
| One stripe answers every GETATTR | A striped directory's mtime and size would be stale |
| A BPF program on `fuse_permission` | Cheaper per request, but it needs BTF, a loader and more privileges. Not built |
| Answer a file's permission check from its lookup | An `O_PATH` descriptor that is reopened later sends the same two requests, and would get an old size. Leases make the request local instead. Only the check after CREATE reuses a reply, because it always belongs to the same call and must not fail |

## Two renames of one name

The kernel returns success without a request if both operands are one inode. With kernel checks, a GETATTR precedes every
lookup except a rename's two, so adjacency identifies them. The target then gets a second node number, and the servers decide.

- Hiding the target after a type mismatch too looked natural. It would let any user detach a mount on a directory with
  `rename(file, directory)`, because the kernel drops the dentry before its permission check. So that case first confirms
  that the source has moved.
- The first version reported the target absent. Without kernel checks, adjacent lookups may belong to two calls, so that
  `ENOENT` would reach a `stat`, and it would also fail `RENAME_EXCHANGE`. An OPEN of a second number gives `ESTALE`, so no file has two page caches.
- Reporting the target absent would fail a `RENAME_EXCHANGE` of two links to one file, so both modes now use the second number.

## Removed and unreachable inodes

The extra GETATTR is one more request that can find its inode gone, and the kernel retries a walk only once. So it is
answered from the last known attributes, with a link count of 0 as on a local file system. A lookup of a symbolic link
also fetches the target, which ends the `ESTALE` on paths through a link that is being replaced.

An inode on a dead server is reported with mode 0 and the caller as its owner. With user 0, the kernel's sticky-directory
and hard link rules would turn an outage into `EPERM`.
