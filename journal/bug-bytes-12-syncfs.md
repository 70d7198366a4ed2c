# bytes-12: `sync` and `syncfs` did not reach the mount

**Problem.** The kernel sends no SYNCFS to a mount of type `fuse` before FUSE 7.47. So every write had to be durable, `--buffer-writes` confirmed `syncfs` falsely,
and stores to mappings were lost after `syncfs` and a crash. [An earlier entry](bug-bytes-12-appends-and-syncfs.md) rejected `fuseblk` without a trial.

**Fix.** Root mounts as `fuseblk`, on a loop device. The mount first runs `syncfs` on an empty file system on that device, and falls back to `fuse` with durable writes.

| Kernel | Backing file | `syncfs` waits for |
|---|---|---|
| From 6.18 | An empty memfd, so no scan of block devices can wait for the mount | SYNCFS |
| Earlier | Three pages that a second, detached FUSE mount serves | The write-back of a page that the mount keeps dirty while it has buffered writes or writable mappings |

`setarch --uname-2.6` selects the barrier on any kernel, which the tests use. That hid one mistake: Linux 6.1 and 6.12 give a loop device the cached
size of its file, which was 0 without a `stat`. The start-up test failed there, and the mount fell back to durable writes.

## Decisions

| Question | Choice, and why |
|---|---|
| The source must name the device, but `mount --all` and the commands look for the cluster file there | A thread mounts inside a private `tmpfs` root, in which that path is the device. So the source is unchanged |
| `--buffer-writes` | Only matters [on some kernels](#which-callers-learn-of-lost-writes). `--sync` selects durable writes |
| Writable mappings where `syncfs` sends nothing | Refused at the start. That ends them for ordinary users' mounts |
| The barrier's flush fails | It waits instead, for as long as the mount has the writes. By the kernel's source, a block device's error goes to one waiter only, so others would succeed falsely |
| Discarded writes | Reported to the next `syncfs`, and to each while a handle has not reported them. `sync` does not consume the error |
| Flush at DESTROY | For up to 5 s: that wait is uninterruptible and delays every `sync` on the node |
| 64 barrier pages, as in the probe | Two suffice, because WRITEs are serial. Three cached pages keep `blkid` from waiting, and LVM skips so small a device |

## Exits that could hang

`fuseblk` sends DESTROY from the last unmount, and waits for the reply. These were found by reading:

- The last process of a mount namespace unmounts it before it closes `/dev/fuse`. The mount therefore holds a descriptor of its namespace.
- A thread that waits for DESTROY, or closes the loop device, must not share the table that has `/dev/fuse`. Such descriptors move to threads with tables of their own, and so does the watchdog's pipe.

**On Linux 6.1.197 and 6.12.124, in QEMU.** With the data server stopped for 10 s, neither of two concurrent `syncfs` or `sync` calls returned. After it resumed, a kill just after
each call lost nothing. A kill during the flush gave `EIO`, and no loop device remained. `losetup -a` worked during the waiting `syncfs`, but not during `sync`, which holds the device's open lock.

**Costs.** One loop device per mount; `sync` and the last `umount` wait for a stopped mount. Before 6.18: 30 ms at the start, and one thread handoff per barrier flush.

## Which callers learn of lost writes

Only one of several `syncfs` calls failed after a kill. `sync_blockdev` tests and clears one flag of the device. The superblock has an error sequence too, which each open file
reports once. A probe in C killed a `fuseblk` server under 8 waiting calls, and then made 8 later calls. These are the false successes, waiting/later, in 3 of 3 runs (one for the shared column and for ext4):

| Source of the error | A descriptor each: 6.1.196 | 6.12.124 | 7.3 | One shared descriptor, all three kernels |
|---|---|---|---|---|
| The barrier | 0/0 | 7/8 | 7/8 | 7/8 |
| Also a WRITE of a mapped page of the mount itself, which is never answered | 0/0 | 0/0 | 0/0 | 7/8 |
| ext4 without a journal, on a device that fails writes | 0/0 | 0/0 | 0/0 | 7/8 |

A second call on a descriptor succeeded in every cell. So "once for each open file" is all that Linux offers without SYNCFS. By its source, NFS uses the same sequence; it was not run.
ext4 with an aborted journal failed every call. The barrier reaches the superblock through `bd_super` in `mark_buffer_write_io_error`, which by the source exists from 5.8 to 6.5. 5.14 was not run, and
distributions backport such changes, so the mount tests it.

| Option | Result |
|---|---|
| A surviving process keeps the barrier waiting | Rejected: `sync` and `umount` would hang for good, and a kill of the control group ends that process too |
| The unanswered WRITE | [Built later](#buffering-on-linux-66-to-614). On 7.3, `munmap` waits for it, so a second process would hold the superblock and prevent the unmount. By the source, `sync` waits for it on 6.16 and 6.17, and a request timeout aborts the connection. Each discard uses one up. It is the way to buffer by default on 6.6 to 6.15, where `munmap` does not wait. Its tests would need such a kernel |
| The start-up test fails one barrier write. Unless two open files report that, each write is durable | Kept. That is the default of the last release on those kernels, and `--buffer-writes` again overrides it. The kernel logs the failed write |

The mount then buffered its writes on 6.1.196, and fell back on 6.12.124.

## The rules at 184bbd76

| Event | From Linux 6.18 | Earlier |
|---|---|---|
| Buffered writes lack a server | `syncfs` and `sync` wait, until `--timeout` or a fatal signal | Both wait until the writes are durable, and ignore `--timeout` and signals |
| They have lost their space | `syncfs` gives `ENOSPC` | Both wait for space |
| They were discarded, or the mount was killed | `syncfs` fails | `syncfs` gives `EIO` once for each open file, as on ext4. From 6.15 on, only one of several concurrent calls fails, and after a kill only the first |

The last `umount` waits for buffered writes for up to 5 s. Like `sync`, it also waits while the mount's process is stopped; `umount -f` does not.
Before Linux 6.18, a waiting `sync` also delays programs that open the loop device, such as `losetup` and `blkid`.

## Buffering on Linux 6.6 to 6.14

`durability/loss_reporter.rs` keeps the WRITE of one mapped page unanswered while the mount has buffered writes. The probe above had chosen its own order of the two aborts. A real kill does not.

| Question | Choice, and why |
|---|---|
| The barrier's connection can end first, and release the waiting calls before the superblock has the error | One thread's table has the page's file and, at a higher number, a copy of the barrier's `/dev/fuse`. A killed thread closes them in that order, and the first close waits in `fuse_sync_writes` until the WRITE has failed. The order of the last closes in several tables proves nothing |
| The open file keeps the file system alive | It is opened at the first write, through the mount's own clone, and closed after a second without writes and a flush. Writes are durable until it is ready, which takes five requests |
| A discard would use the WRITE up | A second file's write-back fails instead, before the barrier replies. Both run under one lock, or the barrier could reply while the periodic check has consumed the loss |
| A vendor's kernel may lack the temporary pages | `munmap` then waits for the WRITE. After 30 s the mount answers it, and stays with durable writes |
| A start-up test of the error's scope | Not built: it would give an error to programs that have already opened the mount |
| Linux 6.15 | Excluded, because its request timeout would abort the connection |

On 6.12.124, eight kills under 8 waiting and 8 later calls gave no false success, four of them with the watchdog killed first. `sync` returned in 0.12 s beside the unanswered WRITE. An `umount` directly after a write succeeded,
and the process ended 1.7 s later. No other kernel of that range was run.

**Changed tests.** Three tests of `durable_writes` need buffered writes behind the barrier, and so pass `--buffer-writes`. Their scripts are the same.
`syncfs_after_a_kill_confirms_no_lost_write` covers the default.

**Tests.** `durable_writes`. The two `default_mount_*` tests reach the unanswered WRITE only through `scripts/run-on-kernel`.
