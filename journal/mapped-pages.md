# Mapped pages, and sizes that the kernel uses without asking

[Direct I/O](direct-io.md) has replaced this design.

## Problem

Directed programs lost stores to mappings while `msync`, `fsync` and `close` all succeeded, and read old bytes through `sendfile`
without limit. The random tests had found none of it: they use no mappings, and no faults.

## Which replies the kernel applies

A reply that lowers the size drops the pages beyond it without write-back, private copies included.

| Reply | Applied | Wrong size | Now |
|---|---|---|---|
| LOOKUP | Unless something has overtaken it | The committed size during a data server's pause, or 0 for an unreachable inode | A notification with offset -1 overtakes it. That touches no page, so it cannot block |
| The GETATTR after CREATE | The same | It repeated the CREATE's size 0, after another thread could have mapped the file (reasoned) | The same |
| LINK, SETATTR, CREATE | Always | One that was read before a slow change (reasoned) | The latest size that the kernel was given |

Carrying the kernel's size in a LOOKUP is not enough. A placeholder's time also differs, so the kernel would write back and drop all
pages, and a running program would then need the dead server.

## Write-back

The kernel writes a page back whole, and a copy tells which bytes were stored. The copy was discarded too early in four cases: a `pwrite`
to the page, a direct write, a local truncation, and a lower size. A page that a `pwrite` had created never had one. The mistake was
to think that the copy follows the file. It follows the kernel's page, and so stays until that is read or written again.

Sending whole pages is still the fast path, until another node, a direct write or a truncation may have changed the file under them.
A cached write now costs one more copy of its bytes.

A time or mode is set only after a write-back, because the commit of the pages would replace it.

On Linux 6.1 in QEMU, the kernel's own write-back came during an outage, on a mount with `--timeout`. The kernel marks the page clean
after the error, so the store was gone. Waiting in write-back would make `msync` and `close` ignore the timeout. The mount now accepts
such pages, and sends them before any other use of the file.

## `stat` during a truncation

Linux 7.3 limits such a `stat` to its cached size, and the truncation starts before its request arrives. So every reply that raises the
size first stores the last byte. Without a readable handle that byte is a zero, which an open waits out. Storing before every `stat` of
a closed file would cost two notifications each. But a truncation by path follows its own lookup, so 4,096 recent sizes tell when it is needed.

The first version counted a truncation's size as the kernel's once the reply was ready. A `stat` that was answered before the truncating
thread woke up then got the old size: 1 to 5 of 500 calls, in 10 of 12 runs. Now that size counts only when `statx` shows it, or after
1 s. The next 8 runs had no wrong size. The byte model then found the same mistake for writes, as a false end of file. A read now checks
the kernel's size again after raising it.

## The rules at 184bbd76

The mount covers such reads of its own files, by storing their bytes through the caller's mapping. So the option needs `CAP_SYS_PTRACE`, or else a mount for one user without Yama. It also needs Linux 6.16.
The mount does not start otherwise. With the option:

- No `read` uses the kernel's pages, and each `mmap` drops them.
- A read with `io_uring` gives `EOPNOTSUPP` if its process has a writable shared mapping on the mount. So does any read of an untraceable caller, while a file is open with `O_RDWR` and has been mapped or spliced.
- A file that is open with `O_RDWR` has pages only while this node has its exclusive lease. Another node's read, write or truncation waits until they are written back and dropped.
  So any nodes may map the file, and each sees every earlier store and write. Like a write, the first page fault under each lease waits for the other mounts that have the file open.

## `splice`, mappings and `copy_file_range`

| Option | Result |
|---|---|
| Invalidate when the lease is revoked | The revocation precedes the write, and a file with a writer has no lease |
| Serve `copy_file_range` in the mount | The kernel has already limited the length to its cached size |
| Direct I/O everywhere | No `MAP_SHARED` before FUSE 7.39 |
| **Refresh open files each second, at a lock, and before an open for writing** | A lease answers for an unchanged file |

The last trigger covers only the file that the thread opened last. It makes the usual copy, which opens its destination after its source,
include the writes before either open. A refresh of a growing file reads its last byte, so an idle reader now recalls the writer's buffers.
