# The full size, with snapshots, a quota, a backup and a purge

## Questions for separate machines

One machine holds neither billions of files in three copies nor 3,000 mounts. [The last run](full-size-0.3.0.md) had no snapshot, quota, backup or purge, and came before the latency work.

1. Do a rotation of snapshots, an incremental backup and a purge of 10 million files finish beside 60,000 cross-server operations per second from 3,000 mounts, with no failed call?
2. Where does the time go now, what is the p99 against the control, and does a healthy server on a noisy host get evacuated?
3. Does memory level off, how long do calls wait for a destroyed server, and when are its copies back?

The smallest cluster is the lab's shape: 16 servers, 100 client machines and one for the administrator's commands. A rehearsal on 4 servers and 3 other machines comes first. It checks the fault steps, and gives the disk space that a file and a change under snapshots take.

## The space

In the rehearsal a file took 63 bytes per replica, and a removed file under a snapshot 240. Two billion files would take 22.5 of a server's 23.9 GiB, which leaves nothing for snapshots and compaction. We aimed at 1.6 billion.

**We stopped at 1.37 billion.** The first fill used 64 clients per machine, and the tunnel's packets held it at 0.4 million files per second. With 6 clients and 49,152 processes per machine it reached 3.1 million, which overloaded the disks.
Compaction fell behind, shards moved, and one server had 4 GiB left at 1.3 billion. Ending the generators left their last claims incomplete, so the load's old reads cover only the first 296 million files.
A missing file first looked like a loss. In 60 incomplete claims, the missing files were exactly the claim's end.

That overload showed three things of its own, with no failed call:

| Seen | State |
|---|---|
| Update logs grew to between 1.2 and 6.3 GiB, and stayed so | [Fixed](bug-log-never-shrinks.md) |
| The server with the slowest disk followed 12 shards that it could not apply. It took 14 GiB, against a sizing of 8.5, and still 10 GiB after it had caught up. Each shard may hold 256 MiB of log and a replay; we did not profile it | Open |
| Leaders changed over 400 times, mostly for slow disks, and `status` called 14 servers `cut off` from one that was only overloaded | Open, with shards-10 |

## The run

