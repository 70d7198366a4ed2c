# Independent check of 0.3.0: metadata, contents, redundancy and overload

A tester (a model) that wrote none of the code listed the promises of the brief and the manual, recorded clients' calls under faults, and checked the records.
It found no lost data. It found three wrong answers and one slow repair, which are fixed. Some calls exceeded its limit on waits, and the rate under overload missed its limit.

## Promises

The brief states P1 to P5. [Semantics](../docs/semantics.md#promises) repeats them and adds P6 and P7. P8 is from the design; the [manual](../docs/architecture.md#overload) says that overload makes calls wait and causes no recovery.

| | Promise | Check |
|---|---|---|
| P1 | An acknowledged change survives crashes and restarts | After a final power loss of all servers, a new client reads everything, as part of the history |
| P2 | A change is applied on all its servers or on none; link counts match | The same, and `fsck --compare-contents` |
| P3 | Operations are linearizable, errors included, and no rename makes a cycle. A listing shows one instant | A search for a linearization against a POSIX model. Listings of 2,500 names during renames. Path walks and permission checks during exchanges and `chmod` |
| P4 | A retry with the same request ID applies a change at most once | Two clients submit one request with timeouts from 0.5 ms, and again up to 15 s later |
| P5 | Calls that need no unreachable server keep succeeding. An unresponsive client delays other nodes' namespace calls by one lease term | With one replica, calls on other shards neither fail nor wait 5 s. The same for namespace calls beside a paused or cut-off client |
| P6, coherence | A read or `stat` sees each write or truncation that has returned. A refused write is never applied. Appends and locks hold across nodes | Each read equals a state of the file during that call: through the block cache, the kernel's pages, `sendfile`, read-only mappings, `stat` and `lseek`. Reads from the block cache are atomic. Appends occur once, and no two lock holders read one count |
| P6, durability | What `fsync`, `close` or `syncfs` confirmed is durable, and no earlier write replaces it. A write that has returned has its space | All files are read after the power loss, in one scenario with all clients killed too. Files of nodes that were unresponsive for over 66 s are overwritten or read |
| P7 | Losing one server or disk, or starting on an old disk, loses nothing and fails no call. With six servers, so does losing two. Repair is automatic | No call fails or waits 5 s. All copies are back within 60 s of the fault's end |
| P8 | Overload costs only waiting | At four times the peak rate: no failed call, change of the map or recovery; at least 70% of the peak; normal latency afterwards |

The limits of 5 s, 60 s and 70% are the tester's, and were set before the first run.

## Method

The cluster has 6 metadata and 3 data servers with default settings, so cross-server changes use late votes. Each node has a network namespace, and each server an ext4 file system on a loop device.
The clients are two mounts by root, one by the calling user, two library clients, and one client of a mount's socket. Callers are root in some scenarios and user 1000 in the others. `climate` runs beside them, except on full disks.
The overload and expiry scenarios have 4 and 2 servers, and mounts by root only.

| Scenario | Faults | Count | Calls |
|---|---|---|---|
| Metadata | One server: kill, power loss, pause, SIGTERM, frozen disk, seven kinds of partition, orphan record | 16 | 399,035 |
| Data | The same on a data server, with five kinds of partition | 11 | 342,718 |
| Disks | Old and empty disks of both kinds of server | 11 | 214,466 |
| Double | Two metadata servers within 1 s | 13 | 163,165 |
| Overlapping | Two to four servers, or a kill or power loss of all | 34 | 195,950 |
| Orphans | An orphan record, and then a power loss of up to five other servers | 28 | 127,510 |
| Links | Single clients lose single servers, while another server fails | 68 | 201,418 |
| Clients | Paused and cut-off mounts and library clients, also during a failover | 23 | 225,451 |
| Full | Another program fills disks below the reserve, or completely | 7 | 246,041 |
| Filled | The load itself fills the data disks | 2 | 185,831 |
| Isolation | One server, with one replica | 7 | 178,922 |
| Blackout | All servers lose power under load, and all clients end | 1 | 56,897 |
| Moves | None: all nodes move a few directories into each other | 1 | 58,890 |
| Expiry | Three mounts with buffered writes are paused, cut off and killed for over 66 s | 4 | 576 writes |
| Overload | 40,000 processes, with the servers on two CPUs | 1 | 33,225 |

The counts are of one pass at 6766e61b, and of 962905ff for *filled*. Most include the final power loss. All runs, from 184bbd76 to 110c5da0, had about 670 faults and 9 million recorded calls.
Other work loaded the 32-core machine, to a load average of 36 to 171.

A *power loss* cuts the network, shuts the file system down without a flush of its journal, and replaces the network stack. For an *orphan record*, a leader first loses its links to one shard's followers for up to 250 ms.

**The checks can fail.** Each of 26 altered records was rejected. Servers whose `fsync` was replaced with an empty function failed the blackout, because the data servers could no longer open their indexes. So the modelled power loss does discard unsynced writes.

## Finds

| Find | Trigger; control | State |
|---|---|---|
| Readers saw a write that then gave `ENOSPC`: its bytes on the same mount, its size on others | 203 wrong results beside 400 refused writes; none between the writes | Fixed in cf9850bb. None in 640 refused writes, also across holes and with `--sync` |
| A legal rename gave `EINVAL`, on any mount, after a rename whose source another node had exchanged | 2 of 9 trials; 0 of 9 without the exchange | Fixed in 8fd689df: 0 of 9 |
| On an ordinary user's mount, `mkdir` gave `ESTALE` while other nodes removed that name. The records also had it from `unlink`, `link` and `rename` | 26 of 1,389 calls; 0 of 5,604 on root's mount | Fixed in 686509e3. None in the script, or in five later runs with such a mount |
| After a data server's outage of 6 s, busy files stayed at one copy for 40 s to over 60 s | Three of four runs. Smaller scripts did not repeat it | Fixed in c9e2895f. The worker's removals of copies in one scenario fell from 57 to 0 |
| On an ordinary user's mount, renames in directories that other nodes move take seconds, and delay that mount's other calls | 3.1 s, and up to 10.1 s in the records; 0.13 s on root's mount | Open, and a known issue. It fails the 5 s limit in *metadata* and *moves* |
| `AT_STATX_DONT_SYNC` can give a placeholder as a file's inode number | Once | Now in the manual. The recorder repeats such a call without the flag |

## Other missed limits

| Limit | Result |
|---|---|
| 70% of the peak rate under overload | 76% at a load average of 80. 66% at 36, with a raised priority for the servers. 46% at 135 to 170. The peak is from a smaller namespace and 2,048 processes, and the cause of the difference was not examined |
| No change of the map, and no recovery, under overload | Held in the first two of those runs. In the third, a server left its sets because its disk was slow, and 3,959 recoveries started. Other work shared its CPUs and disk, so that run does not show which load caused it |
| 5 s, when a metadata server loses all its clients but not its peers | 4.4, 4.6, 5.1 and 5.5 s. Its detection takes about 3 s, and the handover 1 s |
| 5 s, after two power losses 1.3 s apart | Two listings took 5.1 s, at a load average of 155 |

No call failed in those runs. The first and third limits have [a later diagnosis](overload-rate-0.3.0.md).

## Wrong guesses

- The false `EINVAL` seemed to need a user's mount. It needed a cached target, whose `ESTALE` the kernel answers by repeating only that lookup.
- The slow repair seemed to need truncations, or files of several stripes. Its owner found the cause: a step planned with a view of the servers from before its wait.
- The recorded load first had a fixed length, and ended before the last faults of slow runs. It now lasts until they have ended.

## Not covered

- Torn or reordered sectors, failed `fsync`, damaged blocks, slow disks, packet loss and delay, and clock jumps. Device-mapper was not available.
- No counter shows late votes or orphans, so the runs do not prove how many occurred.
- `msync` and writable mappings, `fcntl` locks, hole punching, ACLs, a mount's restart, and the loss of a client machine's page cache.
- Snapshots, quotas, evictions, upgrades and administrative commands.
- More than 6 metadata servers, separate machines, and other kernels than 7.3.
- Overlapping writers were checked only for blocks of 4 KiB and appends.
