# A cold path in one request

## Problem

At full size a cold `stat` took 154 ms, and `mkdir` and the move of a run directory set the p99 of changes. Each uncached name was a request, and on a mount each directory's
lookup also waited for its permissions from another shard.

## Counts

Hops and requests for `/top/a/b/c/file` with only `top` cached and each entry on another server. From the simulator's virtual time (`path_walks.rs`), with format 5 as "before".
The first range is without and with the file's inode on a further server.

| Caller | Directories | Before | After |
|---|---|---|---|
| A mount's `stat` | Single | 14 to 16 hops, 4 requests | **6 to 7 hops, 1 request** |
| | Striped, and each entry's shard has a stripe of its child | 8 to 10, 4 | 6 to 7, 1 |
| The library's `stat` | Either | 8 to 10, 4 | 6 to 7, 1 |
| The library's walk to the parent, before a change | Either | 6, 3 | 5, 1 |
| The library's `stat` of `c` | Single | 8, 3 | 6, 1 |
| | Striped | 10, 3 | **11**, 2 |

Commands send the library's requests, through the socket or directly. Python lets the kernel resolve the directories, so by its code it takes a mount's walk and then one request for the last name. The limit is 5 hops; the sixth is the return through the first shard.

On 16 servers with 64 shards, round trips of 10 ms and a loaded machine. Medians of 30 calls through a mount that has used the cluster before, one run each:

| Call | Before: ms; queries | After |
|---|---|---|
| `stat`, single directories | 103; 4.2 | 38; 1.4 |
| `stat`, striped directories | 124; 7.1 | 35; 1.8 |
| `mkdir`, single | 178; 4.9 | 92; 2.8 |
| `mkdir`, striped | 289; 7.1 | 79; 2.5 |

`climate` through mounts, in queries per cross-server operation: 1.08 before and 0.92 after in the first 45 s, and 1.14 and 0.91 in a second pair. After a warm-up of 100 s,
lookups are 0.565 before and 0.47 after. Latencies on that machine, with a load average of 50 to 250, showed nothing.

## Design

A step of a walk only grants leases, and the client reads them as it would any others. So symbolic links, `..`, snapshots and errnos needed no code on the servers.

| Case | What happens |
|---|---|
| A grant arrives after its revocation | Both have numbers of one counter, so the grant is void, as with a participant's grant |
| A middle shard changes its leader, or its leader lease lapses | The grant names the old attachment. Its timer starts at the request's send time, and ends within the leader lease |
| An absent name; a file or symbolic link | It is granted, and the walk ends. The library sends a new hint for a link's target; a mount does not |
| `..` | The hint ends before it |
| A directory that the caller may not search | Only its permissions are granted. So a mount sends the caller's groups with a hint |
| A locked or contended key | The walk ends. If it is the first name, none starts: the client would repeat it over leases that it has |
| A shard that is unreachable, that the client suspects, or to which it is not attached | The walk ends before it, without a wait |
| A shard that has just stopped | The reply leaves after one fetch timeout, with the earlier steps' grants. With a right hint, the caller needs that shard next anyway |
| Work | At most 16 names and 17 steps, each with one read. A longer path takes another request |

| Option | Why not |
|---|---|
| Each shard sends its grant to the client: 5 hops, and the first name never waits | One packet and one bare ACK for each name, as before, and the client needs a table of pending walks. Packets limit the large network. Not built |
| The grants travel with the request, and only the last shard responds | One stopped shard loses all of them, and each following lookup waits for the timeout again |
| The reply has results, which need no lease | It would help a new client, such as a command with its own credentials, which is attached to no shard and so gains nothing. A mount cannot prove that its next LOOKUP belongs to the same call. Not built |

**A mount** reads the path from `/proc/TID/syscall` and `/proc/TID/mem`, on a pool thread and for at most 20 ms, because that can fault into the mount itself. It does so only for a name without a lease
whose stack shows `link_path_walk`. Without stacks, it skips a directory in which the thread's last such read found no further name, and asks for each directory's stripe too: 2 queries instead of 9 for eight directories.

| `scripts/measure-mount`, warm, two alternating runs | The mount's reads before | After |
|---|---|---|
| 10,000 `stat` | 131,241; 130,731 | 130,225; 130,738 |
| Ten `ls -lR` | 43,998; 43,982 | 43,980; 43,996 |
| `tar -x` | 4,775; 4,791 | 4,832; 4,812 |

Their times were within that machine's noise of 20%.

## The fetch timeout

It was 20 ms. It is now four times the median of the last round trips to up to seven distinct peers, from 20 ms to a quarter of the lease term, and each response restarts it. A timeout counts as a sample, so
it grows although the late responses are dropped. At round trips of 60 to 120 ms, no lookup brought the permissions before; now all do from the third on. This works in format 5 too.

**Wrong guess:** the 0.04 `GetPermissions` per operation were taken for such timeouts. A trace showed that they are the pin of `opendir`, which needs a lease on the inode, while `mkdir` granted only stripes.
`mkdir` now grants that too, on the owner shard: 100 times `mkdir` and a listing take 31 queries instead of 131. Its share of `climate` was not measured.

## The lookup of a new name stays

Trial dc661a12, revert 6357b62f. Answering `ENOENT` for the target of `mkdir`, `mknod`, `symlink` and `link` saved 0.07 lookups per operation beyond the hints (0.271 and 0.204 of absent names, one run each).
It gave another errno than the local file system in 55 of the 192 cases of `uncached_target_gives_the_errno_of_the_local_file_system`: `EACCES`, `EROFS`, `EPERM`, `EXDEV` or `ENOENT` for `EEXIST`.

A mount could check the mode, a trailing slash, and with some effort the caller's mount table. It cannot check a security module, whose hooks run between the lookup and the request.
A root process that restricts itself with Landlock shows the same `/proc/TID/status` and `/proc/TID/attr` as before, and its `mkdir` of an existing name then gave `EACCES`. So on a kernel with Landlock no caller's checks can be proven to pass.
For a rename's target, the skip would also hide the replaced inode from those modules.

## What stands in the way

| Lookups per cross-server operation that an exact errno needs, from the workload's mix | Count |
|---|---|
| The new name of each link, which a `stat` often asks for first | 0.26 |
| The new names of `mkdir` and of the run's move | 0.07 |
| `stat` of old files | 0.13 |
| Sum; measured | 0.46; 0.47 |

So `mkdir` and the move are one lookup and one commit, also below a cold project directory.

## A tester's attempt

About 41,000 path and file calls on root's and a user's mounts matched tmpfs, through kills, pauses, `mount --restart`, finalization and `set-shards`. One lead remains: the hint's read takes `PATH_MAX` bytes, and so faults in the page after the path.
If that is an untouched mapping of a file whose data servers are down, a thread of the mount waits there. The caller was not delayed on Linux 7.3, but a kernel that holds `mmap_lock` meanwhile might block its `mmap`. Reading page by page would avoid that.
