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
| `--buffer-writes` | Accepted, without effect. `--sync` selects durable writes |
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

**Open.** Before 6.18, only one of several concurrent `syncfs` calls learns of discarded writes, and only the first after a kill. Failing the write-back of a page of the
mount itself would set the superblock's error, which every descriptor reports. That was not built.

**Tests.** `durable_writes`. None covers the report of discarded writes.
