# bytes-3: a failed asynchronous write truncated the file

**Found by.** A tester of the mount, a model.

**Symptom.** After `io_submit` gave `ENOSPC`, 8 MiB of another node's synced bytes were gone.

**Cause.** After a failed extending write, `fuse_direct_IO` calls `fuse_do_truncate`, which sends a SETATTR with the kernel's cached size.
That request equals the one of `ftruncate`.

**Fix.** Before it fails a write, the mount refreshes the kernel's size. If that thread's next change through the handle is a truncation to
a size that the kernel may have had since, the mount does not apply it. It succeeds if the file has that size, and gives `EIO` otherwise.

**Failed attempt.** Refusing only sizes from the refreshed one upwards failed the model in 2 of 6 runs: other nodes also shrink the file.

**Second fix.** That missed a write that fails before its request, as with `EFAULT`, and a tester saw it refuse a real `ftruncate` after `ENOSPC`.
The mount now reads the caller's system call, or for `io_uring` looks for `fuse_direct_IO` in its kernel stack. The first fix remains for a mount that
can read neither.

**Third fix.** Such a mount still applied the rollback after `EFAULT`. It now refuses a truncation to any other size that its kernel may have had since the previous
write or truncation, unless `/proc` shows that the caller has no AIO context and no `io_uring`. The first version forgot the earlier sizes even while it did not
know the kernel's current one, and lost 36 of 100 appends.

**Fourth fix.** The stack and the search for an AIO context are gone: see [bytes-45](kernel-facts.md#rollbacks-bytes-45).

**Tests.** `unprivileged_mounts::failed_asynchronous_write_of_an_untraceable_caller_keeps_concurrent_appends`. In `direct_io`: `failed_asynchronous_write_keeps_another_mounts_bytes`, `asynchronous_write_from_a_bad_address_keeps_another_mounts_bytes`,
`asynchronous_writes_from_a_bad_address_keep_concurrent_appends`. `FailedWrite` in `byte_model`.
