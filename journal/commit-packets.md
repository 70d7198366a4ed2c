# Pacing only the commit packets

## Problem

Where the round trip is long, a loaded event loop runs every 4 ms, and a commit visits four servers. At a round trip of 5.4 ms, a rename took 30 ms, of which 13.5 are on the wire.
[Shorter periods](where-the-time-goes.md#pacing-on-separate-machines) sent half as many packets again, gained nothing in the median, and raised the p99 up to fivefold.

## Question for separate machines

If the loop runs often and only the packets to peers are spaced, how far does a rename's latency fall, at which interval, and what does that cost in the p99, the peak rate and CPU time?
One machine has neither the round trip nor a network whose delay rises with its packets. The smallest cluster that has both, and the lab's 15 peers per server, is 16 servers with 3,000 library clients on 12 machines.
