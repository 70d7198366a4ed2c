# Coherent files

## Problem

At 5b4a1df a write became visible at its flush, and only to a later open. Four MPI ranks on two mounts corrupted a
compressed NetCDF file and exited with 0. A paused mount overwrote the next lock holder's synced bytes. The client's file
logic used tokio directly, so the simulator could not run it.

## The protocol

`DataState.sharing` is logged with the inode. `generation` rises at each transition, and every request that assumes a
state names its generation or epoch.

| From | Event | To |
|---|---|---|
| `None` | Create, truncation or first write; no other client used the file in the last second | `Exclusive` |
| `None` | First write; another client did | `Shared`, or `SharedAppend` for an append |
| `Exclusive` | Close or recall, in the last commit | `None` |
| `Exclusive` | The holder expired or discarded writes: new epoch, objects truncated to the committed size | `None` |
| `Shared` | First append: barrier | `SharedAppend` |
| Shared | Truncation or utimens: barrier | Unchanged |
| Shared | No writer, or one user, for a second: barrier | `Ending`, then `None` |

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who are the shared writers? | Nobody records it. The epoch on the data servers admits them, and a barrier shuts them out | A list in the inode: 3,000 nodes would rewrite 24 KB at each open and close, and a dead one would block the end of sharing for a minute. A list in memory: lost at each restart |
| When is a file contended? | A table in the home's memory, fed by one query per active node per 400 ms. Losing it costs speed only | Deciding on the client, which cannot see other nodes' reads |
| When does an open take the lease? | At the first write, or with a create or truncation | At each open for writing, as first designed: two logged changes and a recall for every `O_RDWR` open that only reads |
| Truncating a shared file | A barrier | Applying it lazily, as under a lease. A write that starts after the truncation returned could reach a stripe in the old epoch, be acknowledged, and be truncated later |
| Reading a file without a writer | Read, then check the generation | Checking in parallel: the read can return the overwritten half of an extending write with the old size |
| Reading at the end of a shared file | Ask all stripes for the size, then read | Read, then ask: a write in between reads as zeros |
| A shared write over several stripe units | In file order | In parallel: a reader at the end sees the second unit and zeros for the first |
| Appends from several nodes | Reserved at the home | Passing the exclusive lease around: three serial fsyncs per append, and a dead node blocks all appenders |
| Who may map the file? | One logged `mapping_holder` | A table in memory: an open that waits for a restarting home arrives exactly when it is empty |
| A growing file meets a full server | A new layout segment from the end of the file, at object offsets beyond all that a failed batch may have written | Only choosing better layouts for new files: `cp` over an old file and one large file still failed. Replacing one stripe: with up to 8 servers every other server already has an object of the file |
| The client's structure | Async functions over an I/O-free `DataEngine`, as `Client` is over `Engine` | An explicit state per call: the same determinism for several times the code |

Deviations from the first design: the lease is taken at the first write, not at the open. A node that loses an exclusive
lease without buffered writes, locks or mappings has lost nothing, so its next call succeeds.

## The mount

The first design was to drop stale pages and then answer the GETATTR before a read. That gives a false end of file: the
notification makes the kernel discard the reply, and so its size. A concurrent local write does the same.

| Need | Chosen | Tried or rejected |
|---|---|---|
| Raise the kernel's size | `NOTIFY_STORE` of the true last byte | An empty store: the kernel ignores it, and a test read 0 bytes at its first step |
| Keep pages across own writes | Repeat the last modification time in the GETATTR before a read | The true time, at which the kernel drops all pages |
| Refuse a second node's mapping | `FOPEN_DIRECT_IO`, without `FUSE_DIRECT_IO_ALLOW_MMAP` | Failing its write-back: SQLite never syncs its shared memory |
| Write back only changed bytes | Copies of pages, 256 MiB in all | Failing without a copy, which loses the mapper's data to protect bytes that usually do not exist |
| Small cached reads | A GETATTR for each: 33 µs against 3 µs before | An attribute timeout. It starts when the caller next runs and stops during a suspend, so no lease bounds it |

## Speed

5b4a1df against 4bbb88d, alternately on an idle 32-core machine with 3 metadata and 4 data servers on one disk. The second
also has checksums, client leases and kernel permission checks, so the differences are not this protocol's alone.

| Three runs | 5b4a1df | 4bbb88d |
|---|---|---|
| Library, write 4 GiB, MB/s | 2,617 to 2,950 | 2,100 to 2,187 |
| Library, read it | 3,153 to 3,403 | 2,992 to 3,140 |
| Mount, write, GB/s | 1.8 to 1.9 | 1.4 to 2.0 |
| Mount, read | 1.7 to 2.2 | 1.2 |
| Mount, read with `bs=4k` | 1.3 to 1.7 | 0.12 |
| Mount, write 8 KiB files, per second | 507 to 536 | 361 to 375 |

