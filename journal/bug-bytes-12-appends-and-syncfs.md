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

**Third fix.** Unless the kernel offers `FUSE_HAS_SYNCFS`, a WRITE is answered only once it is durable. `--buffer-writes` restores the buffering, and the
mount's fault tests use it, so that they keep their workloads. These alternatives were rejected from the kernel's source and mailing list, without a trial:

| Alternative | Why not |
|---|---|
| A dirty page or inode, whose write-back the mount delays | Linux 6.12 ends a page's write-back once it has copied the page. Recent kernels mark FUSE with `SB_I_NO_DATA_INTEGRITY`, so a sync waits for none |
| A `fuseblk` mount, to which recent kernels send SYNCFS | Linux 6.12 sets `fc->sync_fs` only for virtiofs. It also needs root and a block device, and changes the mount's type and source |
| A write-back error that fails `syncfs` | Each descriptor reports it once, and `sync` has no result |

**Still open.** Stores to a mapping are in the kernel alone, and `fuse_sync_fs` returns 0 without a request, so the mount can neither delay nor fail that call.

The flags of `io_uring` are not in `/proc`, and `fuse_write_flags` adds only `O_DSYNC` and `O_SYNC` to those of the descriptor. So the WRITE of an `RWF_APPEND` equals
that of a `pwrite` at the kernel's size. Before the mount read the flags of `io_submit`, a tester lost 492 of 1,000 such records.

**Fourth fix.** Such a write is [refused if the file has another size](kernel-facts.md#writes-with-unknown-flags).

**Tests.** `direct_io::appends_after_f_setfl_and_unaligned_overwrites_are_atomic_between_mounts`, `appends` and `durable_writes`. Expected to fail, in `fuse_limits`:
`syncfs_makes_stores_to_a_mapping_durable`. For the fourth fix: `unknown_flags`.
