# bytes-2: the mount's store of the last byte overwrote data

**Found by.** Testers of the mount and of real programs, both models.

**Symptom.** With `stat` beside `ftruncate` and `mmap`, one file in five ended in a zero. `pwrite` was hit after another node's extension.

**Cause.** The mount raised the kernel's size by storing a byte that it had read earlier, and nothing ordered that store with the program's.

**Fix.** The mount stores nothing. It [makes the kernel ask](direct-io.md#the-kernels-size) for the size, as any `stat` does.

**Tests.** `direct_io::write_beside_stat_keeps_its_last_byte_after_another_mounts_extension` and
`leased_pages::stat_beside_a_growing_mapping_changes_no_byte`.
