# bytes-12: some appends were not atomic, and `syncfs` was not durable

**Found by.** Models that read the code, and then a tester of the mount, a model.

**Symptom.** Appends with `F_SETFL`, `RWF_APPEND` or 1 MiB from an unaligned buffer overwrote or split each other. Unaligned overwrites
mixed. A write was lost after `syncfs`.

**Cause.** Cached writes were split at pages. The rest is in the kernel.

**Fix.** With [direct I/O](direct-io.md), `F_SETFL` appends and unaligned overwrites are one request. `RWF_APPEND` is right under a lock.

**Second fix.** A WRITE has neither the call's flags nor its length, so the mount reads them from `/proc/TID/syscall`. An append that may have another
request keeps the exclusive lease. The mount sees the call's end by an `lseek` of its own, which waits for the file's kernel lock.

**Failed attempts.** Omitting the read from `/proc` whenever the kernel's size was right lost records twice: the first request of a long `RWF_APPEND` took no
lease, and a later one used the offset from an earlier size.

A tester then deadlocked two nodes that appended from mappings of each other's file. An append that sends no request for 4 s now loses a recalled lease, and
returns a short count.

**Still open.** The flags of `io_uring` are not in `/proc`. Slower writes make that race more frequent: before the mount read the flags of
`io_submit`, a tester lost 492 of 1,000 such records, against 67 before [subscriptions](subscriptions.md). Before FUSE 7.47, `fuse_sync_fs` returns without a request, so a
history with `syncfs` equals one without. Only a sync in every `write` would cover it.

**Tests.** `direct_io::appends_after_f_setfl_and_unaligned_overwrites_are_atomic_between_mounts`, and `appends`. Expected to fail:
`fuse_limits::syncfs_makes_writes_durable`.
