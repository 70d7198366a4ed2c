# The cost of a change in the state machines

## Problem

A server spent 12 to 14 µs per request, and whole-cluster runs differ by 20%, which hid every smaller gain
([server-speed.md](server-speed.md)). The goal was a third of that cost. It was missed: the gain is about 1.5 times.

`cargo bench -p varve-core` runs 16 servers and 64 production clients on one thread, and reports the servers' CPU time
per change, summed over all participants. Its store is a map in memory, so RocksDB's part of a store read is not counted.

## Together

Release builds, in µs per change. All six runs of a row ran at the same time, on a machine with a load average of 70.
No idle machine or whole cluster was measured.

| Workload and change count | `1bfa111` | `1a9e249` | Ratio of medians |
|---|---|---|---|
| `climate 700000` | 19.2, 19.3, 21.8 | 12.7, 13.1, 13.2 | 1.47 |
| `link 1500000` | 11.4, 11.4, 11.8 | 7.8, 8.0, 8.2 | 1.42 |
| `create-shared 2000000` | 5.5, 5.5, 6.5 | 3.1, 3.4, 3.5 | 1.61 |
| `striped-mkdir 150000` | 41.9, 45.1, 48.8 | 34.1, 38.5, 38.9 | 1.17 |

The longest iteration of the last three workloads still takes 55 to 77 ms; that of `create-shared` took 303 ms before.
We suspect the growth of large tables, and have not profiled it.

## Each change

`climate 700000`, in µs per change, on a machine with a load average of 60 to 90. The versions of one row ran at the
same time, twice each, so compare only within a row. Each row includes the kept rows above it. These runs are too short
for a checkpoint.

| Change | Before | After | Kept |
|---|---|---|---|
| Slab maps instead of `hashbrown`; one flat table of entries; an uncontended lock in one cache line | 18.6, 20.0 | 17.7, 20.6 | Yes: no gain alone, but the next row needs it |
| Decode 16 peer messages, prefetch in four stages, then execute; prefetch within a client request; session slots in a vector | 17.7, 20.6 | 15.4, 16.5 | Yes |
| jemalloc with huge pages | 17.6, 17.8 | 16.1, 16.5 | No: not measured on a whole server, or together with the next row |
| Names of up to 62 bytes inline | 17.6, 17.8 | 16.3, 16.5 | Yes. An earlier attempt was reverted because the noise hid this gain |
| `ServerSet` without 128-bit shifts; a timestamp as one copy | 16.4, 17.1 | 16.7, 16.7 | Yes, without a measured gain |
| The coordinator relays lease updates as bytes | 16.7, 16.7 | 15.8, 16.4 | Yes |
| Bloom filters of names: store reads per change from 0.19 to 0.00 | 15.8, 16.4 | 14.3, 14.5 | Yes |
| `codegen-units = 1` | 14.3, 14.5 | 14.3, 15.3 | No |
| Profile-guided optimization, trained on the same workload | 14.3, 14.5 | 12.7, 13.5 | No: it needs two builds and an `llvm-profdata` of the compiler's version |

The last two builds also lacked the frame pointers that the others had.

## Wrong guesses

**That the time was all cache misses.** After prefetching and inline names, callgrind counted 49,000 instructions per
change in the first 200,000 changes of `climate`. The largest item was `memcpy`, with 11%, mostly moves of decoded
messages; prefetching itself took 7%. No line had more than 3% of the time. Overlapping misses cannot triple such code.

**That the generations were the problem.** Copying from frozen generations happens once per key and checkpoint. One
persistent cache would instead encode or copy dirty values, and free evicted ones, on the event loop; that work costs
0.5 to 1.2 µs per create or link on other threads now. We kept the generations, and did not build the alternative.

**That the flat table was a mechanical change.** It needs a separate list of each directory's dirty entries. The first
version did not hand that list to the frozen generation, so a listing during a checkpoint lost names. The namespace's
random test and the simulator both caught it.

## Name filters

A "fully cached" flag would end with the first eviction. A filter of 13 to 51 bits per name survives it. A stripe gets one
when it outgrows its inline entries, or from a scan after one empty read for every 16 entries, so scans cost at most
about as much as the reads before them. Stripes above 2 million entries get none, which bounds a scan's duration.

## Settlement

Announcements went to every peer each 40 ms. They now go only to participants, each with the range that it has missed.
Telling witnesses too would again reach every peer, because witnesses rotate. A witness has state only after a recovery,
so it asks. The first version never did: an idle witness had no timer.

## Not tried

- One slot per transaction. Allocation and the first touch of new memory are still about 15% of the time.
- Votes, outcomes and confirmations as lists.
- Batches across client frames, which hold one or two requests each.
- Fewer than 16 participants for a new run directory: its mkdir and rmdir are 2 of about 35 changes of a job, but 32
  prepares and commits.
