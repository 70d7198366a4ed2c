# Speed of the mount

All figures are from a 32-core virtual machine that other work shared. The current ones are in docs/mount.md.

## Problem and limit

A `stat` at depth 6 is seven requests. Against an empty FUSE file system, one request cost:

| Set-up | µs per request |
|---|---|
| The daemon sleeps in `read` | 95 |
| The daemon polls | 27 |
| Caller and daemon are pinned to one core | 9 |

So nine tenths of the cost is waking an idle core. Pinning is not available to a mount, because the scheduler moves the
woken caller to an idle core.

## Latency of one caller

Median µs of 200 calls at depth 5, range of three alternating runs, with about ten cores busy with other work.

| Step | `stat` | Create, close | Rename | Open, read 8 KiB, close |
|---|---|---|---|---|
| fuser's thread hands each request to a tokio thread | 909-966 | 1,881-1,943 | 2,496-2,657 | 2,447-2,849 |
| One thread for both | 768-853 | 1,649-2,088 | 2,178-2,333 | 2,065-2,516 |
| It polls for 200 µs before it sleeps | 326-396 | 1,059-1,118 | 1,104-1,723 | 1,488-1,827 |
| **Polling pauses on a contended core** | 317-415 | 1,205-1,828 | 1,570-1,759 | 1,553-1,653 |
| Not adopted: the kernel caches directory entries | 213-255 | 843-1,164 | 870-1,342 | 1,258-1,502 |

- **One thread** gains about 15% on `stat` by itself, and makes polling possible. fuser has no non-blocking session, so
  each handler ends by running the tokio runtime until the device is readable. A backup thread covers the requests that
  reach no handler. The alternative was a FUSE protocol layer of our own.
- **Polling** gains 2.2 times. It costs at most 200 µs of an otherwise idle core per request.
- **The pause** is a precaution and costs up to a third on a half-busy machine. At a load average of 80, `stat` took 135
  to 157 µs without polling and 162 to 332 µs with it, because a yield to a busy thread loses a time slice. MPI ranks spin
  in just that way. The pause itself was not measured under that load.
- **Kernel caching** would gain another 1.5 times, and would weaken linearizability
  ([mount-kernel-caching.md](mount-kernel-caching.md)).
- A lookup returns a file's attributes in the same round trip, and link and setattr read theirs during the change. Both
  were there before the first measurement, so their gain is not known.

Wrong guess: that a loaded machine would make the mount slower. At a load average of 75, `stat` took about 160 µs in
every variant, six times less than the first row, because no core was idle. Comparisons under load showed nothing.

## Large files

`dd bs=4M` of 1.2 GB in GB/s, two alternating runs. The reads come from the mount that wrote, after a new open. The disk
gave 1.0 for writes and 1.3 to 1.4 for reads.

| Step | Write | Read |
|---|---|---|
| One thread, page cache | 0.48-0.50 | 0.70-0.74 |
| **Data connections on four threads of their own** | 0.59-0.77 | 1.0-1.4 |
| That, with the kernel's read-ahead raised from 128 KiB to 4 MiB | 0.67-0.70 | 1.0-1.2 |
| That, without the page cache (**adopted for write-only handles**) | 0.95-0.96 | 1.6-2.1 |

- The data threads cost small files two more wake-ups: reading 8 KiB went from 1,136-1,326 µs to 1,553-1,653 µs, and
  writing from 3,027-3,590 µs to 3,910-4,129 µs. They also keep bulk encryption from delaying metadata calls.
- More kernel read-ahead gains nothing, because the client already reads 32 MiB ahead.
- Readers keep the page cache. Without it, each small `read` would be a request, and a shared `mmap` would need Linux 6.6.

In the three final runs, writes reached 65%, 85% and 133% of the disk's rate in the same minute, and reads 63%, 48% and
100%. The goal of 70% is therefore not met reliably for reads. Next, try splicing replies, or bypassing the cache for
read-only handles of large files.

## Many mounts

The first mdtest run gave 3,300 creates per second: 64 MPI ranks spun in their barriers on a machine that was already
overloaded. Both systems are measured with barriers that sleep.

