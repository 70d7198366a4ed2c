# Limits of FUSE

The manual lists the [deviations from POSIX](../docs/semantics.md#deviations-from-posix) by their effect. This entry has the kernel's behaviour behind each,
and the cases that only cost time, as of 184bbd76.

## What the kernel does

| The kernel | Consequence |
|---|---|
| Holds a directory's lock during a change in it, and one lock per mount during a rename between directories | Calls behind one that waits for a server wait too, which is the reason not to choose `--timeout never` |
| Holds a file's lock during a write, sync, `lseek` from the end or change of its attributes | While one waits for a server or an unresponsive node, so does a `linkat` of a descriptor of that file, and with it changes in the link's directory. A `link`, `rename` or `unlink` of its path continues after 1 s, if the mount has `CAP_SYS_ADMIN` |
| Before FUSE 7.46, drops a cached name after a failed lookup, unless the error is `ENOMEM` | A lookup of a cached name that times out gives `ENOMEM` |
| Answers `getcwd` without a request | Just after the working directory has moved, `getcwd` gives the old path or `ENOENT`. The mount corrects it in the background, and before it resolves a relative path |
| Resolves `..` from its own cache | After another node's move of a directory, `..` in it waits until the mount has looked up the new path. It gives `ESTALE` if the mount point is detached or covered, or if neither the owner nor the group of a new ancestor may read it |
| Repeats a path walk only once | A `link` or a change of an extended attribute gives `ESTALE`, and changes nothing, if other nodes replace that file twice during the call |
| Does not report `O_PATH` descriptors | `fstat` on one may give `ESTALE` after the file's removal |
| Answers `statx` with `AT_STATX_DONT_SYNC` from its cache | A directory's size, link count and times may be placeholders |
| Checks `fchmod`, `fchown` and `futimens` against its cached owner | A `chown` waits for the mounts that have the file or directory open. It cannot for an `O_PATH` descriptor or a FIFO, whose new owner gets `EPERM` until a `stat` or path walk |
| Decrements its cached link count after a removal | The mount avoids that while the file has other links, so a watch on the file gets no `IN_ATTRIB` |
| Reports the last `close` after it has returned | After any `close` of a descriptor, a non-blocking request for its locks waits until that call or exit has ended, and for up to 300 ms more, before it fails. If the lock ends, it also waits for the holder's writes. That `close` waits for the file's shard and for a running read-ahead. After a shard's restart or failover, a request that conflicts with an earlier lock waits until 3 s after its holder has reconnected. If that node stays unresponsive, either wait lasts 15 s. A lock that ends with `munmap` is released just afterwards |
| Uses its cached size and pages without a request | Writes wait for the mounts that have their file open. An append that overlaps another node's write leaves a wrong descriptor offset: hold a lock if you need it |
| Has no notification that lowers a size | The mount calls `statx` on itself. After it has been detached, it can do so only if its type is `fuseblk`, or if it runs as root and has had an open file ever since. Otherwise the kernel learns of other nodes' truncations only from programs' own `stat` and `lseek`, and `sendfile`, page faults and older descriptors' reads in the last page of such a file may give `EIO` |
| Discards each lower size during a truncation | A truncation gives `EINTR`, and changes nothing, if a read needs such a size because another node's truncation has just overtaken a write on this node. Repeat the call |
| Splits writes after 256 pages or buffers (`fs.fuse.max_pages_limit`), and omits a call's own flags | Only an append is atomic beyond that. It returns a short count if another node writes while its buffer's page faults take over 4 s, or, with unknown flags, while a mount that has the file open is slow to confirm it. See also unknown flags |
| Protects a running program only on its own node | The file's shard [protects it from the others](bug-running-program-is-overwritten.md) |
| Checks `access`, watches, FIFOs and sockets by itself | The mount applies root squash to them, but not to a directory if it cannot read kernel stacks. With `io_uring` or `openat2`, squashed root opens a FIFO only if it may both read and write it |
| Discards a reply that another has overtaken | After a change of a directory's permissions, the mount looks it up itself before the next check. If it cannot, as when it is detached or covered, a check that overlaps other calls on that directory may use the old permissions. After an outage, that check gives `ESTALE` instead, and the kernel repeats its path walk once |
| Implements FIFOs, sockets, `inotify` and locks on directories by itself | They act within one mount |
| Reports 64-bit inode numbers | `cpio -H newc` keeps only 32 bits, and can confuse hard-linked files. Use `tar` |
| Does not identify 32-bit callers | Programs built without large-file support get `EOVERFLOW` from `stat` and `readdir`. Except on i386, their reads and writes have the limits of `io_uring` |

## What the mount reads from /proc

| Fact | Needs | Without it |
|---|---|---|
| The caller's system call | The right to trace the caller | `fcntl` locks detect no deadlock. A rename may give `ESTALE` if another node replaces its source, and a `stat` a link count of 0 if another node replaces its file |
| The buffer and flags of a read or write | The same | No writable mappings. Writes have unknown flags. Each append of 256 bytes or more takes the file's exclusive lease |
| Whether a truncation is the kernel's own | The same | `ftruncate` to the file's previous size gives `EBUSY` while another node changes that size. Repeat the call |
| Its environment, and all working directories | The right to trace the caller | `varve top` shows no job, and `getcwd` follows another node's rename only after a lookup |
| Which kernel locks the caller holds | Also `CAP_SYS_ADMIN`, and function names in `/proc/TID/stack` that the mount recognizes at its start | A rename that waits for a server may stop the mount's other renames. A call in a directory that other nodes move repeatedly may give `ESTALE`, and `getcwd` in it `ENOENT` |
| Whether a request is a permission check or a `stat` | The same | The mount warns at its start. Its path walks are slower, and need every stripe of each directory |

User 0 without capabilities is an ordinary user. Capabilities in a user namespace apply to the inodes whose owner and group it maps.

## Writes with unknown flags

FUSE omits `RWF_APPEND` and `RWF_NOAPPEND`. The mount reads them from the caller's system call, which is impossible for `io_uring`, for an
untraceable caller, for `int 0x80` in a 64-bit program, and for 32-bit programs other than i386. A mount that cannot read kernel stacks also treats as unknown
all `O_DIRECT` writes, and an `ftruncate` that repeats its thread's previous size.
A write with unknown flags is made only where no value of them would replace other bytes:

| Descriptor | Write | Result |
|---|---|---|
| Without `O_APPEND` | At the end of the file, by its offset or by `RWF_APPEND`, while another node changes the size | `EBUSY`, or a short count beyond 256 pages. The refused bytes are not written: repeat the call |
| With `O_APPEND` | `RWF_NOAPPEND` | `EOPNOTSUPP`. If its offset is the end of the file and another node changes the size, it appends |

Neither `O_APPEND` nor a file with one writer at a time is refused. Parallel writers avoid `EBUSY` by setting the file's final size first.
