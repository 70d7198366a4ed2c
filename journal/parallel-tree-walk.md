# Parallel find, du and rm -r

**Problem.** On one 32-core machine, `find` must list a million entries per second and `rm -r` must remove 300,000.
Most directories are small, so the cost is per directory as much as per entry: the test tree (`varve bench populate
--files 2000000`, 16 servers) has 94,430 directories, and its paths have about 200 bytes.

All runs below shared the machine with compilers, at a load average of 40 to 85. Wall times are therefore pessimistic
and noisy, and CPU time is the better guide. They include a pipe into `wc -l`.

**First design.** A multi-threaded tokio runtime with 12 clients, 512 directories in flight, and one task per directory
and per batch of entries. Its profile was mostly thread wake-ups and small writes: a task, the client's connection and
the reply's consumer were usually on three threads. Every entry also cost a heap-allocated future, even if the visit
sent no request.

**Second design, kept.** Eight workers, each a single-threaded runtime with its own client. A small directory is listed,
visited and removed on one worker. Only the batches of a large one are spread. 4,096 directories are in flight, which
fills frames, and at most 64 of them may be large, which bounds memory. Visits without requests run inline. These
changes were measured together, not one by one.

| Three alternating runs, 2,094,430 entries | First: wall s | Command's CPU s | Second: wall s | Command's CPU s |
|---|---|---|---|---|
| `find` | 2.96, 2.37, 3.66 | 10.9, 10.7, 9.2 | 2.02, 2.29, 2.12 | 7.0, 7.9, 7.6 |
| `find --older-than 1s` | 5.01, 3.54, 4.73 | 18.7, 17.7, 18.6 | 2.64, 4.15, 4.27 | 11.9, 14.5, 14.1 |
| `rm -r`, one run each, at loads of 85 and 41 | 10.66 | 17.0 | 2.46 | 11.4 |

Writing to `/dev/null` at a load of 41, `find` took 1.36 s.

**The pipe was the bottleneck.** On 18 reserved cores, `du`, which reads every inode, was faster than a plain `find`. The
workers took turns to write each directory's few lines into a 64 KiB pipe, and blocked their connections meanwhile. Now
one thread merges the lines into writes of up to 256 KiB, and the pipe has 1 MiB. The two were measured together.

| Three alternating runs, wall s | Workers write | One writer |
|---|---|---|
| `find` | 1.68, 1.53, 1.51 | 1.14, 0.89, 0.91 |
| `find --older-than 1s` | 2.36, 2.15, 2.23 | 2.19, 1.61, 1.58 |

**Not built.** Filters on attributes send one request per inode. A listing that carries the attributes of local inodes
would save those requests, but not the servers' reads of the inodes.

**Wrong guess.** A slow `varve status` (80 ms of CPU) looked like process start-up. It was P-384 in the TLS handshakes;
see [client-cost.md](client-cost.md).

## Memory

`find` took 1.1 GiB for a directory of 10 million files, although the listing was in a temporary file. Each batch returned its subdirectories by `into_iter().filter_map().collect()`,
which reuses the allocation. The walk thus kept 20,000 empty vectors of 50 KiB. `ls` sorted and formatted in memory, and `du` had a set of all linked inodes.

One spool now serves all three, with sorted runs for `ls` and `du`. Its file has no name, so a killed command leaves nothing behind.
`ls -l` aligns 65,536 lines at a time, because aligning all would need a second pass. Its output was the same in the run below.

| Peak memory in MiB, one run each | Before | After | User CPU time, s |
|---|---|---|---|
| `find`, 10 million files | 1,143 | 58 | 5.5, then 6.3 |
| `ls`, the same | 1,654 | 79 | 12.2, then 16.9 |
| `ls -l`, 2 million links | 1,207 | 149 | 8.9, then 10.0 |
| `du`, 2 million links | 454 | 199 | 5.3, then 6.8 |
| `du`, 10 million files, a fifth of them linked | | 199 | |
| `du`, 1 million subdirectories | 364 | 127 | 8.0, then 10.5 |

The CPU times are from a machine with a load average of 60, and the `dev` profile.
