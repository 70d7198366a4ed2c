# Space grants

## Problem

A client buffered writes without asking for space, and discarded them when the flush met a full disk. Only `close` or `fsync`
reported that. `ncap2 -O` turned a good file into 0 bytes and exited with 0, and so did a Fortran checkpoint that checked every
`write`. The simulator had full disks, but its model permitted the loss of a write after any error on its handle.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Write through once a server is nearly full | Nothing while space is plentiful | Wrong: 3,000 clients may buffer 3 TB, and learn of the state a second late |
| Allocate the blocks before `write` returns | A round trip for each small file and copy | Slower creates, and a crash loses unsynced allocations |
| A budget that writes consume and replies refill | Both ends must count the same writes, across lost replies, resends and restarts | Too fragile |
| A window: the server keeps the sum of all grants free, and a client's unanswered and unsent writes fit in its grant | One mutex per buffered write and copy | Chosen |

A window needs no agreement on the past. The server charges the blocks that a write really allocates, so a resend costs nothing. Its
reply states the window after the write, and the client releases the reservation only after that reply. At every instant, the
client's window less its reservations is at most the server's.

## Details that the first design lacked

- **Only the client can shrink a grant.** The server does not know what is buffered. Heartbeats name the idle share, and the client
  states what it retains. Until the reply, it must use no more than that, even if a late reply to a write shows the old window.
- **A write-through needs the client's own grant too.** Otherwise a write of 150 MB into 180 MB of free space fails, because the
  request for a grant has just withheld 45 MB for the same client. Each request now reserves what it can when it is sent. Reserving
  all or nothing was not enough: with 1.2 MiB free, of which the writer held 0.3, writes of 1 MiB failed and smaller ones succeeded.
- **The journal took granted space.** It grows to 32 MiB and more, but the reserve of a 200 MB disk is 12 MB. With under 64 MiB
  ungranted, it now writes a checkpoint and reuses its segments.
- **An outage longer than the hold term** expires the client's grant, although the restarted server withholds the space. The client
  would have claimed nothing, and then found the disk full of withheld space. It now always claims what it has reserved.
- **A shared write gave `ENOSPC` for its second copy, and appeared anyway,** because the primary had it. Without a grant, the client
  now asks the other copies first. If one fills up after that, the write succeeds and that copy is removed.
- **A write-through had the same fault.** It gave `ENOSPC` and stayed on the primary. The next shared write to that unit found different
  stamps, could not transfer the unit, and removed the full in-sync copy. We first suspected a stale grant of the shared write; a trace
  of the requests showed the cause. A write-through now asks first too: the copy was removed in 2 of 12 runs before, and in 0 of 24 after.
- **A command that exits** would have kept up to a quarter of the free space for 66 s. `Client::close` returns it.

The logged bound has 25% of slack, and is logged again outside 100 to 150% of the sum. In the unit test, 3,000 clients that connect
cause fewer than 20 records.

## What remains

Other programs on the server's file system, and a client that is cut off for a hold term, can still leave a buffered write without
space. It is kept and retried, never discarded. The model now permits a loss only after a node was silent.
