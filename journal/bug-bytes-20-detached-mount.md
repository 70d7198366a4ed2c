# bytes-20: a detached mount wrote zeros over another node's append

**Found by.** A tester of the clients, a model.

**Symptom.** After SIGTERM, or with root squash, a job's `msync` replaced synced bytes in the same page.

**Cause.** A mount that could not call `statx` on itself assumed that the kernel had the file's size. The kernel zeroed the page beyond its old one.

**Fix.** The mount [raises the size by a notification](subscriptions.md#raising-the-kernels-size), which needs no path.

**Test.** `leased_pages::detached_mount_keeps_another_mounts_append_to_a_mapped_page`.
