# Where the time of `climate` goes on mounts

`climate` on 16 servers and 16 mounts with 208 processes, all on one virtual machine of 32 cores. The figures are of 8318f3ed unless they name another commit.

## Requests of each operation

From `strace` of one mount, for a job in a striped project directory. G is GETATTR and L is LOOKUP. The caller owns all directories. Otherwise each permission check also sends a GETXATTR.

| Operation | Per job | FUSE requests | Stack reads | Serial server requests | Other system calls of the mount, beside one read and one write per request |
|---|---|---|---|---|---|
| `mkdir` | 1 | 4 G, 3 L, MKDIR | 3 | A lookup, a commit on 16 shards | 13 |
| Create, `fstat`, `close` | 8 | 7 G, 4 L, CREATE, FLUSH, RELEASE | 2 | A commit. A second one releases the lease in the background | 14 |
| `rename` of a file | 8 | 10 G, 8 L, RENAME | 4 | A commit | 15 |
| `rename` of the run | 1 | 9 G, 6 L, RENAME | 6 | A lookup, a commit | 13 |
| `link` | 8 | 9 G, 7 L, LINK | 5 | A lookup, a commit | 16 |
| Listing | 1 | 5 G, 3 L, 4 others | 2 | A query | 16 |
| `unlink` of the second link | 8 | 8 G, 7 L, 2 UNLINK, 2 FORGET: it [walks twice](bug-names-3-link-gives-enoent.md) | 8 | A commit | 20 |
| `unlink` of the last link | 8 | 5 G, 4 L, UNLINK, FORGET | 2 | A commit | 11 |
| `rmdir` | 1 | 4 G, 3 L, RMDIR, FORGET | 3 | A commit on 16 shards | 9 |
| `stat` | 43 | 5 G, 4 L | 2 | None | 0 |
| Mean under load | | 11.5, of which 8.3 are G and L of directories | 1.9 | 0.58 changes and 0.20 queries | |

## CPU time and waits

Per operation, on an otherwise idle machine (AMD EPYC), from `/proc/PID/task/TID/schedstat`. Medians of three runs of 3 s, at 7,000 cross-server operations per second, which are 19,000 operations.

| Threads | On a CPU, µs | Runnable, but waiting for a CPU, µs | Context switches | Of the CPU time, by `perf` |
|---|---|---|---|---|
| The mounts' readers | 410 | 1,350 | 4.3 | 35% waking callers, 10% stacks, 4% TCP, 18% other kernel code, 33% the mount's code. Polling: under 1%, because few cores are idle |
| The mounts' runtimes | 88 | 650 | 1.5 | 41% in the kernel |
| Callers | 180 | 1,250 | 11.8 | 92% in the kernel, half of it in context switches |
| Servers | 605 | 164 | 5.7 | 34% in `tcp_sendmsg` |
| The same job through the library, at 35,000 per second: generator; servers | 29; 144 | 8; 16 | 0.3; 0.9 | |

The machine was 25% idle. A `stat` that needed no server took 4.9 ms, a create 12 ms and a rename 15 ms, against 0, 3.6 and 4.4 ms through the library. So a call spends two thirds of its time in
queues for its mount's reader and for CPUs. The run is a closed loop, and has no phases and no long tail: the slowest 1% of `stat` calls took 25 ms.

## The floor

| Bound | Cross-server operations per second |
|---|---|
| The library with the same 208 processes, which wait 4.4 ms for each commit | 35,000; 44,000 on tmpfs |
| The servers take 12 to 14 cores at either rate, because a lower rate has smaller batches. That leaves 19 for 11.5 requests of 50 µs and 100 µs per operation | 10,400 at full use of all cores |
| The same if the mount's own code and the stack reads cost nothing | 16,000 |

So the rate is inversely proportional to the count of requests and to the cost of a wake-up, which is 12 µs for the waker and 7 µs for the woken thread on this machine.

**The regression of 9%** against 613eebc was not in `open` or `close`. Since then, a second reader joined only while cores were idle. A single reader was running or runnable for 970 µs per operation, which is all the time.

## Changes

| Change | Its own gain |
|---|---|
| The G and L of an unchanged directory, and the GETXATTR of an absent ACL, need no future | One caller's `stat` at depth 6, on one core with its mount: 150 µs instead of 186, on a loaded machine |
| The lease table remembers the shard of a key, and the merged attributes of a striped directory | One probe instead of up to 16 for each of about six reads per walk. Those reads were 10% of a reader's time. Not timed alone |
| A stack is searched, not split | It was 2% of a reader's time. Not timed alone |
| A backlog brings in all four readers, whether or not a core is idle | Alone on 8318f3ed, as four readers that never park: 8,430 per second, against 6,620 to 7,480 |
| Polling stops while polls average over 25 µs | The readers' time per call at a fixed rate (below): 379 µs instead of 525, at the same latency |

All of them, on the idle machine. Each figure is one run of 3 s on a new cluster, and the versions alternated.

