# bytes-6: appends beside a mapping became zeros, and reads into a mapping were lost

**Found by.** Testers of the mount and of real programs, both models.

**Symptom.** On one node, appended bytes in a mapped page became zeros. An `O_DIRECT` read into a mapping was lost beside `stat`.

**Cause.** At a write-back, the kernel zeroes a page beyond its cached size, and a later write-back sent those zeros. A new time in a reply
made the kernel drop pages that the read had pinned.

**Fix.** A leased page is read only once [the kernel has the file's size](direct-io.md#the-kernels-size), and a local write first drops the
last page. With `FUSE_EXPLICIT_INVAL_DATA`, attributes drop no page.

**Still open, and wider than before.** A direct read pins its buffer before it sends its request, and `invalidate_inode_pages2` removes
pinned pages. Every `read` from a mount is now direct. So a read into a shared mapping is lost if the mapped file's pages are dropped during
the call: by a recall, by a truncation, or by the kernel itself at each `mmap` of that file. A READ does not name its buffer, and no reply
makes the kernel repeat it. Failing all reads that overlap a write-back would fail ordinary programs.

**Tests.** `leased_pages::appends_to_a_mapped_last_page_keep_their_bytes`. `leased_pages::read_into_a_mapping_survives_stat_unlock_chmod_and_utime`.
Expected to fail: `fuse_limits::read_into_a_mapping_survives_another_mapping_of_that_file`.
