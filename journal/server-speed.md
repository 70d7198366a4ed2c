# Why climate runs at half its target

## Problem

The [roofline](roofline.md) promised 830,000 to 1,130,000 cross-server operations per second on 32 cores. A closed loop reaches
290,000 with 12,288 processes, and 393,000 with twice as many. The p99 is above 20 ms at nearly every offered rate. None of the
first attempts changed that: they left the code as fast as `baseline` (280, 288, 290 thousand against 253, 298, 310). Pinning later
removed most of the tail, but the peak is still far from the target.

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
packs threads onto few CPUs; we did not change it. Pinning was at first not made a default, because a server cannot know what else runs on its
machine, and the gain needs the generator's cooperation.

## Pinning after all

With `climate` at 60,000 per second, the median was 2.6 ms and the best windows had a p99 of 9 ms, but the run had 33 to 61. Each cell
has three runs on an idle machine.

| Guess or change | p99, ms | Kept |
|---|---|---|
| Each server's session has its own scheduler group, which outweighs the generator; so use one session | 62, 106, 49 against 42, 40, 41 | No |
| Delayed ACKs against a window of 10 packets, since many p99s were near 45 ms | Not tested: pinning removed them | |
| Pin the event loops only | 15, 45, 11 against 55, 57, 40 | |
| Pin the generator's threads too (`06533e0`) | 10.4, 9.6, 10.2; at 200,000/s 34, 40, 42 against 72, 115, 136 | Yes |
| Keep checkpoints, compaction and freeing off the pinned CPUs (`d042a2e`), at 200,000/s | 39, 22, 20 against 86, 40, 49 | Yes |
| The same, for `create` at 1,200,000/s | 29, 22, 13 against 606, 221, 240. Closed loop 1.54, 1.63, 1.76 million against 1.44, 1.43, 1.62 | |
| With that, never return freed memory | `climate` 20, 22, 28; `create` 15, 22, 10 | No |

