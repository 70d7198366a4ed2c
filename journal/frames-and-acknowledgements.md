# Frames between servers, and TCP acknowledgements

## Problem

With four shards per server, a frame between two shards holds one or two messages, and [late votes](late-votes.md) add two messages per participant. Each frame had its own length,
queue entry and copy, and each early frame a stamp of 40 bytes and an allocation. With many clients, 44% of their packets were bare TCP acknowledgements.

## Frames

| Change | Effect |
|---|---|
| All messages that are queued for a server's commit connection share one frame of up to 64 KiB | 4 bytes, a table lookup and a copy less per message |
| A stamp names the version of its set of replicas. The set travels once per connection and change | About 35 bytes less per early frame. The leader lists its replicas once per batch instead of once per frame |
| A held frame of up to 128 bytes is stored inline | No allocation for a proof or a usual vote |

A receiver that lacks the set of a stamp waits for the leader's announcement, so a lost set costs time only.

Together, in `varve-sim overload overload` with 8 servers, peer bytes per operation fell from 2,727 and 2,851 to 2,622 and 2,715 at the usual load, and from 2,140 to 2,073 when saturated.
Latency and rate did not change. The three were not measured apart, and their CPU time was not measured: the machine had a load average of 100 to 250, and no counter of instructions.
In a profile from before the change, the functions that they shorten had about 3% of all samples.

**Not built: the lease request inside the record's message, and the grant inside the vote.** They already share a frame with these. Merging would save a tag and a sequence number each, about 18 of 2,600 bytes
per operation. A participant logs the received bytes of a record, so it would also need their offset. Removing all confirmations, which are as many messages, had gained nothing measurable in a trial.

The new frames changed the simulator's random latencies, and a test of snapshots then had a transaction of its set-up in doubt. That showed a needless wait. When a coordinator dies, each participant delays its
recovery by 100 ms for each one with a lower index. If the first has the outcome, it starts none, so the others only waited. They now ask it at once.
A test of the repair worker failed for the same reason, in its own set-up: a paused worker's last request raised the epoch between the test's read and its change. It now lets that request arrive first.
A test of full disks stopped the simulated clock with a loop of cached reads. It now advances the clock after such a read, and still fails without the fix that it guards.

## Acknowledgements

16 servers and 20 clients of commit 613eebc, each with 20 cross-server operations per second. Packets per operation, from the counters of the clients' sockets, in two alternating pairs of runs.
A preloaded library set `TCP_QUICKACK` to 0 before each write. The median rename took 60 to 80 ms because of the machine's load, which resembles the lab's network.

| | Unchanged | Clients delay acknowledgements |
|---|---|---|
| Requests | 1.95, 1.84 | 1.97, 1.81 |
| Replies and other messages of servers | 2.24, 2.07 | 2.27, 2.09 |
| Clients' bare acknowledgements | 2.14, 1.97 | 1.90, 1.76 |
| Servers' bare acknowledgements | 1.11, 1.24 | 1.30, 1.05 |
| Sum | 7.44, 7.12 | 7.44, 6.71 |

The clients' acknowledgements fall by a tenth, which is 3% of the packets. That is kept. Both ends now make that system call only after 30 ms without a write, so a busy connection makes none:
servers made 1.9 per operation.

**The goal of 3.5 packets is out of reach with a TCP connection per client and server.** Such a connection carries two requests per second, and Linux delays an acknowledgement by about 40 ms on a fast network.
No socket option lengthens that. So nine replies in ten get a packet of their own in return, and so does each request whose reply takes over 40 ms. With fast replies, the floor is three packets for each of the
1.46 requests per operation, or 4.4 less that tenth. Fewer need one connection per client, through a gateway, or datagrams.
