# Speed of the mount

All figures are from a 32-core virtual machine that other work shared. [Performance](../docs/performance.md) has the current ones.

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

## Polling, colocation, prefetch and kernel caching

One benchmark on an otherwise idle virtual machine of 32 cores (about 7 core-hours), three alternating runs. A request of d7b9d99
cost 20 µs there, not the 90 µs of the first table, so **it does not show what these changes gain where wake-ups are expensive**. The
third run waited 360 s for its host's CPUs, and has most of the worst figures.

Variants of one binary, with 4 metadata servers and 500 files. Medians, with ranges for `stat` (7 components, 15 requests).
The script timed commands in steps of 50 ms, which was noticed only afterwards.

| Variant | `stat`, µs | Mount's CPU per `stat`, µs: 1 caller; 13 | `stat` with 2 callers, µs | `stat` pinned beside a spinning process, µs | Warm `ls -lR`, ms |
|---|---|---|---|---|---|
| The reader blocks | 384 (331-527) | 195; 435 | 1,060 | 1,011 | 466 |
| **It polls for 100 µs while a core is idle (adopted)** | 350 (304-619) | 323; 416 | 762 | 604 | 415 |
| It is colocated with a single caller | 376 (362-552) | 206; 424 | 942 | 1,732 | 515 |
| Both | 387 (361-406) | 219; 447 | 766 | 1,444 | 516 |
| Both, without lease promotion and tree prefetch | 447 (445-485) | 271; 467 | 862 | 1,384 | 566 |
| Both, `--kernel-cache guarded` | 245 (240-278) | 140; 286 | 451 | 1,000 | 415 |
| Both, `--kernel-cache timeout` | 125 (86-147) | 71; 169 | 250 | 426 | 215 |

With all cores spinning, which turns polling and colocation off, `stat` took 563 µs (396-724), 307 µs (254-529) with `guarded`,
and 314 µs (150-339) with `timeout`.

- **Polling** gained 9 to 28% with two callers, and nothing beyond the range with one. It costs a single caller's mount 65% more CPU
  time, on a core that was idle. Reading 16 MiB in 4 KiB calls took one step longer in each run: 114 ms instead of 64 in the first two. It
  is kept for the machines of the first table, where an earlier implementation gained 2.2 times.
- **Colocation** was the wrong guess. The reader was pinned to its caller's core with `SCHED_IDLE`, so that the scheduler would not move
  the caller, and a supervisor thread ended that at starvation. The first table promised 9 µs per request; it took 25. The commit
  "Revert the reader's colocation with its caller" removes it. It may still gain on a machine with expensive wake-ups.
- **Lease promotion** gains 13% on `stat` by itself, and 31% if no directory of the path was listed (383 instead of 558 µs). A
  directory that is only walked through has no lease on its attributes, so each GETATTR read the caller's stack. After 32 such
  reads, the mount requests that lease. A striped directory still costs one stack read per walk.
- **Tree prefetch** took a cold `find -printf %s` from 165 to 114 ms in each run, which is one step. The walk still waits for its first
  two listings and for striped directories, and `rm -r` for each removal.
- A request of a single caller no longer costs a `poll` before its reply, a release stays on its thread, and only the `Groups` line
  of a caller's status is parsed. These were not timed separately.

One process on a tree of 300 files with 16 metadata servers, and three programs. The new binary had the variant "Both", so **the
adopted variant was not compared with d7b9d99**. Its third run gave no figures: `ls` failed, apparently because the script's limit of 90 s stopped the cluster.

| Case | Idle: d7b9d99 | Idle: new | Spinning: d7b9d99 | Spinning: new |
|---|---|---|---|---|
| `tar -x`, s | 2.96-3.40 | 3.48, 3.65 | 10.9-11.5 | 9.2, 10.9 |
| `rm -r`, s | 0.81-0.88 | 1.00, 1.01 | 2.6-3.9 | 2.5, 2.8 |
| Warm `ls -lR`, s | 0.51-0.61 | 0.80, 0.80 | 0.72-0.92 | 0.68, 0.72 |
| Warm `diff -r`, s | 0.42-0.56 | 0.78, 0.82 | 0.75-0.89 | 0.57, 0.80 |
| `stat`, µs | 294-355 | 476, 500 | 380-541 | 400, 479 |
| 64 MiB in 4 KiB reads, s | 0.44-0.56 | 0.49, 0.50 | 0.44-0.57 | 0.33, 0.35 |
| Warm `import numpy, xarray`, s (local and idle: 0.62-0.69) | 2.32-2.48 | 1.71, 1.78 | 1.86-2.93 | 2.04, 2.11 |
| `git status`, ms | 108-213 | 133, 142 | 97-169 | 114, 103 |
| `rsync -a` from the mount, ms | 276-434 | 412, 453 | 486-559 | 396, 339 |

Walks are slower than at d7b9d99 on that machine. The likely cause is the GETATTR that kernel permission checks add to each component.

