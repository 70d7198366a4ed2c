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

**Gain.** On an idle machine, a repeated random read of 4 KiB through an `O_RDWR` descriptor took 21 µs, against 347 µs at 613eebc. That is one FUSE request.

## Sequential reads

A first read of 1 MiB took 1,192 µs, against 693 µs at 613eebc, whose handles were direct. The reader's own thread used 490 to 590 µs of CPU time per MiB to allocate the kernel's pages and copy from them,
and 90 to 150 µs with `O_DIRECT`. So that difference is the page cache itself, which read-only shared mappings need, and which serves the next read without a data server.
A read-ahead of 4 MiB instead of 1 MiB took 19% and 23% less time in two runs on a loaded machine. It was not kept: the kernel also reads that much around each fault of a mapping.
