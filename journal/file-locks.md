# File locks

## Problems

- All locks of a file were a list in its inode, so each request logged the whole list. 4,200 shared `flock`s (HDF5 takes one in
  each reader) wrote 860 MiB, and those above 4,096 failed. A file with a lock could not be leased either.
- The kernel sends RELEASE after `close` has returned, so an `flock` or OFD lock outlived its close. `flock` hid that with a 250 ms
  wait on every conflict; OFD locks did not.
- Deadlocks waited for ever.
- A request that timed out could leave a lock that no process knew of.

## Storage

| Option | Why not, or why |
|---|---|
| Memory only, with clients reclaiming their locks after a restart, as in NFS | No lock could be granted for one hold term (66 s) after each failover |
| One record per node, with local conflicts decided on the node | Still 3,000 records in one value, and a second lock manager |
| The whole table in each checkpoint | Each checkpoint would cost as much as all locks |
| **The request in the log, one store key per owner, all locks in memory** | Chosen. A lock that ends before the next checkpoint never reaches the store |

Conflicts are found in ordered maps, one per class, mode and power of two of the length. Equal ranges share a node, so 40,000 shared
locks cost a further shared request nothing. One owner's ranges in one file are still a list, limited to 4,096.

## The close

Making every conflict wait 250 ms would have slowed each `F_SETLK` probe of SQLite, and would still fail on a slow server. FLUSH is
synchronous, but does not say whether the descriptor is the last. So FLUSH tells the home that a release may follow, which is one
unlogged round trip, and only conflicts with such locks wait. The mount withdraws the hint if no RELEASE comes within 250 ms.

## Deadlocks

A central detector, or one chosen by a hash of the owner, would need a server that the files do not need. Instead a waiter publishes its
wait where it holds locks, which are the only servers on which it can block anyone. Edges are read at different times, so a cycle counts only
if a second search finds the same waits. FUSE does not tell OFD locks from process locks, so two descriptions that wait for each other
also get `EDEADLK`, where Linux would let them wait.

Waiters still poll. A queue on the server would give fairness and lower latency, and is not built. The delay is an eighth of the
time waited so far, so that the load falls as the queue grows.

## Fencing

A client checked only that it still had some lock. The simulator (seed 2000000003881) delivered a delayed request after the eviction, which
gave the client a new lock and hid the loss of the old one. A lock request now carries the eviction count that its sender has verified.
An expired client loses its locks only to a conflicting request; before, any request on the file took them. Locks that nobody contests
stay in memory until their file is removed.

## Measurements

| `flock(LOCK_SH)` calls in sequence on one mount | MiB written for 420 | For 4,200 |
|---|---|---|
| Locks in the inode | not recorded | 860 |
| One key per owner | 1 | 33 |
| And one lock at the home for a node's further shared `flock`s | under 1 | under 1 |

The second row is linear: each call waits for its own log block. 40,000 shared `fcntl` locks, 1,024 at a time, wrote 93 bytes each.

Wrong guess: that a mount's calls have a timeout. They have only `unreachable_timeout`, so a `close` that waited for a background unlock
hung while the server was down. The unlock now reports each failed attempt to its waiters.
