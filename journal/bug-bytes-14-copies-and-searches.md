# bytes-14: page copies took gigabytes, and reads took quadratic time

**Found by.** A stress tester, a model.

**Symptom.** Mounts used gigabytes. `msync` of 512 KiB took 30 s. Reading N open files took N² time.

**Cause.** Copies of pages kept whole buffers alive, each changed range was a write of its own, and the mount searched `/proc` for
descriptors.

**Fix.** [Direct I/O](direct-io.md) needs none of the three. The tester's cases now show at most 231 MiB, and 0.13 s for that `msync`.
Write-back no longer drops stores beyond 256 MiB after a timeout: it waits.

**Tests.** `leased_pages::write_back_of_scattered_stores_finishes_beside_another_mounts_writes`.
