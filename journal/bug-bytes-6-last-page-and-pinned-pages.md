# bytes-6: appends beside a mapping became zeros, and reads into a mapping were lost

**Found by.** Testers of the mount and of real programs, both models.

**Symptom.** On one node, appended bytes in a mapped page became zeros. An `O_DIRECT` read into a mapping was lost beside `stat`.

**Cause.** At a write-back, the kernel zeroes a page beyond its cached size, and a later write-back sent those zeros. A new time in a reply
made the kernel drop pages that the read had pinned.

**Fix.** A leased page is read only once [the kernel has the file's size](direct-io.md#the-kernels-size), and a local write first drops the
last page. With `FUSE_EXPLICIT_INVAL_DATA`, attributes drop no page.

**Regression.** A direct read pins its buffer before its request, and `invalidate_inode_pages2` removes pinned pages: at a recall, at a truncation, and
at each `mmap` of the file. Since every `read` from a mount is direct, plain reads into a shared mapping were lost.

**Second fix.** While the mount has a mapped file, it finds the buffer of each direct READ from `/proc/TID/syscall`. If that is in a shared mapping of
this mount, it stores the bytes there with `process_vm_writev`, and verifies them, before it replies. The kernel's copy then repeats them, or goes to dropped pages.

**Failed attempts.** With `FUSE_ASYNC_DIO`, which fuser requests by default, the caller of `io_submit` had already returned, and 5 of 6 runs lost bytes.
A tester's reads into a mapping without `PROT_READ` gave `EIO` while the mount verified them with `process_vm_readv`.
Delaying a recall during READs was not built: the pin precedes the request, and `mmap` drops pages by itself.

**Third fix.** The mount went ahead whenever it could not locate the buffer: for `io_uring`, an untraceable caller, or ambiguous reads of one `io_submit`. Such a read
now gives `EOPNOTSUPP`, unless `/proc/TID/maps` shows that no writable shared mapping of this mount can contain the buffer. A mount that could trace few of its
callers permits no shared mapping, and so refuses no read.

**Still open.** A direct read from another file system (a tester used `O_DIRECT` on a local disk) sends this mount nothing: it sees a page fault and a write-back,
exactly as for a store. `fuse_file_mmap` then calls `invalidate_inode_pages2` without a request, so there is no call to refuse.

**Last attempt.** The idea was to remove each cause of a drop. A probe with two raw FUSE mounts, on Linux 7.3, held a direct read from one into a mapping of the other:

| During the read | Direct handle | Cached handle |
|---|---|---|
| Nothing | Kept | Kept |
| Another `mmap` | Lost | Kept |
| `ftruncate` to a smaller or larger size, both beyond the pinned page | Lost | Lost |
| `INVAL_INODE`, as for a recall | Lost | Lost |
| `fdatasync`, `MADV_PAGEOUT` and `POSIX_FADV_DONTNEED` | Kept, and `mincore` shows that the page has stayed | The same |

So cached `O_RDWR` handles would fix `mmap`, at the price of cached writes (bytes-1 to -8). Reclaim respects a pin and could replace the recall's invalidation, but `MADV_PAGEOUT` skips pages that
two processes map. The size could be raised before a truncation's reply. Nothing fixes a shrinking truncation: in Linux 6.12's `fuse_do_setattr`, each new size ends in
`invalidate_inode_pages2` of the whole file, which ignores pins. The mount cannot wait for the read first, because no request or counter shows a pin, and one can start after any check.
`FOPEN_PASSTHROUGH` to a memory file was rejected from the source: its pages are never dropped, but neither do its faults reach the mount, so no lease could guard them.

**Refusal.** Writable shared mappings now need `--writable-mappings`: see [cached handles](cached-handles.md).

**Tests.** `leased_pages::appends_to_a_mapped_last_page_keep_their_bytes`, `leased_pages::read_into_a_mapping_survives_stat_unlock_chmod_and_utime`,
`mapped_buffers`, and `unprivileged_mounts::read_into_a_mapping_is_refused_for_an_untraceable_caller`. Expected to fail:
`mapped_buffers::read_from_another_file_system_into_a_mapping_survives_another_mapping`.
