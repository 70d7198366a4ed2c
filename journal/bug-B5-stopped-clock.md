# B5: a machine whose clock stops during a pause reads stale metadata

**Found by** reading the fault model.

**Not affected.** A suspended machine. Leases use `CLOCK_BOOTTIME`, which counts a suspension.

**No fix is possible with a cache.** Take two histories. In one, a client reads a leased name twice, 1 µs apart. In the other, the hypervisor stops it and all its
clocks between the reads, the lease ends at the server, and another node changes the name. The client has the same state and the same clock readings at the
second read in both. So it answers from its cache in both, or asks the server in both, which is `cache_capacity` 0. A server could wait for the holder's
confirmation without a timeout, but then one dead client stops all changes of its keys.

**Rejected: also ending leases by the wall clock.** `CLOCK_REALTIME` has the same clock source, and stops too. An agent or NTP steps it only after the machine
has resumed, in a race with the reads and with the revocations that TCP delivers again. A server may not use such a step at all, because it would end its waits early.
