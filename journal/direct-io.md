# Direct I/O and leased pages

The mount used to model the kernel's pages and size, and to correct them with stored bytes, copies of pages and searches of `/proc`. FUSE reports too
little for that, and testers found [fifteen bugs](bug-bytes-1-read-misses-own-write.md) in it. This entry replaces the design in [mapped-pages](mapped-pages.md) and
[reads-during-resizing](reads-during-resizing.md).

Every handle now has `FOPEN_DIRECT_IO`. The costs: each `read` is a request, nothing is cached across reads, each `mmap` drops the file's pages, and
`MAP_SHARED` needs Linux 6.6. In a trial with nothing else, two nodes could map one file, and SQLite's WAL mode lost 218 of 400 commits.

One comparison of differently optimized builds on a heavily loaded machine, with a file of 64 MiB that had been read before, gave these medians of three:

| Seconds | Page cache | Direct I/O |
|---|---|---|
| All of it, in reads of 1 MiB | 0.055 | 0.23 |
| 4,000 sequential reads of 4 KiB | 0.11 | 0.18 |
| 1,000 random reads of 4 KiB | 0.045 | 0.67 |

## Leased pages

While a file has an `O_RDWR` handle, a READ of its pages takes the exclusive lease, even from a write-shared file. A recall waits until the kernel has
written the pages back and dropped them. A write-back without that lease gives `ESTALE`.

| Problem | Answer |
|---|---|
| An invalidation waits for locked pages, whose READs must wait for the invalidation | It skips the pages of waiting READs. After 2 ms, it admits those that overlap it, and repeats for them with twice the delay |
| During a truncation the kernel writes nothing back, so pages cannot be dropped | The truncation keeps the lease |
| The holder refaults before the other node has used the file | Both get a turn. Every 2^n-th turn is 2^n times as long, so slow calls finish too |
| A write that a full disk refuses ends the lease, and dirty pages were then lost with `ESTALE` | A write that cannot be buffered first drops all pages |
| SQLite never syncs its shared memory, so a dead node's commits would be missing from it | An unlock writes mapped pages back first. Dropping them for that lost the bytes of reads into them, as a tester showed, so the mount syncs the file through the kernel |

Older kernels write a page back from a temporary copy, which an invalidation does not wait for. It [fails](bug-bytes-26-temporary-pages.md) if it arrives after the lease has been returned.

## The kernel's size

[Subscriptions](subscriptions.md) later added a notification that raises the size. None lowers it, and the kernel discards a reply that another has overtaken. So the mount calls `statx` on itself, through a directory that only its own
threads can look up, and reads back what the kernel has kept. If local writes keep overtaking that reply, they pause for the next attempt.
A clone of the mount keeps that path usable after a detach.

The kernel zeroes a page beyond its size at each write-back, and some time after each change of that size. Hence, for a file with leased pages:

- A READ waits until the kernel has the file's size.
- Only the mount's `statx` changes that size, while it holds the lease and excludes local writes. Other replies with another size are discarded.

The first version of the wait deadlocked in `byte_model`. After a truncation's reply, the kernel discards all attributes until it has dropped its pages, and for that it waits
for the READ. The mount now admits the READ after three discarded replies, and drops all pages before the size can change.