No request of an open, a read and a close could be removed. The GETATTR before each read is what keeps it coherent. `FOPEN_NOFLUSH`
on read-only handles would leave their `fcntl` locks held, because the kernel reports the unlock at `close` only through FLUSH.

An idle mount that has opened a file still wakes ten times per second, for 0.08% of a core. The client's pause detector needs a periodic timer; the
other wake-ups were not traced.

## Fewer wake-ups, and fewer requests

A profile of one mount under `climate`: 30% in the interrupts that wake another CPU, 15% in context switches, 12% in stack reads, and about 15% in the mount's own code. So allocations and locks were left alone.

µs per `stat` at depth 6 against an empty FUSE file system, on an idle virtual machine of 32 cores. These are the floors.

| The reader | 13 requests | 8, with cached entries |
|---|---|---|
| Blocks | 599 | 383 |
| Polls (as built) | 244 | 163 |
| Follows its caller's CPU | 520 | 349 |
| Follows it, with `SCHED_IDLE` | 127 | 93 |

The last row did not gain when it was tried in the mount (above), but does here: `SCHED_IDLE` makes the scheduler leave the woken caller on its CPU. It is the next step for one caller, and is not built.
It needs a supervisor, because the caller preempts the reader inside its reply, and other callers wait until that reader runs again.

Per operation of `climate`, on two mounts with 26 processes, in two alternating runs at a load average of 45 to 50. These changes were switched together, so each has only the count that it affects.

| Change | Count | Before | After |
|---|---|---|---|
| A reader joins only after a lasting backlog, and only with idle CPUs | `futex` calls; context switches | 2.5-4.7; 9.0-9.3 | 0.8-0.9; 6.2-7.0 |
| A waiting request is spawned when it is woken, and its thread sends its frame | Wake-ups of the runtime | 0.5-0.6 | 0.3 |
| A striped directory whose stripes are all leased needs no stack | Stack reads | 4.4-4.5 | 2.4-2.8 |
| All three | System calls; the mounts' CPU time in µs | 43-49; 453-574 | 29-33; 361-391 |

The rate in those runs fell, from 4,200-5,400 to 3,650-3,700 operations per second. On an overloaded machine, fewer runnable threads get a smaller share of it. `nice -10` did not change that at a load of 60.

- **Memory.** An idle mount had 57 MiB of anonymous memory, and has 10. The allocator wrote the zeros of two reused 16 MiB buffers of fuser, and gave each thread huge pages. The other 30 MiB of its resident set are
  the binary's shared pages.
- **Polling** uses the idle time of the mount's own CPUs in `/proc/stat`, instead of the machine's count of runnable threads.
- **Stack reads that remain.** A striped directory that other nodes change costs one per walk. A stable one gets its leases after 512 reads, for one lease term. `/proc/TID/syscall` cannot tell a `stat`'s last directory from the others.
- **Not built.** An alias at the first lookup would spare the `unlink` of a hard link its second walk, but any user's failing `unlink` would then detach a mount on that file.
  FUSE over io_uring is off on this machine's kernel, and fuser has no support for it.

[Cached entries](mount-kernel-caching.md#guarded-entries-without-the-two-races), since reverted, alone, in two alternating runs of a debug build at a load average of 100:

| | Without | With |
|---|---|---|
| `stat` at depth 6: requests; the mount's CPU time in µs | 13.1; 143-158 | 8.1-8.2; 90-96 |
| Requests of a warm `ls -lR` of 200 files; of `diff -r` | 5,120; 5,910 | 3,400; 4,250-4,280 |
| The mounts' CPU time per operation of `climate`, µs | 260-318 | 328-344 |

`climate` gains nothing at that rate: of its directories, only the three at the top are walked often enough.

## Other programs

| Work | Finding |
|---|---|
| `git add` of 200 files | 21,700 requests, 84% of them walks, and 5.7 commits per file with its `git commit`. Its floor is those commits |
| `tar -x` as root | Five commits per file in sequence: create, times, owner, mode and close. Each must be durable, so that is the floor |
| `find` in a directory of 50,000 files | The worst gap. GNU `fts` sorts a directory of over 10,000 entries by inode number, so the prefetch never matched, and each file took a round trip. The prefetch now detects that order. One cold run each, at a load average of 135: 430 files per second before, 6,900 after |

A directory of a million entries was not run. Only one listing at a time keeps 110,000 entries for the prefetch, and an abandoned one keeps that role until 64 others have followed.

On an idle machine, one comparison of 613eebc with the commit that had the wake-up changes but no cached entries gave: `stat` 299 and 384 µs, `ls -lR` 1,255 and 1,456 ms, `tar -x` 1,500 and 1,249 ms,
`diff -r` 1,847 and 1,166 ms, and a resident set of 73 and 37 MiB. The slower walks are not explained. A commit from before those changes took 275 to 370 µs per `stat` there. A single caller's path differs only by
the new test for idle CPUs and by the lack of huge pages, so compare those two first.
