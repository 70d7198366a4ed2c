# Reading a striped directory at one instant

**Problem.** Stat and readdir must see all stripes at once, must finish on a directory that is never idle, and must not
let one slow server stall writers on the others.

**Who gathers.** A client would need 32 frames on connections that are nearly empty. The directory's home uses peer frames
that are sent anyway, and can let many readers share a round. Chosen: the home.

**Locks only help.** The design confirmed shared locks on release. Here the second round always compares versions and
checks for pending transactions, frozen or not. So correctness never depends on a freeze or on its timer.

**Rejected: a snapshot without blocking writers.** A consistent cut is not linearizable here: a client creates `a` on
stripe 1, then `b` on stripe 2, and a cut may hold `b` alone. Also rejected: taking the snapshot with transactions
pending and adding them once their outcomes are known. A transaction that was not yet prepared elsewhere can be ordered
after a create that the listing lacks.

**A fixed 20 ms is not enough.** On disks that all take 50 ms per fsync, a freeze would never outlast the pending
transactions. The limit is now the larger of 20 ms and four times the median, over the stripes, of each server's median
lock time. One slow server cannot move a median.
