# bytes-22: extending a mapped file zeroed synced stores

**Found by.** A tester of the clients, a model.

**Symptom.** 5% of the slots that two nodes added with `ftruncate` and filled through mappings were zeros.

**Cause.** After it has applied a larger size, `fuse_do_setattr` zeroes the cached pages from its old size on. Another process had read and dirtied them by then, and the old size could lack another node's slots.

**Fix.** Before that reply, the mount [raises the size by a notification](subscriptions.md#raising-the-kernels-size), so the kernel sees no change.

**Test.** `leased_pages::stores_survive_extending_truncations_on_two_mounts_beside_chmod`.