| | 613eebc | New | Target |
|---|---|---|---|
| `climate`, cross-server operations per second | 7,405; 8,117 | 9,019; 9,135; 10,093 | 2.5 times |
| The same with each mount in a session of its own, as without `--foreground`. The scheduler then gives it a share of its own | 9,517 | 11,635 | |
| Readers' CPU time per operation, µs | 417; 371 | 305; 340 | |
| 4,750 calls per second with 5 reads per update, and the mounts and callers on 8 cores: `stat` p50, p99; `rename` p50, ms | 1.8, 11.9; 6.9 | 1.0, 2.2; 4.0 | |
| `stat` at depth 6, µs | 247; 241 | 204; 241 | A third |
| Two `ls -lR` of 200 files, ms | 167; 183 | **218; 204** | 2.5 times as fast |
| `diff -r`, ms | 308; 313 | 150; 131 | 3 times |
| `tar -x`, ms | 1,200; 1,181 | 993; 948 | 2 times |

**No target is met.** `climate` is at 1.2 times. The floor above is what stands in the way: waking callers is still 32% of a reader's time, and 70% is in the kernel.
With the mount and its caller confined to one core, so that nothing is woken elsewhere, `stat` took 145 µs, `ls -lR` 129 ms, `diff -r` 73 ms and `tar -x` 905 ms. So only `diff` could reach its target with today's requests.

**A stack read in each walk** remained for a striped directory that never changed. A shard grants its stripe only to a client that has a channel to it, so promotion failed until the mount had used all
those shards. It now opens the channels. A `stat` at depth 4 takes 9 reads instead of 10. That stack was 13 to 15% of the mount's time in the `stat` loop. The times and counts here precede this fix.

**ACLs cost requests,** which a benchmark that owns its directories hides. `scripts/measure-mount` counts them as the mount's reads:

| Case | Reads |
|---|---|
| Ten `ls -lR`, which walk to each file once more for its ACL. That makes `ls` slower than at 613eebc | 70,400, against 47,400 at 613eebc |
| One `stat` at depth 6 below another user's directories (`stat-foreign`) | 19, against 14 below one's own |

## Scheduling that did not gain

| Variant | `climate` | Compared with |
|---|---|---|
| One reader: as it is; with `nice -15`; `SCHED_BATCH`; `SCHED_FIFO` | 5,620 to 6,440; 6,250; 6,220; 6,280 | 6,620 to 7,480 |
| No polling; one runtime thread; huge pages, with one reader | 6,910; 6,830; 6,970 | The same |
| One reader, and each mount on one core; each mount and its callers on two | 8,580; 9,020 | The same. A mount cannot place its callers |
| `SCHED_IDLE`, so that a woken caller stays on the reader's core: one reader; four | 4,530 to 5,910; 5,340 | 9,020 to 10,090 |
| `SCHED_IDLE` only during the reply | 6,710 | The same |
| Eight readers; four that never park; `nice -10`; one runtime thread | 8,950; 9,720; 9,710; 8,620 | The same |

`SCHED_IDLE` was the wrong guess: the wake-ups' share rose to 43%, so callers still went to other cores. A reader that also follows a single caller's core gave 217 to 226 µs per `stat` and 103 to 126 ms for `diff -r`,
far from the figures on one core, and would need a supervisor. At the fixed rate, one `SCHED_IDLE` reader took 270 µs per call instead of 379. Whether the policy or the count of readers causes that is open.

The first version of the short path skipped a check that the general one had gained meanwhile, the refusal of an ACL on a mount without them. A test found it before the commit.

## Not built

