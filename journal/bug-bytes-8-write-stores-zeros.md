# bytes-8: a write stored zeros after another node's truncation

**Found by.** Models that read the code, and then a tester of the mount, a model, who reproduced five forms.

**Symptom.** 3,996 of 8,192 synced bytes were zeros.

**Cause.** A cached write fills the page before it sends its bytes, and the kernel zeroed that page when it learned of the lower size. The
mount could not always exclude such writes.

**Fix.** With [direct I/O](direct-io.md), a write's bytes go from the caller's buffer to the mount. The inode lock, the search for
descriptors and their timeouts are gone.

**Cost.** A file's first `O_RDWR` open waits for a running read-ahead, and so for its data servers. Those pages were requested without the lease, and the new descriptor
could make them dirty, so they must be dropped first. One of the five scripts opens the file while it has paused those servers, and so no longer gets past its set-up.

**Tests.** `direct_io::slow_write_after_another_mounts_truncation_stores_no_zeros`, and `resized_reads`.
`kernel_size::sendfile_ends_at_the_size_after_another_mounts_truncation` covers the zeros that such a node read beyond the size.
