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

## What went wrong

- `handle_tick` asked the driver for a tick, so every client with a data connection used a whole core. The tests only
  timed out; `perf` named the loop.
- A caller that polled the end of its own leased file never yielded, because those reads need no request any more. On
  one thread the recall never ran. An empty read now yields once.
