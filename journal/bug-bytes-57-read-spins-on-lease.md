# bytes-57: a READ took and returned the lease forever

**Found by** an independent tester, a model. It needs `--writable-mappings`.

**Symptom.** A file was opened with `O_RDWR` while a READ of an `O_RDONLY` descriptor waited. That READ was never answered, two threads spun, and the next write hung.

**Cause.** That open makes the READ need the exclusive lease. But only the start of a READ marked the file as mapped, and the lease of an unmapped file is returned at once. The model opens its handles before its first call, so it could not find this.

**Fix.** The open marks the file as mapped if a READ is running.

**Test.** `leased_pages::read_ahead_ends_although_its_file_is_opened_for_stores_meanwhile`.