Commit d06f8c66, in the [earlier setup](where-the-time-goes.md#setup), with servers restarted after the fill. **One run.** Root had a quota of inodes and bytes, and `snapshot rotate --keep 3` ran each minute.
No call failed and no answer was wrong. Times are seconds of the window, after 45 s of warm-up. Latencies are those of changes.

| Seconds | What happened | Per second | Median; p99 from the scheduled time, ms | p99 from the call, ms | Longest call, s |
|---|---|---|---|---|---|
| 0 to 120 | No fault. Server 0 is found slow at 87, and as fast as its peers at 124 | 60,000 | 45; 311 | 295 | 2.8 |
| 120 to 246 | The backup and the purge start. Server 4's disk is slow at 218 | 60,000 | 61; 688 | 508 | 5.3 |
| 246 to 256 | Server 9 is destroyed at 248 | 59,700 | 78; 1,245 | 1,180 | 3.3 |
| 256 to 860 | Its replacement starts at 290, and copies. Server 4's disk is slow three more times, and server 0 once | 60,100 | 53; 492 | 442 | 4.9 |
| 860 to 880 | All servers lose power at 862, and start at 865 | 59,700 | 2,228; 5,767 | 4,981 | 6.8 |
| 880 to 930 | Server 0 is found slow at 929 | 60,200 | 39; 328 | 279 | 2.2 |

| Target | 0.3.0 | Reached |
|---|---|---|
| Backup, purge and snapshots finish, with no failed call | Never run | **Met.** The backup of the busiest project copied 111,409 files in 209 s and 225 MiB. The purge removed 21 million entries in 714 s and 301 MiB: by mistake, the tree had two fills of 10 million files. 16 rotations took 0.6 to 28 s |
| A p99 of at most 3 times the control's | 8.6 times | **Missed**: 311 ms is 2.6 times the control before the run (120 ms), but 6.9 times that after it (45 ms). A light echo beside the load had 46 ms |
| No call over 2 s without a fault | 7.9 s | **Missed**: 2.8 s, while server 0's shards moved, and 1.5 s before that. Beside the backup, 5.3 s |
| The same for a destroyed server | 4.4 s | **Missed**: 3.3 s. The 10 s before it had calls of 4.6 s, so this run cannot separate the two either |
| All copies back in 600 s | 745 s | **Met at this size**: 419 s after the loss. In proportion, 2 billion files would take about 590 s |
| Flat memory | 5.1 to 8.2 GiB; 47 to 61 MiB | **Not flat, but within the sizing**: a median server grew from 1.2 to 4.0 GiB, and a mount from 44 to 56 MiB. Both caches were still filling: see [below](#the-bound-of-memory) |
| Power loss | | `scripts/check-acknowledged-changes` made 432,887 changes around it on 400 mounts, and found each. The rate was back 3 s after the start |
| fsck after the run | | Clean, in 208 s |

**The purge waited for 340 of its 714 s.** It removed 55,000 entries per second when it ran. After any shard changes its leader, it waits for the open lease term, and between seconds 546 and 792 handovers came less than a term apart.
**Slow rotations** are attempts of the cut that time out: by reading, as with one slow link, which was fixed after this run.

**Slow servers are detected on these machines.** All three detections named server 0, from which its host took 2.7 of 8 cores, and no other server was evacuated. It recovered within 81 s each time, and most copies that had started were discarded.

## The bound of memory

Memory follows the leases of cold reads, which a shard limits to 750,000 and a mount to 524,288. The run ended with 2.5 of a server's 3 million, and its mounts had read too little to come near their limit.
So we filled both on one machine, after the run: one shard with 6 million files and `--store-cache-mib 128`, and two mounts with `climate --old-reads-per-update 50`, which read 1.65 million old files in 12 minutes.

| Minute | 0 | 1.5 | 3 | 4.5 | 6 | 9 | 12 |
|---|---|---|---|---|---|---|---|
| Leased keys, thousands | 322 | 802 | 773 | 774 | 789 | 788 | 797 |
| The server, MiB | 866 | 736 | 748 | 760 | 760 | 758 | 758 |
| A mount, MiB | 42 | 139 | 177 | 197 | 200 | 204 | 205 and 209 |

The server is flat once its leases are at the limit. A mount levels off near 200 MiB, and still gained 1 MiB per minute, which we did not trace.

## Where the time goes

Seconds 0 to 120: 7.2 million cross-server operations in 59 million calls. The hosts differ between runs, and these took less CPU time, so only large differences mean something.

| | 962905ff | d06f8c66 | Limit of this hardware |
|---|---|---|---|
| The job at the lab's rate, s | 120 | 120 | 26, by the [echo's capacity](where-the-time-goes.md#the-table). Saturation was not measured again |
| A change from its call: median; slowest 1%, ms | 57; 557 | 45; 295 | 8 on the idle network: five one-way trips of 1.5 ms, and an fsync |
| Requests per cross-server operation | 2.76 | 2.2 | 1.46 |

| Phase, on the client machines | Half | 90% | Last | Long tail |
|---|---|---|---|---|
| Starting 30 mounts, s | 0.8 | 0.9 | 1.3 | 0.4 |
| Set-up of the jobs, s | 31.5 | 32.7 | 33.5 | 0.8 |
| Exit after the window's end, s | 0.5 | 0.6 | 1.3 | 0.7 |
| A machine's p99 of changes, ms | 295 | 311 | 410 | 99 |

| Cores of 8, on the median machine | Computing | Sending: tunnel and kernel | On disk | Taken by the host | Idle |
|---|---|---|---|---|---|
| Server | 1.5, of which the event loop 0.75 | 1.8 | 0.3 | 0.3; 2.7 from the worst | 3.7 |
| Client | 2.1 mounts, 0.8 callers | 0.4 | 0 | 0.25; 3.4 from the worst | 4.6 |

Over the whole run, the median `mkdir` took 132 ms, a create 32, a rename 52, a link 56, a `stat` 0.5 and a cold one 41. An fsync took 0.6 ms, and a request 33 ms inside its server.

**A server handles 19,500 packets per second inward and 16,200 outward** on its own interface. The earlier 70,000 were TCP segments that included the tunnel's own, as suspected.

**Why the last ones were last.** The three servers with the slowest requests (41 to 54 ms, against 26 on the fastest) lost 1.6 to 2.7 cores to their hosts, and a change waits for each copy of its shards.
Client machines now differ little, so the tail is the servers'. Two of those three were never evacuated: their delays stayed within the network's own tail. What stands in the way is that a commit [waits for all three copies](commit-quorums.md).

This took 411 core-hours: 5 for the rehearsal, 60 for the fill and its repair, 338 for the mounts and 8 for fsck.
