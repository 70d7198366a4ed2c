# What the first fixes of format 5 cost

613eebc against 60b5610, which has the rename's change time, the fold of directory times, `fuseblk` with buffered writes, and cached read-only handles.
It lacks the longer waits for unresponsive nodes and the split of `DataState`. Three alternating runs on a 32-core virtual machine. Each run lists its value in order.

| | 613eebc | 60b5610 |
|---|---|---|
| Seconds that the virtual CPUs waited for the host | 140, 588, 327 | 43, 76, 47 |
| `climate`, closed loop, thousands of cross-server operations per second | 251, 98, 210 | 214, 179, 212 |
| Its p99 at 60,000 per second, ms | 132, 109, 37 | 14, 24, 65 |
| `dd bs=4k count=2000 conv=fsync`, ms | 6,814, 8,197, 6,511 | 130, 145, 132 |
| `dd bs=1M count=512 conv=fsync` | 2,822, 2,628, 3,260 | 604, 503, 633 |
| Reading that file, `bs=1M` | 247, 269, 368 | 597, 400, 476 |
| Reading 20,000 blocks, `bs=4k` | 541, 683, 562 | 1,007, 738, 838 |
| `tar -x` of 613eebc's `docs` and `journal` | 1,635, 2,145, 1,625 | 2,382, 1,449, 1,435 |
| `diff -r` of `journal` | 271, 411, 245 | 401, 328, 220 |
| `rm -r` of it | 300, 481, 304 | 488, 478, 316 |

`climate` ran on 16 servers with three replicas and 3 million files, in windows of 10 s (`scripts/measure-performance`); fsck was clean each time. The mount had four metadata and four data servers.

**`climate` is undecided.** The medians are equal, but the host disturbed 613eebc's runs far more, and its best run is 17% above the best of 60b5610. The counts
([names-19](bug-names-19-rename-keeps-ctime.md)) predict 1 to 3%. Repeat this on a quiet host, or count instructions, before changing the commit path.

**Writes** are 50 and 4.7 times as fast, because root's mounts buffer again. **Sequential reads** take 1.8 and 1.5 times as long, outside the earlier range.
The likely cause is that read-only handles now go through the kernel's pages, with a GETATTR per `read` and a copy; no profile has confirmed that.
