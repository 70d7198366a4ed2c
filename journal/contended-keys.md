# Queues for a contended key

When all ranks of a job replace one file, as Python does with a `.pyc`, 1,000 renames in a striped directory took over 30 s. There were three causes:

1. A coordinator guesses a remote target. Each commit outdates all other guesses, and each of them was refused again.
2. A release woke every waiter, and each planned again.
3. Each replacement revokes the lease on the inode that it drops. All waiters waited for that revocation, and all planned again after it. This also hit unstriped directories, which take no lock.

Simulated time, with one replica and 8 clients. An idle cross-shard rename takes 3.2 ms there (3.6 ms on 16 servers). Each row includes those above it.

| Step | 250 renames, 4 servers; aborts | 2,000 renames | 1,000 renames, 16 servers |
|---|---|---|---|
| Before | 6.6 s; 10,859 | Timeout | Not run |
| Changes queue on a lock. A refused change locks the remote entry's key on its coordinator, and passes on its value | 4.7 s; 3,789 | 9.0 s | 10.8 s |
| No backoff after a wrong guess | 4.7 s; 3,575 | 9.1 s | 7.7 s |
| Waiters run oldest first, and `Busy` also makes a change queue | 1.7 s; 876 | 7.0 s | 5.8 s |
| A queue per target instead of that lock (`target_queue.rs`) | 0.79 s; 437 | 6.2 s | 4.0 s |

500 concurrent `chmod` calls of a striped directory now wait for a lock 499 times in all.

## What failed

- **Waking in the order of arrival.** A prepare that waits again gets a new position, behind every queued change. Those then took the key in turn, failed on another shard at the key that this
  prepare's transaction held, and released it to the next. The prepare waited its whole 500 ms. Wait-die needs the oldest to win.
- **A lock as the queue.** A change holds no lock while it waits for a revocation, so the next one overtook it with an old guess, and the value that was passed on was lost.
- **A backoff after a wrong guess.** One shard whose queue never emptied starved another for 11 s. The value is now withheld from every 32nd change, and the others retry at once:
  the longest of ten such renames took 172 ms. It was 34 ms before the queues, which is their cost.

## Not built

A queue of shards on the entry's own shard would end the remaining aborts, one per waiting shard and commit. It needs new messages, and a way to tell that a shard's queue is empty.
The rate would stay the same, one rename per commit.

A head gives up its position when it waits for an unreachable or slow shard, a rank update or an old lock, or when its backoff has reached 50 ms. It keeps it during a revocation,
so an unresponsive client can delay the replacements of one name by a lease term.

## Real processes

Four servers with three replicas, 200 clients and 1,000 renames, one run of a debug build at a load average of 140 on 32 cores: 5.8 s and 1,618 aborts in a striped directory, and 0.6 s in a single one.
Three runs of a release build on an idle machine took 1.9, 2.0 and 2.5 s, and 0.5 to 0.6 s. In one later run with serial appends, 1,000, 3,000 and 10,000 renames in the striped directory took 1.5, 4.2 and 12.9 s.
