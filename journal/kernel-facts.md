# What the mount infers about the kernel

FUSE omits facts that the mount needs, so it read them from `/proc`, and often took a missing name or a timeout for "no". A code review found that by reading (bytes-45, bytes-46).
The rule now: a fact is true, false or unknown, and unknown takes the safe path or a refusal.

`tests/mount/kernel_filter.c` is preloaded into a mount. It renames functions in its stacks, hides files of `/proc`, or lowers the pages per request. The product has no switch for that.
With it, the earlier mount kept 23 of 100 appends without `fuse_direct_IO`, split appends with 8 pages per request, and created `../result` in the old parent without `link_path_walk`.

## Audit

[The state machine](inode-state-machine.md) has since replaced `SizeHistory` and the timeouts on sizes.

| Fact | Source | If it is renamed, hidden or late |
|---|---|---|
| A SETATTR is a rollback | `SizeHistory`. `ftruncate` or `O_TRUNC` in `/proc/TID/syscall` permits more | `EBUSY`, if the size may be the kernel's and is not the file's |
| A WRITE appends | `SizeHistory`. The call's flags permit more | `EBUSY` or `EOPNOTSUPP` where the flags matter |
| A WRITE is its call's last | The measured page limit, and the call's length | It may have a continuation, and takes the lease |
| An append's call has ended | An `lseek` of the mount, which needs the file's lock | After 4 s, or 1 s if detached, the lease ends. The continuation is refused if the size has changed |
| The caller's system call | `/proc/TID/syscall`, polled for 30 s | Unknown. So are a number that cannot send the request, and a descriptor of another file |
| The kernel's size at a short READ | Its upper bound, or a `statx` | `EIO` |
| The kernel's size at an open | Recent replies | A `statx`, unless all had one size |
| The kind of a GETATTR | Stack, after six probes at the start | `Hidden`: all stripes are read, and walks are checked |
| The purpose of a LOOKUP | Stack, which must name both its sender and its purpose | Unknown: `ESTALE`, or a new dentry |
| The locks that a caller holds or waits for | Stack | A call waits longer, or times out |
| An overlay has sent a check for squashed root | Stack | `EACCES` |
| A path has `..` | The caller's memory | It may have one |
| Groups, capabilities | `/proc/TID/status`, `capget` | `EAGAIN` |
| A pending signal | `/proc/TID/status` | The call ends after 3 s, with `EINTR` or `EIO` |
| A change has stalled | 1 s | The caller gets an alias of the inode |

These still took a delay or a missing name for an answer at the time of this audit. Their own entries have later changes.

| Fact | Guess | If it is wrong |
|---|---|---|
| A READ belongs to the caller's current call ([bytes-6](bug-bytes-6-last-page-and-pinned-pages.md)) | `/proc/TID/syscall` | A linked `io_uring` read into a writable mapping is not protected |
| A LOOKUP's reply has been applied | Stack, 100 polls | `getcwd` is corrected later |
| A `close` has returned | The thread's state and CPU time | A false `EAGAIN` for a lock |
| A linked `io_uring` write is not the caller's current call | That call has a descriptor of another file | At the return of a `write` to the same file, it gets that call's flags |
| A file's first reply has no predecessor | Its slot, one of 4,096, has no record | After an eviction, a delayed reply with an earlier size can win |

The design still relies on kernel behaviour that is not in the protocol: the file's lock in writes and in `lseek`, and the discarding of overtaken attributes.

## Rollbacks (bytes-45)

The size of a rollback, like the offset of an append, is the kernel's size at some time under the file's lock. The mount has sent every size that the kernel can have.
So any other value proves an ordinary request, and `SizeHistory` keeps the candidates. A truncation to a candidate by an unknown call only sets the times if the file has that size.

| Rejected | Why |
|---|---|
| The GETXATTR of `security.capability` that precedes an `ftruncate` | Any program can send it, and a later kernel may send it before a direct write |
| Success without a change, ordered before the other node's write | The caller may already have read that write |
| The search of `/proc/TID/maps` for `[aio]` and `[io_uring]` | A ring needs neither a mapping nor a descriptor |

## Writes with unknown flags

A write at a candidate takes the exclusive lease, and is refused unless the file has that size. The earlier mount kept 101 to 106 of 200 records in each of the four tests.
One of them was new: a linked `O_DIRECT` request runs at the return of any system call of its thread, which `/proc` then shows.

The difficulty is to forget candidates. A header at offset 0 must not be refused because the file was once empty. So a node with a writable handle passes the file's lock with an `lseek`
before it confirms another node's change of the size, unless one of its own requests holds that lock.

The first version forgot them only while the kernel's size was known. It passed its tests, but beside `stat` and `read` loops it refused 27 to 48 of 300 writes that followed another
node's, and 110 of 2,000 of a sole writer: replies with an old size were logged after the write, although the kernel discards them. Each candidate now has the time of its request, and
the probe reads the kernel's size between two `lseek`s. Three runs then had no refusal.

| Cost | Before | After |
|---|---|---|
| Replies and messages of a mount with an idle writable handle, per extension by another node | 11 | 24 |
| Refusals of two nodes that extend one file with interleaved 4 KiB `io_uring` writes, per 600 | 0 | 96 to 117 |

Accepting such a write if its range is all zeros would remove the second cost. But the range may hold another node's appended zeros, and the data servers do not report holes.
`EAGAIN` would invite a retry, but runtimes take it for "not ready" and poll.

**A closed ring.** Without stacks, the mount trusted a caller's system call unless the process had a ring's descriptor, but a mapping alone keeps a ring alive. Such a mount now takes all `O_DIRECT`
writes as unknown. Comparing the bytes with the caller's buffer would refuse less, but proves nothing. An `ftruncate` is still known unless it repeats its thread's previous size: a hidden rollback follows the call's own request.

## Pages per request (bytes-46)

The kernel lowers the offer in INIT to `fs.fuse.max_pages_limit`, and does not report the result. The sysctl can be hidden, or change after the mount. So the mount reads an empty file of
its own into 1,024 buffers of one byte, and the READ's length is the limit. The test lowers the offer in INIT. The sysctl itself was not tried: it is from Linux 6.13, and the guests have 6.1 and 6.12.

## The size at an open

Of two concurrent replies the kernel applies the first that it handles, but the mount assumed the later. After a change of the size, it now needs three consecutive replies to one thread, or a `statx`.
The lookup of a `.cached` name also discarded earlier replies only once, because its dentry stays. `prepare_short_read` now sends that notification itself. Both were found by reading.
