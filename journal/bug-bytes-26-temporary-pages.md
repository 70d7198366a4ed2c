# bytes-26: a write-back failed on Linux 6.12

**Found by.** A model that ran the mount's tests on Linux 6.12, in QEMU.

**Symptom.** A `read` beside a mapping and appends gave `EIO`. The test failed in 2 of 2 runs. `sqlite_keeps_all_commits_of_two_mounts` and
`stores_survive_local_truncations_beside_another_mounts_reads` failed in their one run, whose output was not read.

**Cause.** From the kernel's source: before Linux 6.16, a page is written back from a temporary copy, which an invalidation does not wait for. That write-back can
arrive after its lease has ended, and then fails.

**Failed attempt.** The mount followed each invalidation with a direct read of its own, which waits for the range's write-backs. The test then did not finish
in 12 minutes on Linux 6.12. With that code forced on Linux 7.3, four tests hung with those reads blocked in `fuse_direct_io`, presumably on the file's lock, which the
waiting write holds. It was reverted.

Keeping the lease until a later request of the mount's own has arrived was rejected from the source of Linux 6.12. `fuse_writepage_add` chains a second write-back
of a page behind the first, and a sync or truncation holds others back, so they can follow any such request.

**Fix.** Before FUSE 7.44, which came with Linux 6.16, the mount does not request `FUSE_DIRECT_IO_ALLOW_MMAP`, so `MAP_SHARED` gives `ENODEV`. `fuse_file_mmap` has
one flag for both, so that includes read-only shared mappings. SQLite's WAL mode is unavailable there.

**Test.** `unprivileged_mounts::shared_mappings_need_linux_6_16_and_the_right_to_trace`, with `scripts/run-on-kernel`.
