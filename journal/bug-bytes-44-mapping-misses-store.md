# bytes-44: a read-only mapping missed another node's store

**Symptom.** A load was up to 2 s older than a `pread` on the same node.

**Cause.** Other nodes dropped their pages only at the writer's `msync`, `fsync`, `close` or unlock, or at their periodic refresh.

**Fix.** A node publishes each page lease before it answers the first READ under it. Subscribers then have no pages, and their next READ recalls the lease. So the publication of write-backs is gone.
The lease's time slice starts again when the publication ends, or a slow subscriber would use it up.

| Option | Result |
|---|---|
| Publish at each grant, before the kernel has its size | Rejected: two nodes that each need the lease for their size would wait for each other's notices |
| Publish before a READ is admitted | Built with the first attempts at bytes-17, -47 and -48. Three tests hung with that change. READs are admitted in three places, two of which exist to end deadlocks |
| **Publish between admission and reply** | The page stays locked until then, so nothing can be stored in it, and the admission rules stay as they were |

**Cost.** One round trip for each lease, and a notice for each other node that has the file open.

**Test.** `read_only_mapping_follows_another_mounts_store_at_once`, which was an expected failure.