The last three rows set the affinity from outside, for the listing threads too; the commit leaves those free. Threads find a free CPU
by binding an abstract socket name, so servers, generators and concurrent clusters need no configuration. The cost: a pinned thread
cannot leave a virtual CPU that the host has descheduled, and all background work shares four CPUs. We did not compare pinned and
unpinned code on a busy host beyond the `baseline` runs under [The host](#the-host).

## Further attempts on the costs

Profiles of `link`, `create-shared` and `stat` on a loaded machine were as flat as that of `climate`. Sockets took about half of the
event loops' time in `link`, and about 40% in the other two. Next came first touches of the generator's futures and of the entry
tables, and for `create-shared` the read threads and the zeroing of new tables. `lab` was not profiled by itself; each of its requests
has its own frame.

Rows marked * switched a temporary setting every few seconds within a run, three times.

| Attempt | Result by itself | Kept |
|---|---|---|
| Up to 24 store reads per iteration try the block cache on the event loop* | Closed-loop `climate`, all operations: 929, 936, 973 thousand against 933, 916, 840, and 1.1 more idle cores | Yes |
| A 0.1 ms time slice for the log and read threads* | Window p99 30 and 37 ms against 47 and 43 on one machine; nothing on another | Yes, with that doubt |
| Channels that do not call `sched_yield` | Not timed alone | Yes |
| Size the tables of large directories in advance* | `create-shared` at 600,000/s: the same p99, and 0.8 to 1.2 more idle cores, but always the first setting of its run | Yes |
| Lock holders in a deque | Not timed alone. `release_locks` and `memmove` had a tenth of the user time of `link` | Yes |
| [Fewer requests](round-trips.md) for link and mkdir | Requests per link from 1.99 to 1.02; not timed alone | Yes |
| Take finished fsyncs again just before the writes* | 929, 936, 973 thousand against 958, 922, 955 | No |
| `sendmsg` instead of `writev`, which touches the socket's inode* | The same three against 963, 967, 948 | No |
| Prefetch a generator task's whole future before its poll* | The same three against 939, 916, 915 | No |
| Periods 1.6 and 2.5 times as long* | 938, 787, 900 and 869, 769, 855 thousand | No |
| Fat link-time optimization | `climate` 357, 390, 386 thousand cross-server against 236, 335, 391; `stat` 2.78, 2.96, 2.97 million against 2.66, 2.78, 3.01. The build takes several times as long | No |
| 16 generator threads for `stat` | 3.1 to 3.7 million in closed loops on a small namespace, so the generator is the limit. It cannot offer 3 million at a fixed rate | |

The kept rows together (`ef72d88` against `dbd322c`, closed loops, thousands per second):

| | Before | After |
|---|---|---|
| `climate` | 265, 316, 308 | 333, 345, 334 |
| `link` | 529, 479, 560 | 568, 594, 630 |
| `create-shared` | 811, 1,039, 1,106 | 1,004, 1,342, 1,307 |
| `rename-tree` | 121, 145, 142 | 135, 158, 151 |
| `striped-mkdir` | 134, 159, 174 | 165, 172, 172 |

## The host

Two series on the code before the writer threads, with the p99 in ms at the manual's fixed rates. On the quiet host the virtual CPUs together
waited for less than 0.2 cores, on the busy one for 0.8 to 2.4. The quiet series ran `climate` for 15 s with `PROCESSES=3072` and the rest for 3 s
with `PROCESSES=6144`, without an fsck; the busy one ran `climate` for 60 s with `PROCESSES=4096` and the rest for 4 s.

| Workload | Quiet | Busy |
|---|---|---|
| `climate` | 19, 17, 19 | 74, 60, 40 |
| `striped-mkdir` | 31, 17, 31 | 56, 55, 17 |
| `rename-tree` | 9, 9, 14 | 225, 20, 29 |
| `link` | 22, 18, 21 | 74, 33, 68 |
| `create` | 24, 11, 12 | 171, 93, 16 |
| `create-shared` | 8, 8, 14 | 52, 56, 11 |
| `stat` | 11, 8, 16 | |

On the busy host, closed-loop `climate` reached 244, 273 and 228 thousand with a p99 of 76, 61 and 70 ms. The tag `baseline`, alternately, reached
286, 215 and 260 thousand with 86, 130 and 73 ms. The ratio of 0.94 is within the noise; the baseline's runs waited less for the host.

## The final comparison

`1bfda19` against `0e67b06`, alternately, with the commands of the manual's Throughput section. Every fsck was clean.

| | Before | After |
|---|---|---|
| Cores that the virtual CPUs waited for | 0.61, 0.01, 0.005 | 0.15, 0.005, 0.005 |
| `populate`, thousands per second | 1,112, 1,438, 1,556 | 1,294, 1,523, 1,600 |
| Closed-loop `climate`, thousands per second | 287, 355, 383 | 309, 392, 400 |
| Its p99, ms | 43, 37, 35 | 41, 34, 34 |
| p99 at the fixed rate, ms: `climate` | 24.8, 15.6, 13.6 | 16.6, 13.8, 15.2 |
| `striped-mkdir` | 17.9, 42.8, 10.0 | 10.6, 10.5, 9.5 |
| `rename-tree` | 24.7, 24.6, 9.8 | 12.9, 6.6, 9.5 |
| `link` | 29.7, 23.8, 15.2 | 20.1, 16.5, 16.1 |
| `create` | 77.8, 9.8, 8.5 | 12.4, 8.7, 9.6 |
| `create-shared` | 13.6, 10.7, 8.4 | 12.7, 16.6, 9.2 |
| `stat` | 173.1, 9.1, 7.9 | 8.8, 7.3, 7.8 |

We claim no gain from this table. These servers have no writer threads, the host became quieter from run to run, and the last pair is nearly equal.

The manual's "Many clients" is from `46aefd7`, except the last three runs on 16 servers, which are from `db0d371`.

- We expected `1bfda19` to saturate near 11,000 per second on 4 servers, as it had [on a shared machine](scale.md#one-thread-could-not-send-the-labs-replies).
  On an idle one it completed all 13,500, with 18 times the p99. So these runs show the writer threads' effect on latency, and neither version's capacity.
- `1bfda19` did not finish the burst of 300,000 mkdirs within 25 s, including set-up, in any of three runs.
- 3,000 clients on 16 servers were not run on `1bfda19`. The first three runs did not order the rates clearly, so we added three, on a host that turned out
  busier. Within one run a higher rate sometimes had the lower p99, so 10 s windows on such a host locate the 20 ms limit only roughly.

## The cost of the clients' backoff

Three alternating runs on an idle host, with 20 million files, show none ([scale.md](scale.md#a-retry-storm) has its gain).

| | 483e397 | 2fb4ab9 |
|---|---|---|
| `climate`, closed loop, thousands per second | 334, 338, 333 | 337, 346, 344 |
| p99 at 160,000 per second, ms | 15.8, 16.3, 15.2 | 14.8, 16.3, 15.9 |
| `slow-disk`, isolated p99 during the fault, ms | 11.3, 10.2, 10.8 | 11.8, 11.8, 11.3 |

On another host, the code of 483e397 had reached 309, 392 and 400 in the closed loop.

## Not tried

- Prefetching in the server: decode all frames of an iteration first, and touch their keys before the first is executed.
- Relaying a client's requests through one server, which would replace 1,024 connections with 64. A slow relay would delay
  operations that do not need it.
- Profile-guided optimization.
- More than one state machine thread per server, which is [the limit on separate machines](scale.md).
