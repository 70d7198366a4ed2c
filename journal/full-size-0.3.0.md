# The full size and 64 servers, for 0.3.0

## Questions for separate machines

[The first full-size run](where-the-time-goes.md) lasted a minute, before the mount's speed work, and its faults were under library clients. One machine holds neither 2 billion files nor 64 busy servers.

1. Do 64 servers with three replicas reach three times the rate of 16? The smallest cluster has 64 servers of 4 cores, since the tunnel starves the event loop on 2, and half as many cores for generators.
2. Do 3,000 mounts hold 60,000 cross-server operations per second on 2 billion files for over 10 minutes, with flat memory, through fsck, a destroyed server and a power loss of all servers? One load of 15.5 minutes covers all of them,
   because each minute costs 15 core-hours.
