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