With 64 callers on 16 mounts, a `stat` takes about 1 ms and the rate is about 60,000 per second. This was not profiled on
a quiet machine. CephFS's own library reached the same rate with 128 threads in an earlier measurement, and 5,900 to 9,700
durable creates per second, so the large ratios to ceph-fuse owe something to ceph-fuse.

## Reads of large files, again

A 2 GiB file with `dd`, on 18 reserved cores, in GB/s, two rounds.

| Variant | Rate |
|---|---|
| Page cache, read-ahead of 128 KiB (the default) | 0.5, 1.8 |
| Read-ahead of 4 MiB; of 16 MiB | 1.8, 1.7; 1.5, 1.6 |
| No page cache, reads of 4 MiB; of 128 KiB; of 8 KiB | 3.5, 3.2; 1.7, 1.7; 0.28, 0.24 |
| A local ext4 file through the page cache | 0.52, 0.41 |

The 0.5 looked like a limit of the mount's small requests, but a local file is as slow. The probable cause is this virtual
machine's cost of touching fresh memory. Bypassing the cache for large files would reach the disk's rate with large reads,
but makes 8 KiB reads several times slower, and the mount cannot know the read size at the open. It stays the caller's
choice, through `O_DIRECT`.

## With kernel permission checks and leases

A `stat` at depth 6 is now 13 requests instead of 7, and none reaches a server. The nested runtime, the polling and the
backup thread are gone. A profile of the mount under one caller's `stat` loop: context switches 41%, reading kernel stacks
19% (most of it symbol names), opening and closing those files 7%.

`scripts/measure-mount` on a tree of 7,170 files, 3 metadata servers, alternating runs (two of 5b4a1df, three of 6bd204b).
The load average was 50 to 105 on 32 cores, so the times are rough. Nothing was timed on an idle machine, where the lack of
polling should cost more.

| Case | Local, s | 5b4a1df, s | 6bd204b, s | Server requests |
|---|---|---|---|---|
| 2,000 `stat`s, one caller | 0.03 | 0.34-0.45 | 0.35-0.68 | 4,003 to 0 |
| The same, 13 callers | 0.04-0.14 | 3.0-3.5 | 3.1-6.1 | 52,004 to 0 |
| Warm `import numpy, xarray` | 0.8-1.2 | 3.4-3.8 | 1.4-3.0 | 6,847 to 13 |
| Cold `ls -lR` | | 6.0-8.0 | 4.4-12.5 | 34,043 to 8,779 |
| Warm `ls -lR` | 0.08-0.15 | 5.8-7.4 | 2.6-4.6 | 33,282 to 1 |
| `rm -r` | 3.1-10.3 | 14.2 | 15.3-16.6 | 21,306 to 15,989 |

Each change alone, in three alternating runs on the same machine:

| Change | Without, s | With, s | Kept |
|---|---|---|---|
| Inodes are leased ahead of a tree walk; cold `find -printf %s` (the next change was switched with it) | 4.7-7.5 | 4.0-4.4 | Yes |
| Stack files stay open; `stat` loop | 2.7-3.3 | 2.9-5.2 | Yes, for the profile's 7%. The timing shows no gain |
| One reader thread instead of four; `stat` loop | 2.9-5.2 | 1.2-3.2 | No: large reads and writes need several |
| Surplus readers park until requests queue up; `stat` loop | 0.90-1.00 | 0.62-1.09 | Yes |
| No parking for 20 ms after a queue; 13 callers | 3.0-3.7 | 3.0-3.5 | No |
| The kernel caches directory entries for 100 ms; warm `ls -lR` | 3.4-4.7 | 2.3-2.8 | No, see below |

The kernel rotates requests over its idle readers. The likely cost is that each of four readers' cores has gone to sleep by
its turn, whereas one reader's core has not.

**Cached directory entries could now be nearly exact.** A GETATTR of the parent precedes every use of an entry, in the same
call. The mount could check the entry's lease there, and delay its reply until the kernel's timeout has passed if the lease
is gone. That removes up to 45% of the requests. Two problems remain. The timeout starts when the caller next runs, so the
mount needs proof of that. And a cached source of a rename sends no lookup, so the kernel could report a type mismatch that
never held.

FUSE over io_uring would serve a request on its caller's core, which the first table puts at 9 µs. It was not tried: fuser
lacks it, and the kernel's `fuse.enable_uring` is off by default.
