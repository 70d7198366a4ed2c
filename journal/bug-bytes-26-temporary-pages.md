# bytes-26: a write-back failed on Linux 6.12

**Found by.** A model that ran the mount's tests on Linux 6.12, in QEMU.

**Symptom.** A `read` beside a mapping and appends gave `EIO`. The test failed in 2 of 2 runs. `sqlite_keeps_all_commits_of_two_mounts` and
`stores_survive_local_truncations_beside_another_mounts_reads` failed in their one run, whose output was not read.

**Cause.** From the kernel's source: before Linux 6.16, a page is written back from a temporary copy, which an invalidation does not wait for. That write-back can
arrive after its lease has ended, and then fails.

**Failed attempt.** The mount followed each invalidation with a direct read of its own, which waits for the range's write-backs. The test then did not finish
in 12 minutes on Linux 6.12. With that code forced on Linux 7.3, four tests hung with those reads blocked in `fuse_direct_io`, presumably on the file's lock, which the
waiting write holds. It was reverted.

**Still open.** Not tried: keeping the lease until a request that the mount has queued after the invalidation has arrived.

**Test.** `leased_pages::appends_to_a_mapped_last_page_keep_their_bytes`, with `scripts/run-on-kernel`. It passes on Linux 7.3, so CI has no expected failure.
