# The CPU cost of four shards per server

## Problem

On one idle machine with 32 virtual CPUs and 16 servers, `climate` gave 221,000 cross-server operations per second with 64 shards,
and 271,000 with 16. Each server has two cores there, so its four shards run on its event loop.

One profile of that machine, with 4,096 processes, at 193,000 per second and with the pacing below:

| Threads | µs per cross-server operation | Of which in the kernel | Busy |
|---|---|---|---|
| 16 event loops | 74 | 30 | 89% |
| 12 generator threads | 48 | 18 | 78% |
| 16 log threads | 7 | 6 | 8% |
| Checkpoints and followers' stores | 2 | 1 | |

The event loops are the limit. For 400,000 per second they would need 40 µs, and all threads together 80 instead of 131.

## What grew with the shard count

| Cause | Change | Its own effect |
|---|---|---|
| A frame between two shards holds one or two messages, and prefetching was per frame. Its nine dependent cache misses did not overlap, and took 10% of the event loop's user time | Batches of 16 messages across all peers' frames | State machines: 34.9 and 35.3 µs per change before, 30.5 after |
| The same for clients' frames | The same batches | 30.6 µs: none beyond the noise |
| The client paced each channel by itself. With 192 callers and 64 shards, a channel has three unanswered requests, too few to delay a call | One pacer per connection | 277,000 and 282,000 per second, against 242,000 with a threshold of 1 : 8, which resembles four channels with 1 : 2 each |
| Three binary searches of a replica's log per batch, each a series of cache misses | Search the last eight batches first | They were 1% of the event loop. Not timed alone |

The state machines' figures are from `cargo bench -p varve-core -- climate 250000`, changed to 64 shards and 2,048 processes and built
without link-time optimization. Its variants ran at the same time, at a load average of 200. The rates are single runs of 8 s with 12,288 processes.

## Together

`THREADS=12 DURATION=6 scripts/measure-performance climate=closed fsck`, alternately, each on a new empty cluster with three replicas.
fsck was clean each time. This host was busier than the one above, so compare only within the table. All timed runs took about 8 core-hours.

| Commit | Thousands per second | p99, ms |
|---|---|---|
| f7d3467 | 200, 202, 209 | 97, 82, 77 |
| 76c0430 | 218, 226, 230 | 81, 68, 69 |

That is 12% more, and far from 400,000. With only the new pacer, 16 shards still gave 321,000 against 280,000; that gap was not measured again.

## What did not help

| Guess | Thousands per second, against 277 and 282 |
|---|---|
| Hand-offs to the shards' threads are the cost | 271 without them. No shard had used its thread |
| 64 checkpoints every 4 s are the cost | 250 without timed checkpoints |
| Hold calls until they equal the unanswered ones | 269, 273 |

Settlement, sessions and timers were suspects too, and none has 1% of the profile. A directory has 16 stripes with either shard count.

## Table size

Bytes of table files per file, after `populate --files 500000` on one server. Larger namespaces have longer inode numbers.

| Bloom filter, 4 KiB blocks | Ribbon filter | 8 KiB blocks | Restart interval 32 | Both of the last two |
|---|---|---|---|---|
| 43.5 | 42.5 (kept) | 41.7 | 43.1 | 41.7 |

Larger blocks failed a test of damaged tables: one flipped bit hides twice as many keys, and two damaged copies overlap more often.
The Ribbon filter's cost in time was not measured alone.

## Not built

- **A cheaper mkdir and rmdir.** Each of the 15 other stripes costs a record, vote, outcome, confirmation, lease request and grant. Creating
  a stripe with its first entry would remove most of that, but changes the stored records, listings and fsck.
- **One slot per transaction.** Allocation is 6% of all user time, most of it cache misses on mimalloc's free lists. A transaction's
  own allocations are less than half of that.
- **Votes and outcomes as lists.** A frame seldom has two of one kind.
- **Profile-guided optimization of the package.** Debian's `llvm-22` has the compiler's version of `llvm-profdata`. No such build was run.
- **Leaner records, and tables that grow incrementally.** Neither shows in this profile.
