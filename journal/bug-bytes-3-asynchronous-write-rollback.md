# bytes-3: a failed asynchronous write truncated the file

**Found by.** A tester of the mount, a model.

**Symptom.** After `io_submit` gave `ENOSPC`, 8 MiB of another node's synced bytes were gone.

**Cause.** After a failed extending write, `fuse_direct_IO` calls `fuse_do_truncate`, which sends a SETATTR with the kernel's cached size.
That request equals the one of `ftruncate`.

**Fix.** Before it fails a write, the mount refreshes the kernel's size. If that thread's next change through the handle is a truncation to
a size that the kernel may have had since, the mount does not apply it. It succeeds if the file has that size, and gives `EIO` otherwise.

**Failed attempt.** Refusing only sizes from the refreshed one upwards failed the model in 2 of 6 runs: other nodes also shrink the file.

**Still open.** A write that fails before its request, as with `EFAULT`, still truncates to a size that is up to 2 s old. Only the SETATTR
arrives. Refusing every truncation to the kernel's size would also refuse a plain `ftruncate(fd, 0)` after another node's write.

**Tests.** `direct_io::failed_asynchronous_write_keeps_another_mounts_bytes`, and `FailedWrite` in `byte_model`. Expected to fail:
`fuse_limits::asynchronous_write_from_a_bad_address_keeps_another_mounts_bytes`.
