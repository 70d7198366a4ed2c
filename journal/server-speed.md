# Why climate runs at half its target

## Problem

The [roofline](roofline.md) promised 830,000 to 1,130,000 cross-server operations per second on 32 cores. A closed loop reaches
290,000 with 12,288 processes, and 393,000 with twice as many. The p99 is above 20 ms at nearly every offered rate. None of the
attempts below changed that: the final code is as fast as `baseline` (280, 288, 290 thousand against 253, 298, 310).

Unless stated, runs had 16 servers, 64 clients and an empty namespace on an otherwise idle virtual machine. A *window p99* is the
median of the p99s of all 100 ms windows. It is lower than the p99 of the run.

## Where the time goes

600,000 per second are 1.77 million client requests, which leaves 18 µs per request. At an offered 200,000 (560,000 requests):

| Cost | Estimate, µs per request | Measured | Depends on |
|---|---|---|---|
| Event loops, user time | 2.8 | 11.7 | Cache misses |
| Generator and client library, user time | 2.0 | 7.5 | Cache misses |
| Sockets, both sides | 2.9 to 11.6 | 23 | About two frames per request |
| Log and store threads | 0.7 to 4.2 | 4 | |

The estimate was wrong in two ways.

**Memory is slower than assumed.** A pointer chase on a machine of this type, under load, took 170 to 220 ns per step beyond 16 MB,
and at times beyond 1 MB. An arithmetic loop ran at half speed when all CPUs were busy, so the 32 are probably 16 cores with two threads
each. The profile is flat, and the annotated hot spots are all first loads: `memmove` 4.0% of all samples, the allocator's free list
3.1%, `get_stripe` 2.6%, the client's path walk 2.0%, a resumed task's state 1.7%, `release_locks` 0.9%. A transaction is touched about
once per millisecond, and the kernel's network code runs in between.

**Frames stay small.** Each of the 1,024 client connections carries 0.55 requests per millisecond at this rate. A delay that would fill
a frame does not fit in 20 ms, because a link by path needs two round trips.

The user time alone, 19 µs, exceeds the budget. With free sockets, it and the other threads would allow about 490,000 per second.
That is a bound on this code, not on the hardware.

## Attempts on the sockets

| Attempt | Result | Kept |
|---|---|---|
| Reno instead of BBR, which arms a timer per packet (`80cad06`) | 276 to 296 thousand, one run each | Yes, but the comparison with `baseline` does not confirm the gain |
| No pause between iterations | 177 thousand against about 300, one run | No |
| Replies to clients at most every 2 or 3 ms | Event loops' system time from 7.7 cores to 6.8 and 6.4, in six runs at 200,000/s. Window p99 27 to 197 ms, against 19 to 221 | No |
| Generator threads that poll every 1 to 3 ms | Their system time from 5.3 cores to 5.1 at 1 ms, and to 3.2 at 3 ms with paced replies. No better p99 | No |
| Iterations of up to 2 ms instead of 1 | Event loops' system time from 7.7 cores to 5.6; with the next change, the closed loop loses 12% | No |
| Spend the pause on the fsync, and write afterwards (`54645de`, reverted in `cb7ebf4`) | System time from 7.9 cores to 7.0 at 150,000/s. Closed loop 220, 226, 252 thousand against 240, 222, 255. No better p99; the median was not recorded | No |

## Attempts on cache misses

| Attempt | Result | Kept |
|---|---|---|
| Hash tables for transactions, and smaller records (`f73adaa`) | 296 to 306 thousand, one run each | Yes, with the same doubt as Reno |
| jemalloc with huge pages, whose free lists are LIFO | Event loops' user time 6.5 to 6.7 cores, against 6.3 to 7.0 with mimalloc; three runs each | No |
| glibc's allocator | 263 thousand against 306, one run | No |
| Names inline instead of allocated (`7290266`, reverted in `99fbeff`) | User time 6.1, 6.2, 6.4 cores against 6.0, 6.1, 6.3 at 180,000/s | No |

## The tail

At 60,000 per second, with 12 idle cores, the window p99 was 31 to 41 ms: no better than a closed loop at four times that rate. So the
tail is not saturation.

| Guess | Test, at 170,000 to 180,000/s | Result |
|---|---|---|
| Checkpoints delay fsyncs | The fsync histogram | Wrong: at most 9 of 87,000 fsyncs took over 8 ms |
| All servers checkpoint together | A random trigger (`602998f`, reverted in `d26308a`), measured together with inline names | p99 86, 100, 53 ms against 81, 83, 91 |
| The allocator returns pages and faults them in again | `MIMALLOC_PURGE_DELAY=-1` | p99 67, 88, 69 ms against 81, 83, 91 |
| The scheduler preempts the event loops | Pin each to a CPU | Iterations over 8 ms fell from 65 to 205 per run to 7 to 20 |

The first pinned runs were nevertheless the worst of all, with a p99 of 180 to 670 ms. They had put a generator thread on CPU 31, which on
such a machine takes all disk interrupts. Avoiding it, in six runs (three of them with `54645de`):

| Placement | Window p99, ms |
|---|---|
| None | 33, 63, 45, 123, 43, 35 |
| Event loops pinned, the rest free | 37, 49, 31, 61, 37, 45 |
| Event loops pinned, the rest on the other CPUs | 41, 94, 74, 156, 29, 43 |
| Event loops and generator threads each pinned, the rest on the remaining five | 37, 17, 14, 17, 18, 33 |

The worst window of a pinned run still had 51 to 111 ms. The guest kernel has a setting, `sched_vcpu_pack`, whose name suggests that it
packs threads onto few CPUs; we did not change it. Pinning was not made a default, because a server cannot know what else runs on its
machine, and the gain needs the generator's cooperation.

## Not tried

- A link by path in one request, coordinated by the source entry's server. It would remove 8 of a job's 107 requests, and the second
  round trip of 23% of the cross-server operations.
- A lease in the reply to mkdir and rename, which would save two lookups per job.
- Prefetching: decode all frames of an iteration first, and touch their keys before the first is executed.
- Relaying a client's requests through one server, which would replace 1,024 connections with 64.
- Fat link-time optimization, and profile-guided optimization.
- Anything specific to `link`, `create-shared` or `stat`, which were not profiled by themselves.
