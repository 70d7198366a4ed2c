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
