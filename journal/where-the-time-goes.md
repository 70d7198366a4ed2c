# Where the main job's time goes at full size

## Questions for separate machines

One machine cannot hold 2 billion files in three copies, 3,000 mounts or their packets.

1. With 16 servers, 2 billion files and 3,000 mounts at 60,000 cross-server operations per second, what do calls wait for, and which machines are last?
2. What gives way first above that rate: the servers' CPUs, their disks, the mounts or the network?

A rehearsal on four servers and two client machines came first, and gave the rate and the bytes of the fill.
While the filled servers existed, we also ran fsck and destroyed a server.

## Setup

Commit 8318f3ed with the generator's fix below, an ordinary release build, late votes on, default settings but for `--store-cache-mib 4096`. 16 servers with three replicas held 2.0 billion files and 100 million
directories, in 16 GiB each. 100 further machines each ran 30 mounts and 400 processes of `climate`, as root, with 5 reads and 0.1 old reads per update. All machines had 8 virtual cores on shared hosts,
and the network was a tunnel in user space. `scripts/run-lab-node` ran each machine, and `scripts/summarize-lab-run` made the figures. **Each is from one run.** No call failed and no answer was wrong.

## The table

The job is one minute of the lab's load, after 30 s of warm-up: 3.68 million cross-server operations in 30 million calls.

| | Measured | Limit of this hardware |
|---|---|---|
| The job at the lab's rate | 60 s: 61,400 per second, with some backlog of the warm-up | |
| The job at saturation, from the rate of 20 s at 240,000 offered | 39 s: 95,000 per second | 13.4 s (1) |
| A change, from its call: median; slowest 1% | 82 ms; 1,507 ms. In the last 45 s: 74; 950 | 8 ms on the idle network; 14 and over 134 on the loaded one (2) |
| A change, from its scheduled time: median; slowest 1% | 90 ms; 7,602 ms. In the last 45 s: 78; 4,719 | The same |

| Phase, on the client machines | Half | 90% | Last | Long tail |
|---|---|---|---|---|
| Filling 2 billion files, on six of them | 1,138 s | 1,173 s | 1,173 s | None |
| Starting 30 mounts | 0.7 s | 1.0 s | 2.7 s | 1.7 s |
| Set-up of the jobs | 37.7 s | 39.1 s | 41.0 s | 1.9 s |
| Exit, after the timed window's end | 0.6 s | 0.8 s | 1.2 s | 0.4 s |
| A machine's p99 of changes, from their scheduled time | 2.0 s | 4.9 s | 15.3 s | 10.4 s |

| Step of a job, from its scheduled time, ms | `mkdir` | Create | Rename | Move the run | Link | Unlink | `rmdir` | `stat` | Cold `stat` | List |
|---|---|---|---|---|---|---|---|---|---|---|
| Median | 203 | 56 | 84 | 162 | 91 | 91 | 171 | 1.2 | 173 | 9.8 |
| Slowest 1% | 8,094 | 7,307 | 7,373 | 8,159 | 7,373 | 7,537 | 7,602 | 7,176 | 8,323 | 7,242 |

| Share of all cores in the timed window (3) | Computing | Sending | On disk | Waiting for the host's CPU | Idle |
|---|---|---|---|---|---|
| Servers | 22% | 21% | 3%; the disk is busy for 21% | 13% | 43% |
| Client machines | 40% mounts, 10% callers | 7% | 0% | 12% | 37% |

| What a change's mean 161 ms are spent on | ms |
|---|---|
| Inside servers, with its lookups and the close after a create (4) | At most 93 |
| Of that, an fsync | 0.9 |
| Each round trip to a server, by an echo beside the load | 13.6 (median 5.4, p99 134) |
| Computing in the mount and the kernel, mean of all calls | 0.8 |
| The rest, not separated: further round trips for lookups, the client's spacing of packets, and run queues | At least 54 |

1. A bare TCP echo from 3,000 clients was answered in full at 400,000 requests per second, with a p99 of 1.3 s. A cross-server operation needs at least 1.46: 1.33 changes and 0.13 cold reads. Varve sent 2.92.
   At today's cost per operation, the client machines' CPUs allow 107,000 per second, and the servers' 143,000.
2. Five one-way trips and an fsync: to the coordinator, to the participant, to its follower, back to the coordinator, and to the client. The echo's median round trip was 2.9 ms without the load.
   As the control, its p99 at 11,000 requests per second and server was **1,774 ms** before the run, just after the machines' start, and **274 ms** after it. Earlier machines gave 16 to 27 ms.
3. From `/proc/stat` and each thread's `schedstat`. Sending is the tunnel's processes and the kernel's threads. The rows exceed 100%, because a thread's time includes some that the host took.
4. The sum of `operation_seconds`, per changing call.

## Why the last ones were last

- **Slower machines.** The host took 2.8 to 4.3 of the 8 cores from four of the five slowest client machines, against 0.6 from the median one. That correlates with a machine's p99 at 0.75, and with a server's
  mean request at 0.87. Work was even: the busiest server had 6% more changes than the median one. The mounts' own 320 cores are probably part of what overloads the hosts.
