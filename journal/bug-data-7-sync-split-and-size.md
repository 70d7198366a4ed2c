# data-7: an incomplete `fsync`, a split unit, and a size that grew after a refusal

**Found by** testers of programs, of the library and of file contents, all models.

**Symptom.** A node's `fsync` succeeded although it had seen another node's write that was then lost. An unaligned library write was divided inside a 1 MiB unit. A file grew 3 s after `ENOSPC`.

**Cause.** `sync` flushed only its own buffers. Long writes were divided from their own offset. A refused write did not commit its prefix if it was repeated or its epoch was old.

**Fix.** `sync` recalls another node's lease, which costs a descriptor without the lease one query. Writes are divided at unit boundaries. Such a refused write raises and completes a barrier before it returns.

**Test.** `shared_files::sync_makes_*`, `long_unaligned_write_*` and `size_is_final_*` (simulator).