Larger batches, shared syncs on the data server, fewer active mount threads and 1 MiB of kernel read-ahead followed.
The same comparison then gave:

| Three runs | 5b4a1df | 3d3dbb2 | Ratio of medians |
|---|---|---|---|
| Library, write 4 GiB, MB/s | 2,489 to 2,908 | 2,588 to 2,922 | 1.06 |
| Library, read it | 2,919 to 3,265 | 3,052 to 3,157 | 1.03 |
| Library, write 8 KiB files per second, 256 callers | 24,891 to 31,375 | 25,594 to 26,855 | 0.95 |
| Read them | 85,822 to 87,352 | 75,797 to 83,380 | 0.93 |
| Library, write 8 KiB files, one caller | 378 to 789 | 390 to 444 | 1.05 |
| Read them | 2,473 to 2,711 | 1,913 to 2,176 | **0.87** |
| Mount, write, GB/s | 1.5 to 1.9 | 1.7 to 2.0 | 0.95 |
| Mount, read | 1.6 to 1.9 | 1.8 to 1.9 | 1.00 |
| Mount, read with `bs=4k` | 1.4 to 1.6 | 0.13 to 0.16 | **0.10** |
| Mount, write 8 KiB files per second | 455 to 599 | 439 to 462 | **0.78** |
| Read them | 647 to 896 | 981 to 1,000 | 1.17 |

The three in bold miss the goal of 0.9. The two small-file rows were not profiled.

`scripts/measure-shared-writes` (16 mounts, 1 MiB blocks, six rounds) gave 2,051 to 2,859 MB/s for separate files. One file
reached 0.47 to 0.62 of that with interleaved blocks (median 0.58), and 0.38 to 0.63 with one range per mount (median 0.49).

On a loaded machine, batches of 128 MiB instead of 64 raised the library's write from 1,288-1,914 to 1,775-2,337 MB/s in
four alternating runs; 224 MiB added nothing. For shared writes, buffered I/O or an `fallocate` before each write on the
data server made no difference beyond the noise.

## The rules at 184bbd76

| Subject | Rule |
|---|---|
| Times | A write sets the modification and change times from its node's clock. A later flush does not move them, nor a time that `utimens` has set since. In a write-shared file, a write from a slower clock advances them by 1 ns |
| Append | Each append gets its own range, across nodes, and a read that reaches the range waits until it is written. A refused append gives its range back. If another program has taken its space and a later append has a range, it waits for space instead. If it times out or its node dies, the range can be a hole. After a death, such a read first waits for up to 70 s, which is a known issue |
| Truncation | One that is delayed applies only if no other node has written or truncated the file since its node sent it. Otherwise a waiting caller sends it again. One that has timed out or was dropped takes effect before its node's next write, or never |
| Locks | `flock` and `fcntl` locks hold across nodes and server restarts. Changing a lock syncs the node's writes. Waiters are served in no particular order: each polls at an eighth of the time that it has waited, between 1 and 500 ms |
| Deadlocks | If processes wait for each other's `fcntl` locks, on any nodes and files, the last one to wait gets `EDEADLK`. The search covers 64 waiting processes, and omits open file description locks, as on Linux |

| The file has | Writes | Reads | `stat` |
|---|---|---|---|
| No writer | | With read-ahead and a cache | Cached |
| One writing node, which has the *exclusive lease* | Buffered, appends too, and flushed after about a second. A mount may flush each write | Likewise on that node, within 1 s of an answer from the file's shard. Another node's read has the buffers flushed first | Asks that node, without a flush |
| A writer and other active nodes: it is *write-shared* | Durable when they return | Without read-ahead | Asks the metadata server |

A node that keeps writing at the end of a file, as to a log, keeps its lease beside readers such as `tail -F`, from about its 32nd write and until it pauses for 0.5 s or overwrites.
Their reads then ask that node, and have no read-ahead.

Write large blocks to a write-shared file: each write waits for the disks of all copies, and then
the metadata log. An append waits for that log twice. About a second after the other nodes stop, the writer regains its lease,
even if they keep the file open. About a second after the writes stop, readers read ahead again. A node returns its
exclusive lease 5 s after its last flush, so its next write needs the file's shard.

## What went wrong

- `handle_tick` asked the driver for a tick, so every client with a data connection used a whole core. The tests only
  timed out; `perf` named the loop.
- A caller that polled the end of its own leased file never yielded, because those reads need no request any more. On
  one thread the recall never ran. An empty read now yields once.
