# The full size and 64 servers, for 0.3.0

## Questions for separate machines

[The first full-size run](where-the-time-goes.md) lasted a minute, before the mount's speed work, and its faults were under library clients. One machine holds neither 2 billion files nor 64 busy servers.

1. Do 64 servers with three replicas reach three times the rate of 16? The smallest cluster has 64 servers of 4 cores, since the tunnel starves the event loop on 2, and half as many cores for generators.
2. Do 3,000 mounts hold 60,000 cross-server operations per second on 2 billion files for over 10 minutes, with flat memory, through fsck, a destroyed server and a power loss of all servers? One load of 15.5 minutes covers all of them,
   because each minute costs 15 core-hours.

## 64 servers against 16

Commit 184bbd76, default settings, machines of 4 virtual cores. Each run had a new cluster with 20 million files, and 256 library clients on 32 further machines in a closed loop, with 3,072 processes per server and a window of 20 s.
The 32 busiest projects had a stripe on every server. No answer was wrong, and fsck was clean after each run.

| In the order of the runs | Cross-server operations per second | p99, ms | A median server's cores: Varve; tunnel and kernel; taken by the host; idle | Its TCP segments per second | Its iterations per second |
|---|---|---|---|---|---|
| 16 servers | 193,000 | 610 | 1.4; 1.3; 0.3; 0.9 | 80,000 | 172 |
| 16 other servers | 204,000 | 680 | 1.4; 1.3; 0.3; 0.8 | 79,000 | 165 |
| 64 servers | 415,000 | 1,343 | 0.9; 1.3; 0.5; 1.2 | 68,000 | 92 |
| 64 servers | 437,000 | 1,081 | 0.9; 1.3; 0.4; 1.2 | 71,000 | 99 |

**The ratio is 2.1, against a target of 3.** One replica had reached [3.0](scale.md#from-27-to-3-times). A server of 64 sends nearly as many packets as one of 16, for half the operations: it has 63 peers and as many clients,
so a packet carries less, and pacing has already doubled its period. Its CPUs are not the limit. The tunnel's packets are, and the slowest machine, from which the host took 2.6 of 4 cores. In the first run of 64, such a server was twice taken for
unresponsive and lost its two shards. Queries also rose from 0.3 to 0.85 per operation; we did not find out why.

What we would try next: a new directory's stripes on few servers that already share shards, so that fewer pairs of servers talk. A physical network may not need that.

Mistakes: two further runs of 64 never reached their window, because we had allowed too little time for the fill and the set-up, so each size has two runs instead of three. One slow generator missed the window in the last three runs, which therefore had 248 clients.
This took 104 core-hours.

## 3,000 mounts on 2 billion files

Commit 962905ff, in the [earlier setup](where-the-time-goes.md#setup): root's mounts, 5 reads and 0.1 old reads per update, `--store-cache-mib 4096`. **One run.** No call failed and no answer was wrong.
[Performance](../docs/performance.md#full-size) has the summary. Times are seconds of the window, after 45 s of warm-up. Latencies are those of changes.

| Seconds | What happened | Per second | Median; p99 from the scheduled time, ms | p99 from the call, ms | Longest call, s |
|---|---|---|---|---|---|
| 0 to 120 | No fault | 60,300 | 59; 819 | 557 | 7.9 |
| 120 to 186 | fsck starts | 60,100 | 86; 1,245 | 1,114 | 7.8 |
| 186 to 196 | Server 9 is destroyed at 187. Its shards have new leaders within 2 s | 60,100 | 131; 1,507 | 1,376 | 5.1 |
| 196 to 600 | Its replacement starts at 244, and copies | 60,100 | 102; 1,245 | 983 | 8.4 |
| 600 to 840 | fsck and the last copies go on | 60,100 | 78; 2,032 | 1,245 | 10.3 |
| 850 to 870 | All servers lose power at 856, and start at 859 | 35,300 | 5,767; 9,437 | 6,554 | 10.9 |
| 870 to 930 | The backlog falls | 67,800 | 6,554; 14,156 | 1,442 | 7.1 |

| Target | Reached |
|---|---|
| 60,000 for 10 minutes | **Met**, for 14 minutes. The fsck and the rebuild shared 12 of them, to save 120 core-hours |
| A p99 of at most 3 times the control's | **Missed**: 1,311 ms against 153 ms after the run, or 8.6 times. A light echo beside the load had 309 ms. The control before the run is missing, because we started its script too late |
| Flat memory | **Missed**: a median server grew from 5.1 to 8.2 GiB, by 0.35 GiB per minute at first and 0.08 at the end. Its leased keys rose with the cold reads from 0.4 to 2.7 million, and would stop at 3 million. A mount grew from 47 to 61 MiB |
| A destroyed server: no call over 2 s | **Not shown**: 4.4 s within 5 s of it. Calls without a fault took up to 7.9 s, so this run cannot separate the two |
| All copies back in 10 minutes | **Missed**: 11 of 12 after 505 s, and the last after 745 s |
| fsck to its end | Clean after 919 s, of which 810 were under the load, through both faults. A second one, after the run, was clean after 398 s |
| Power loss | The first changes completed about 2 s after the start, and 50,000 per second after 6 s. `scripts/check-acknowledged-changes` made 124,033 changes around it on 400 mounts, and found each on the servers. `climate` checks its own only by later calls |
| Cold `stat` | 154 ms in the median, over the whole run |

Only the logs and 3 GB of old tables were on the volume that loses unsynced writes.

**The last copy was slow.** Until the server had eleven shards, four copies ran at about 15 MB/s each. Then it received its four leaderships back, and the last copy fell to about 4 MB/s, probably because a copy takes only what clients leave.
The power loss interrupted it, and it resumed. Returning no shard before the last copy has ended should meet the target; we have not built that.

**A file takes half as much space again as at 8318f3ed:** 64 bytes in each replica instead of 43. We noticed it when the disks were nearly full. The likely cause is the [position of each entry](snapshots.md) in its inode, which has 8 random bytes; we did not measure it alone.
To leave room, we moved those old tables to the log's volume, behind symbolic links. The fill, by commit 184bbd76, took 23 minutes.

### Where the time goes

Seconds 0 to 120, against the first run's minute. The hosts differ, so small differences mean nothing.

| | 8318f3ed | 962905ff |
|---|---|---|
| A change from its call: median; p99, ms | 82; 1,507 | 57; 557 |
| The control after the run, p99, ms | 274 | 153 |
| Requests per cross-server operation | 2.92 | 2.76 |
| Cores of a client machine's mounts; callers; idle | 3.2; 0.8; 3.0 | 2.3; 1.0; 3.4 |
| Taken by the host from the median client machine; from the worst | 0.6; 4.3 | 1.2; 4.9 |
| Cores of a server's Varve; tunnel and kernel; idle | 1.8; 1.7; 3.4 | 1.5; 1.8; 3.8 |
| Set-up of the jobs: half; 90%; last, s | 37.7; 39.1; 41.0 | 35.2; 37.7; 40.3 |

Nothing is saturated. A client machine's p99 correlates at 0.83 with the CPU time that its host took. The median is still 15 round trips of the idle network, and a server still handles 70,000 packets per second each way in a tunnel that moves about 100,000.
What stands in the way is that tunnel and those hosts; the next measurement needs a physical network. The rate at saturation was not measured again.

This took 440 core-hours: 82 for the fill, 340 for the mounts, and the rest for fsck.
