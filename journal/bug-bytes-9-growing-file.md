# bytes-9: readers of a growing file got zeros, `SIGBUS` or a false end

**Found by.** Testers of the mount and of real programs, both models.

**Symptom.** Zeros inside a log beside `chmod`; `SIGBUS` below the size that `fstat` gave; end of file from `io_submit` for synced bytes.

**Cause.** Replies raised the kernel's size over padded pages. The mount counted a write's size as the kernel's before the writer had
applied it. Direct handles were never given a new size.

**Fix.** `read` uses [direct I/O](direct-io.md). Before a reply changes the size, the mount drops unleased pages. A `stat` of an open file
returns once the kernel has its size. All open files are refreshed twice a second.

**Regression.** `fuse_direct_IO` returns 0 for a read at or beyond the cached size, without a request, and with direct I/O that concerned every
descriptor. A size that is too large would be no cure, because appends and `lseek` use it.

**Second fix.** A write returns only after the other mounts' kernels have it: see [subscriptions](subscriptions.md).

**Still open.** A kernel whose mount is silent keeps its size, and no FUSE size has an expiry for these calls. That entry lists three short windows too.

**Tests.** `direct_io::readers_of_a_growing_log_get_no_zeros_beside_chmod`,
`kernel_size::mapping_reaches_the_size_that_stat_gave_for_a_growing_file`,
`kernel_size::asynchronous_reads_and_locks_from_the_end_follow_another_mount`. `kernel_size::asynchronous_read_follows_another_mounts_write_at_once`.
Expected to fail: `fuse_limits::asynchronous_read_on_a_silent_mount_follows_another_mounts_write`, and
`byte_model::tail_reads_follow_truncations_of_a_mapped_file_without_a_stat`.
