# bytes-15: the only `O_RDWR` opener could not map

**Found by.** A tester of the mount, a model.

**Symptom.** `mmap` gave `ENODEV` while another node had an idle write-only descriptor.

**Cause.** The right to map was claimed at the open, and refused while another node had the exclusive lease.

**Fix.** Any node may map, and a page fault takes the [lease](direct-io.md#leased-pages).

**Tests.** `leased_pages::read_write_opener_can_map_beside_another_mounts_writer`, `leased_pages::sqlite_keeps_all_commits_of_two_mounts`.
