# Where the main job's time goes at full size

## Questions for separate machines

One machine cannot hold 2 billion files in three copies, 3,000 mounts or their packets.

1. With 16 servers, 2 billion files and 3,000 mounts at 60,000 cross-server operations per second, what do calls wait for, and which machines are last?
2. What gives way first above that rate: the servers' CPUs, their disks, the mounts or the network?

A rehearsal on four servers and two client machines comes first, and gives the rate and the bytes of the fill.
