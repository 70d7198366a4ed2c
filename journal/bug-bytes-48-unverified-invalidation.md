# bytes-48: a lease ended without proof that its pages were gone

**Found by** reading `fuse_reverse_inval_inode`, which discards the result of its invalidation. A page that stays could be dirtied without the lease, and its stores were then lost.
Its write-back could also replace a later `write` on the same node.

**Fix.** After each invalidation of leased pages, the mount counts them with `cachestat`, apart from those of waiting READs, and invalidates again until there are none.

| Option | Result |
|---|---|
| `mincore` | It needs an `mmap`, which itself drops pages and ignores the result |
| Count the whole file before a lease is released | Attempted, in a change that hung three tests. It also counts read-ahead pages whose READs the kernel has not sent yet, and it misses the invalidation before a `write` |
| **Count the ranges that were just invalidated** | Built. A repetition is an ordinary iteration of `drop_pages`, which already admits the READs that block it |

**Cost.** One open of the file by the mount for each such invalidation. A mount that cannot reach itself cannot count, but one with writable mappings is root's, and keeps a clone of itself while a file is open.

**Test.** `stores_survive_invalidations_that_leave_their_pages`, whose preloaded library ignores two of three invalidations. Without the fix, it lost the first store.
