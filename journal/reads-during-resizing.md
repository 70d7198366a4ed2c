# Cached reads while another node changes the size

[Direct I/O](direct-io.md) has replaced this design.

[The independent check](independent-check-files.md#repeat-at-0dab515) found two wrong answers at the end of a file.

## Zeros after a truncation

`sendfile` after a `flock` sent 1,966,080 bytes of a file that had been truncated from 3 MiB to 1,048,581. That looked like an old
size, but the file never had it: it is the offset of a READ.

A refresh left a size that was too high to the next short READ. But `fuse_read_update_size` applies a short reply only if the inode's
`attr_version` is no later than the request. A READ beyond the end needs no data server, so it ends first, sets the size to its own
offset, and raises that version. The reply with the true end is then ignored, and its padding counts as data. A plain `read` had the
same fault if the truncation followed its GETATTR.

| Option | Result |
|---|---|
| Lower the size at the lock | Not built: it covers neither `read` nor the periodic refresh, which has no caller's descriptor |
| Before a short reply, lower the size with a `statx` through the caller's descriptor | Fixes `sendfile`. If the file had grown again, the `statx` waited for the READ's pages, which stalled a read for 2 s |
| Also discard that reply unless it lowers the size | No stall. Another reader's store could still raise the size over new padding |
| **Also record where padding starts, and drop it before any raise** | No zeros |

Three processes on one mount read a file that another mount rewrote and truncated in a loop, on Linux 7.3:

| Version | Reads with zeros |
|---|---|
| Before | 83 of 4,244 |
| Third row | 4 of 2,398 |
| Last row | 0 of 7,456 |

## Zeros in place of a write

That fix lost data, which `truncations_match_the_model` showed once. When a reply lowers the size, the kernel locks the last page and
zeroes its end. A cached write locks the page, copies its bytes, and unlocks it before the mount reads the WRITE from that page. If both
wait for one READ, the write goes first and its bytes are zeroed. This order is inferred from the directed case below.

| Lost writes | READ and write | With an `fstat` | With a `read` |
|---|---|---|---|
| d7b9d99 | 0 of 20 | 13 of 20 | 0 of 20 |
| Lowering before each short reply | 11 of 20 | Not run | Not run |
| No such lowering while a handle writes through the pages, and a `stat` reply is discarded during their READ | 0 of 170 | 0 of 170 | 4 of 470 |
| **Also, a `read` corrects the size only after the running READs** | 0 of 170 | 0 of 170 | 0 of 470 |

A lower size can also arrive between the copy and the WRITE of a write that waited for nothing. FUSE does not announce a write, so no timing
of replies prevents that. But a write holds the inode's lock. The mount now holds that lock while it lowers the size, and makes the kernel discard
the caller's own reply. The lock also excludes a local truncation, during which the kernel discards every size.

| Way to get the lock | Result |
|---|---|
| `lseek` | Not built. It needs an open file, and so the permission to open it |
| A SETATTR that changes nothing | Not built. The kernel applies its size even after a later store |
| Uncached writes | Not built. They end shared mappings, or allow them on every node |
| **A `removexattr` whose reply the mount delays** | It needs only an `O_PATH` descriptor |

A caller in `lseek` holds the lock already, which `/proc/TID/syscall` shows. Any other such caller waits for a timeout of 1 s.

| Lost writes | d7b9d99 | Without the lock | With it |
|---|---|---|---|
| A write races with an `fstat` or a `read` | 3 of 847 | 1 of 953 | 0 of 1,143 |
| A page fault on the write's second buffer delays its WRITE | Not run | 3 of 3 | 0 of 39 |

One order remains, which no run has shown: a caller can be preempted with its reply for the whole of the first `open` with `O_RDWR`, because
FUSE does not report that a reply has been applied.

### When the opener has exited

A request by path needs a descriptor. The first version looked only in the caller and in the latest opener with `O_RDWR`, and otherwise let the
kernel apply the reply. With an opener thread that had exited, 6 writes were stored as zeros in 1,743 truncations.

| Option | Result |
|---|---|
| Record the opener's thread group, or the senders of recent requests | Not built. It misses the first write of a process that inherited the descriptor |
| Open a path through the mount point | Not built. The file may be renamed or unlinked, and the caller's lookup may hold the directory's lock |
| `open_by_handle_at` | Not built. It needs `CAP_DAC_READ_SEARCH` and an open descriptor of the mount |
| Only discard the reply | Not built. The kernel would keep an old mode for as long as an idle process has the file open or mapped |
| **Search all descriptors and mappings in `/proc`, and discard the reply if that fails** | Built. The link is cached, and a failed search is repeated after 1 s at the earliest |

### Why a writer's node can still read padding

Let a short READ hold the last page, and let a write wait for that page with the inode's lock. Let any other reply overtake the READ,
so that the kernel ignores its length. The mount then has three choices:

| Choice | Consequence |
|---|---|
| Reply, and lower the size afterwards | The reader may copy the padding first |
| Lower the size first. The lock is unavailable until the READ ends | The kernel zeroes the page after the write has filled it |
| Fail the READ | The reader gets an error, unless the READ was read-ahead |

The mount cannot see whether a write waits. So while a handle writes through the pages, it takes the first choice, which loses nothing.

## A stale size from `lseek`

`truncations_match_the_model` once got the end of a local write as the size, after another node's later truncation had returned.
The two fixes above were suspected, but d7b9d99 has the same fault.

`lseek` returns the kernel's size, and an invalidation makes the kernel discard the reply to its GETATTR. So the mount sets that size with
a `statx` of `/proc/TID/fd/N`. FUSE does not name the descriptor, and the mount took the first one of the same file. If another thread
closed that one, the `statx` failed and the correction ended. The mount now opens it with `O_PATH`, and uses its own descriptor.

| Stale sizes | d7b9d99 | Before | After |
|---|---|---|---|
| A thread duplicates and replaces a descriptor in a loop | 1 of 300 | 1 of 300 | 0 of 300 |
| The descriptor is closed while the correction waits for a READ | Not run | 3 of 3 | 0 of 48 |

The history does not record closes, nor which call read the size. Two unrecorded calls, each a reopen or a sleep, started just before and
during that call. So this cause is inferred.

The first version passed that descriptor to `statx` on a thread with its own descriptor table, so no discarded correction was repeated.
The byte model failed in 2 of about 30 runs. All calls now use `/proc/self/fd/N`.

The code allowed a second order, which no run has shown. The kernel applies the end of a write when the writer next runs. A remote truncation
and a correction can both precede that, and the mount then took the size as known. Now it checks any size below the end of the latest local change.

## A part of an extending write

A `read` gets its size from a GETATTR, and its pages from later READs. A write in between that covers the end of the file shows up to the
earlier size. The read began before that write returned, so P6 allows either version, but the result is a part of the write.

| Option | Result |
|---|---|
| Raise the size during the READ. `fuse_notify_store` sets it before it locks the page | Built. It fixed `sendfile`, but `read` was cut off 116 times in 25 s on Linux 7.3, and reads at the end of a growing file were up to 4 times slower. Removed |
| Serve the READs from a copy made at the GETATTR | Not built. The GETATTR has no range, so each `read` would fetch up to 1 MiB. It also fails with two readers, as below |
| Direct I/O | It is fixed at the open, before any sharing is known, and ends shared mappings on older kernels |

A minimal FUSE server shows why the first failed. It reports 4 KiB, and raises that to 64 KiB during the first READ. A `pread` of 64 KiB
returns 65,536 on Linux 6.1, and 4,096 on 7.3, also if the first READ fails. So 7.3 fixes a read's length before its first READ. That is
measured: its source was not available.

No FUSE server can make cached reads atomic on any of these kernels. `filemap_read` takes no lock, and copies one batch of pages at a time
from a cache that all readers share. FUSE reports neither the range of a `read` nor its end. Let one reader stop between two batches, let
a write return, and let a second reader start. P6 requires new pages for the second, and the first then copies those too.

ext4 uses the same function. On Linux 6.1 in QEMU, 2,270 of 3,000 local writes of 64 KiB at the end of a file were first seen in part,
followed by the end of the file. On 7.3 none of 3,000 was. The manual states the limit.
