# bytes-10: the bytes of a refused write stayed readable

**Found by.** Testers of the mount and of file contents, both models.

**Symptom.** After `EFBIG` or `ENOSPC`, the writer's node read the refused bytes, and other nodes did not.

**Cause.** The kernel had copied them into its pages before the request.

**Fix.** Writes use [direct I/O](direct-io.md). After a failed write-back, the mount drops those pages.

**Tests.** `direct_io::bytes_of_a_refused_write_are_not_readable`.
