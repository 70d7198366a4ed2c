# bytes-7: earlier stores survived another node's `O_TRUNC`

**Found by.** A tester of the mount, a model.

**Symptom.** A file that had been rewritten with 12 bytes had 60,003 old ones. On Linux 6.1, a store also replaced a later `pwrite` on its
own node.

**Cause.** Dirty pages were written back only when the mount noticed the change, which was after it.

**Fix.** Another node's truncation recalls the [lease](direct-io.md#leased-pages), and a local write drops its pages first. Write-back never
extends a file. Linux 6.1 now refuses shared mappings.

**Tests.** `leased_pages::another_mounts_truncation_removes_earlier_stores`,
`fencing::paused_mount_does_not_write_pages_back_over_the_next_writer`.