- **Waiting for others.** The fastest server's mean request still took 33 ms, against 58 on the slowest. `mkdir` and `rmdir` wait for all 16.
- **A cold start.** All 3,000 mounts connect and fill their caches at once. The rate was a quarter too low for the first 15 s of the warm-up, and the backlog lasted until second 15 of the window. The longest call, 10.4 s, fell into that time.
- **No fault.** No leader changed. Two servers left in-sync sets for 3 to 4 s, for lag.

## What follows

| Observation | Work |
|---|---|
| Servers mostly wait. Their event loops run 250 iterations per second and are busy for 39%, because pacing stretches the period to 4 ms on a network with a long round trip. With 80 library clients, the median change still took 48 ms | Shorter periods [gain nothing](#pacing-on-separate-machines) |
| Client machines compute: 640 µs in the mount per call, 70% of it in the kernel, with much polling and many wake-ups | Fewer FUSE requests, and no polling on busy machines |
| Mounts send 2.92 requests per cross-server operation, the library 1.9 in [earlier runs](lab-run.md). Servers counted one more change per create, probably for its close | Remove those requests |

## fsck and a lost server, at 2 billion files

80 library clients on five machines offered 60,000 per second for 7 minutes. fsck started at second 30. Server 9 was destroyed at second 94, and replaced with an empty disk at second 203.

| | |
|---|---|
| fsck | Clean after 420 s, through the loss of that server |
| The longest call at the loss | 1.4 s. Before it, one took 3.2 s, at the start of fsck |
| All 12 copies rebuilt, 16 GiB | 238 s after the new server's start |
| Completed | 60,012 per second, with a p99 of 315 ms |
| A server's memory | 4.1 GiB in the lab run, and up to 6.7 GiB here, with a cache of 4 GiB. **It was not yet flat.** Leased keys doubled to 1.8 million per server in 4 minutes of mounts |
| The fill | 1.7 million files per second. Compaction used both of its threads, and the rate fell by a tenth from the first third to the last |

After a takeover, a shard scans all its inodes for files that lack a copy. Four shards of 31 million files had not finished after 5 minutes, with two takeovers each.
The pacing explains that: a pause of 10 ms after each 1,024 inodes adds up to 303 s, and each takeover starts again. Files in the repair queue do not wait for the scan.

Leased keys are limited to 750,000 per shard, so they would have stopped at 3 million.

## A gateway

One run each, 6 or 8 s, round trips in ms. The network was too noisy to decide, and the echo with one connection per client lost 2% of its replies at the higher rate.

| Echoes per second and server | TCP to each server: median, 90% | TCP to one server | UDP |
|---|---|---|---|
| 11,000 | 2.9, 25 | 2.1, 15 | |
| 25,000 | 15, 413 | 4.9, 297 | 4.4, 60 |

## The generator

In the rehearsal, calls on mounts came in bursts: 470 to 730 per 100 ms, with 16 to 34 runnable threads on a machine that was 40% idle. Each thread had its own schedule, and they drifted into phase
while the estimate of the cross-server share settled. A slow call also delayed its own process's next one, although 399 others were idle. The threads now share one schedule.

## Machine time

245 core-hours: 4 for the rehearsal, 62 for the fill, 150 for the mounts, and 29 for fsck and the rebuild.

## Pacing on separate machines

Question: does the stretch of the servers' period to 4 ms cause the wait at 60,000 per second, and what does a shorter period cost at saturation? Loopback has neither the round trip nor the limit on packets.
The smallest cluster that has both is the 16 servers, with 3,000 library clients on 12 machines of 4 cores.

Commit 8318f3ed with switches, 20 million files, the lab's reads. One load ran throughout, and the variants alternated every 14 s; each figure covers the last 11 s. No call failed, and fsck was clean.

| Variant | At 60,000: median / p99 of changes from the call, ms, in three rounds | Iterations; TCP segments sent per server and second | At 240,000 offered, two rounds |
|---|---|---|---|
| **Unchanged** | 37 / 90, 31 / 66, 30 / 70 | 380; 55,000 | 200,000, 214,000 |
| No stretch: periods of 1 ms | 37 / 164, 35 / 295, 35 / 344 | 1,470; 82,000 | 186,000, 198,000 |
| That, with 10 µs per system call and a queue of log batches | 51 / 279, 37 / 360, 31 / 377 | 1,840; 86,000 | 167,000, 196,000 |
| Peers every 1 ms, clients every 4 ms | 47 / 279, 39 / 311, 39 / 377 | 87,000 segments | 183,000, 166,000 |
| 10 µs per call, and a stretch by the round trip's excess alone | 45 / 131, 32 / 106, 33 / 111 | 1,440; 80,000 | 217,000, 222,000 |
| That, and clients never space their packets | 35 / 119, 32 / 197, 32 / 86 | 1,550; 80,000 | 201,000, 223,000 |

**The guess was wrong.** We had counted a peer's packets as few beside the clients'. Shorter periods add half as many packets again, the tunnel queues them, and the median stays where it was while the p99 rises up to fivefold.
The stretch stays. What stands in the way on this network is the cost of a packet: the median is 10 to 12 round trips of the idle network, and no variant moved it. A physical network may answer differently.

The same servers carry twice as much from library clients as from mounts. The runs also differ in their hosts, and in a hundredfold count of files, so we do not know each cause's share. This run took 32 core-hours.
