# A mount started a thread for each written file

**Found** by a model tester of 0.3.0. One process wrote 10 bytes to each of 2,000 open files in turn. The mount had 4,581 threads, and with `RLIMIT_NOFILE` 2,048 another user's creates gave `EAGAIN`.

**Cause.** The periodic refresh started for all open files at once. Each written file needs a notification that raises its size, and later one that waits for its lock. Each running notification had a thread and an `eventfd`.

**Fix.** A notification or a call of the mount on itself needs one of 16 permits (`own_thread/call_permit.rs`). A fixed pool would deadlock, because a blocked call can wait for a queued one. So a call whose thread is asleep after 5 ms returns its permit.
Such a call waits for a running request or system call, so those bound the further threads. The periodic refresh waits for a free permit before each file, so that a program's call queues behind at most one of its calls.

**Also checked.**

| Place | Result |
|---|---|
| `InodeDirectory::use_path` | Two threads for each `statx`, which all files need after a pause. It has the permits too |
| `thread_files.rs` | Each thread kept 256 descriptors of callers' `/proc` files. It now keeps at most 1/32 of `RLIMIT_NOFILE` |
| Reads of callers' memory and state, walks after a move | One for each running request or moved directory |
| Path hints | They have 16 permits of their own |

**Tests.** `many_files::*`, and `blocked_calls_return_their_permits`. The tester's scripts give 47 threads, and no error in 1,444 calls. With 10,000 files, the mount had at most 45 threads and 59 descriptors.

**Cost.** A semaphore and a timer for each such call. If 16 calls block together, the next waits 5 ms. In the tester's script the mount made 260,000 writes in 15 CPU seconds instead of 54,000 in 35, in one run each on a loaded machine.
