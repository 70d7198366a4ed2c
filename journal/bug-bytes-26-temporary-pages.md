# bytes-26: a write-back failed on Linux 6.12

**Found by.** A model that ran the mount's tests on Linux 6.12, in QEMU.

**Symptom.** A `read` beside a mapping and appends gave `EIO`. The test failed in 2 of 2 runs.

**Cause.** From the kernel's source: before Linux 6.16, a page is written back from a temporary copy, which an invalidation does not wait for. That write-back can
arrive after its lease has ended, and then fails.

**Fix.** On those kernels, the mount follows each invalidation of a mapped file with a direct read of its own, which waits for the range's write-backs.

**Still open.** A mount that cannot reach itself, as after some detaches, does not wait.

**Test.** `leased_pages::appends_to_a_mapped_last_page_keep_their_bytes`, with `scripts/run-on-kernel`.
