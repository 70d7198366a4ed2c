# bytes-12: some appends were not atomic, and `syncfs` was not durable

**Found by.** Models that read the code, and then a tester of the mount, a model.

**Symptom.** Appends with `F_SETFL`, `RWF_APPEND` or 1 MiB from an unaligned buffer overwrote or split each other. Unaligned overwrites
mixed. A write was lost after `syncfs`.

**Cause.** Cached writes were split at pages. The rest is in the kernel.

**Fix.** With [direct I/O](direct-io.md), `F_SETFL` appends and unaligned overwrites are one request. `RWF_APPEND` is right under a lock.

**Still open.** A WRITE has the descriptor's flags and not the call's, so `RWF_APPEND` equals a `pwrite` at the cached size, and
`RWF_NOAPPEND` an append. A request has at most 256 pages, and does not say whether another follows. Before FUSE 7.47, `syncfs` sends no
request, so only a sync in every `write` would cover it.

**Tests.** `direct_io::appends_after_f_setfl_and_unaligned_overwrites_are_atomic_between_mounts`. Expected to fail, in `fuse_limits`:
`flags_of_one_write_decide_whether_it_appends`, `appends_of_1_mib_from_unaligned_buffers_do_not_interleave`, `syncfs_makes_writes_durable`.
