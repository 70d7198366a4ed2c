# The client's block cache

**Problem.** Each `pread` of 4 KiB went to a data server, also if it had just been read: 1,680 per second at 613eebc. The kernel's pages serve only `O_RDONLY` descriptors of a mount, so
HDF5's `r+`, SQLite and the library need a cache in the client.

| Question | Choice | Rejected |
|---|---|---|
| Unit | The extents that were read | Blocks of 64 KiB: a cold read of 4 KiB would move 16 times its bytes, and fail for a damaged neighbour |
| Validity while open | It is dropped wherever read-ahead is, and a hit passes the same check of the generation as any read. So a node's own writes cost only their range | The generation in the key: each lease of this node would empty the cache twice |
| Validity after `close` | The first epoch, the generation and the content digest | The generation alone: a recovery that loses data can repeat one |
| Eviction | Least recently used, within 128 MiB | A share of the machine's memory: unlike the kernel's pages, this is not reclaimed for a job |
| Large sequential reads | Not cached above a quarter of the capacity | They would displace everything, and never hit |

The cache stores copies, because a reply's bytes may keep a larger receive buffer alive. Write-shared files are not cached: no lease covers their contents.

**Tests.** `cached_blocks`, and the file seeds, whose clients have caches of 0, 4 KiB and 2 MB.