| Idea | Gain, estimated from the tables above | Why not |
|---|---|---|
| No `default_permissions` | 5.6 requests instead of 11.5, no stack reads and no GETXATTR: about twice the rate | The kernel then checks nothing for a FIFO, a socket or a watch, and `..` sends no request in which the mount could correct a moved directory ([mount-permissions](mount-permissions.md)) |
| [Cached entries](mount-kernel-caching.md#guarded-entries-without-the-two-races) with timeouts of 0.2 to 1 s, from one thread of the mount, whose return proves their start | At most 3.4 requests fewer, less that thread's walks: 16 to 20% | A rename with a cached source still needs stacks to be exact, kernels before 6.2 get nothing, and another node's rename would wait for the timeout |
| Cached attributes, with the access time kept invalid so that each `stat` asks | The GETATTR of each permission check | Each LOOKUP reply makes all attributes valid again, and `ls -l` does not ask for the access time |
| `ENOENT` for the target of a `link` without asking its server, which checks the name anyway | 8 of a job's 10 serial lookups | The kernel then makes its later checks first. An existing name could give `EXDEV`, `EROFS`, or `ENOENT` for a trailing slash, depending on a lease and a stack |
| An alias at the first lookup of a file with several links | The second walk of its `unlink`: 7% of the requests | It detaches a mount on that file, where the call should give `EBUSY` |
| No exclusive lease for a file that will stay empty | The commit that releases it: 16% of the changes | The open file then needs a subscription, whose end is a logged request too. A pinned lease instead would protect a stalled mount for 1.1 s only. A file with contents has no such commit, because its `close` releases the lease |
| `MADV_DONTNEED` on the program's code | An idle mount's resident set is 37 MiB, of which 27 are those pages | They are shared and reclaimable, so only the figure would change |

## Release 0.3.0

All figures here are counts, or CPU times from a machine with a load average of 45 to 160. [Performance](../docs/performance.md) has the timed results.

### `ls -l`

GNU `ls` 9.1 walks to each file three times: for `statx`, for `security.selinux` and for its ACL. It stops asking for an attribute after the first `EOPNOTSUPP` of a device.
613eebc gave that for ACLs, so adding them added a walk. Mounts now give it for the label, which SELinux does not use on FUSE.

| Ten `ls -lR` of 200 files | 613eebc | With ACLs | And without labels |
|---|---|---|---|
| The mount's reads | 47,200 | 70,400 | 43,800 |

The cost is that programs can no longer store or read a label through a mount. Giving `EOPNOTSUPP` only for an absent label would have kept that, but `ls -Z` would then show or hide
a label depending on the files before it.

### The lab's rate per mount

Four mounts with 13 processes each, 16 servers, 5 reads per update, no reads of old files, and 320 calls per second and mount. One run of 17 s each.

| The callers | FUSE requests per call | Readers' CPU time per call, µs |
|---|---|---|
| Own all directories | 10.0 | 257 |
| Own no ancestor of their runs | 13.2 | 280 |
| The same, with group bits of 0 on the root and the three top directories | 11.1 | 254 |

**The ACL requests cannot be removed by the mount.** `fuse_perm_getattr` discards the kernel's list before its GETATTR, no reply can restore it, and `acl_permission_check` reads it unless the caller is the owner or the group bits are 0.
An administrator can use the latter. The mount cannot: a false mode or group would reach the shared inode, and with it `chmod`'s and `chown`'s checks. Such a request is answered from a lease already, and costs
the reader about 7 µs here, which is within the noise of these runs.

**The profile is flat.** In the profile-guided build, 48% of the mount's samples are in the kernel, and 20% in context switches and wake-ups alone. No function of the mount has 3%. In an ordinary build, stack reads were 6%,
the scan of working directories and the clone of the mount for an open file about 2% together, and job IDs 1%. A request takes 26 µs at this rate and 6 to 9 µs in a loop of one caller, so we take most of the cost to be cold caches. The machine has no
hardware counters to confirm that.

| Change | Its own gain |
|---|---|
| `/proc/TID/status` stays open | Five system calls fewer for each change by a user other than root. A loop of `fgetxattr`, which reads the groups too: 25 to 27 µs per call instead of 30 to 33, in three alternating runs. Root, and so the benchmark, gains nothing |

| Server requests per cross-server operation | Count | Why they remain |
|---|---|---|
| The job's changes | 1.32 | |
| The release of an empty file's lease | 0.26 | A file with contents has the commit of its `close` instead. Removing this would speed up only the benchmark |
| Lookups, mostly of the targets of `link`, `mkdir` and the run's `rename` | 0.36 | See "Not built" |
| Attributes of files, and promotions of directories' leases | 0.08 | Not examined further |
| The pin of an opened directory | 0.05 | It keeps [the owner](bug-names-7-old-permissions.md#the-owner-of-an-open-inode) current |
| Others, such as renewals | 0.11 | |
| Sum | 2.18 | The [full-size run's](where-the-time-goes.md) 2.92 also had reads of old files, and overload |

### What prevents each target

An exact answer needs two requests per path component ([why](mount-kernel-caching.md)). An empty FUSE file system takes 19 µs per request with polling on an idle machine, and 10 µs on its caller's core, which [no scheduling reached](#scheduling-that-did-not-gain).
The floors are counts times those costs, not runs.

| Work | Target | Count | Floor |
|---|---|---|---|
| `stat` at depth 6 | 3 times as fast as 613eebc: about 100 µs | 13 requests | 244 µs, or 127 on one core. The mount is at the first |
| `ls -lR` of 200 files | 2.5 times: about 45 ms | 4,340 requests | 82 ms, or 43 on one core |
| `tar -x` of 200 files as root | 2 times: about 600 ms | 1,084 commits in sequence: create, times, owner, mode and close of each file. Another user has 642. A warm mount waits for no lookup | Not measured apart. About 4,500 requests take 85 ms of the 950 to 990 ms above, which leaves 0.8 ms per commit. The target needs 0.5 |
| Warm `import numpy, xarray` | 1.5 times the local 0.79 s | 55,000 requests, [counted earlier](comparison-with-format-4.md) | 2.3 times, or 1.7 on one core |
| `climate` on 16 mounts | 2.5 times: 21,000 to 24,000 per second | 11.5 requests per operation | [16,000](#the-floor), even if the mount's own code cost nothing |

A new mount's first `tar -x` still sent 137 to 174 lookups on a cluster of 64 shards, and its second none. The probable cause is that a shard grants a new directory's stripe only to a client that has a channel to it.

### Wrong answers that stay

names-4, names-7, names-20 and the `ESTALE` of names-9 were examined again, and have no small exact fix. One was written and dropped: `setxattr` of a file that is replaced twice could succeed on the removed inode, as `chmod` does.
But the servers check the name, the size and an ACL's format only after they have found the inode, so an invalid call would then succeed too.
