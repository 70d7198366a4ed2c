# What the kernel may cache, and what it decides alone

## Problem

With entry and attribute timeouts of zero, each path component is a request to the mount. Against an empty FUSE file
system, one caller's `stat` at depth 6 ran at 1,440 to 1,490 per second, and at 11,800 to 13,900 with directory entries
cached in the kernel. The client already holds leases on those entries, so passing them on looked free.

## Options for directory entries

| Option | Why it was rejected |
|---|---|
| Timeout within the lease, `inval_entry` at revocation | The notification takes the parent's `i_rwsem`. A local rename holds that lock while it waits for the same revocation. |
| Timeout within the lease, `inc_epoch` at revocation (Linux 6.16) | It takes no lock, but each revocation drops every entry of the mount. It also has the flaw below. |
| A 20 ms timeout that a revocation waits out | The kernel starts a timeout when the caller next runs, not when the mount replies, and counts it in jiffies, which stop during a suspend. |
| Recheck the ancestors' leases at the last lookup, and answer ESTALE | `open(O_PATH)`, `..` and a directory as the last component send no such lookup. A call on a descriptor cannot repeat its walk, so the ESTALE would reach the program. |

The common flaw: the mount checks its lease and then writes the reply. If it is paused in between, the lease runs out,
another node's rename is acknowledged, and the kernel then caches the old entry for a full timeout. FUSE has no absolute
deadline. With a timeout of zero, the same late reply serves only the call that began before the rename, which is
linearizable. A cached entry also skips the search permission check, and a local rename carries its timeout over to a
name that no lease covers.

These options were reasoned from the kernel's source. Only the upper bound on their gain was measured
([mount-speed.md](mount-speed.md)). The timeouts stay zero by default. `readdirplus` is off for the same reason: with zero timeouts
the kernel would discard the attributes.

Answering the GETATTR of a `stat` from the LOOKUP before it would save one round trip of two. The mount cannot tell that
pair from `open(O_PATH)` and a later `fstat`, which has to see changes in between, so it was not built.

## What the kernel decides between requests

A system call is several requests, and other nodes act between them. Three cases needed code.

- **Two identical renames both succeeded.** The kernel looks up the source, then the target, and returns 0 without a
  RENAME if they are one inode. If another node makes the same rename between the lookups, they are. Found while working
  out what the history checker would have to allow for mounts. The mount now remembers each thread's latest lookup. If the
  next one finds the same inode under another name, the thread is in a rename, and the first name no longer holds, it
  answers ESTALE and the kernel walks again. It has to answer so twice, because a failed revalidation is followed by a
  fresh lookup. That is why it checks the system call: a plain `stat` would get the error.
- **An open could fail on a name that always existed.** If the file is replaced between LOOKUP and OPEN, ESTALE makes the
  kernel walk again, but only once. The lookup proves that the file had a link at its start time, so the hold term counts
  from then and the open succeeds on the replaced file, as it does locally.
- **FIFOs ignored their modes.** Without `default_permissions` the kernel checks nothing, and it sends no OPEN for a FIFO
  or socket. pjdfstest passed regardless; a test by hand opened another user's FIFO of mode 0600. `default_permissions`
  would stat every component on all its stripes. The lookup now refuses, unless `/proc` shows a harmless system call.

The first guard was incomplete, and it left EISDIR and ENOTDIR from two lookups as a race "by construction".
[independent-check.md](independent-check.md) has what the audit found there, and the fixes.

[mount-permissions.md](mount-permissions.md) describes what has replaced the rename guard and the FIFO check.

## Wrong guesses

- Regular files seemed to need an inode table, and so a bound on it. Their handle is their inode number, so the table
  holds only the other types, and a walk over files takes no memory.
- The test that restarts servers under an open file hung for two minutes. Each server process that the test started
  inherited the descriptor, closed it at `exec`, and waited in FLUSH for the server that it was about to become. The test
  now writes from a separate process.

## syncfs

A plain FUSE mount receives SYNCFS only from protocol 7.47, which the mount requests where it is offered. Linux 7.3 offers
7.46: a write, `syncfs` and SIGKILL of the mount left an empty file. So the handler has not run against a kernel. Other
nodes do see such a write, because reads are coherent. `fuseblk` mounts get SYNCFS earlier, but need a block device, and
would change the source and the type by which tools recognize a network file system.

## The two designs, built

In 0.2.0, both were options of `--kernel-cache`, and cached only directories, for 20 ms. Neither could be made exact, so both
were removed. [mount-speed.md](mount-speed.md) has the measurements.

| | Default | `guarded` | `timeout` |
|---|---|---|---|
| The kernel caches | Nothing | Entries | Entries and attributes |
| Requests of a `stat` with 7 components | 15 | 9 | 2 |
| Its speed on an idle machine | 1 | 1.6 times | 3.1 times |
| After another node's change | Nothing waits | Walks through the parent wait for the timeout | The change waits for the timeout |
| A paused or cut-off mount | Exact | The parent's GETATTR blocks the walk | A reply that a pause delays outlasts its lease |

Neither sends an invalidation. `inval_entry` and `expire_entry` take the parent's lock, and an entry that `inc_epoch` ends loses the
mounts below it. So both wait until the timeout has passed, measured on the coarse clock, which follows the kernel's tick counter.

- **A caller that is paused before it applies a reply** is handled, except for one case. A timeout counts from that thread's next
  request, or from a stack that shows it outside the lookup. A thread on a CPU has no readable stack, and after 200 ms is assumed to have
  applied its reply. A virtual CPU that stalls for longer breaks that assumption.
- **A cached source of two equal renames** needs no code: only directories are cached, and a directory under a new name gets an alias.
  That was reasoned, not tested. But if another node removes the cached source and creates a file at the target between the kernel's two
  steps, the rename gives an `ENOTDIR` that never held. A fix needs the entries that each thread has used in its current call.
- **A local rename** moves a timeout to a name that no lease covers. `guarded` moves its record too. In `timeout` mode this is another
  window, as is a change through the mount's socket, which releases its lease without a revocation.

So neither is the default. The tests fail without the wait only if a change takes less than 20 ms: on tmpfs they did, and on an overloaded disk they did not.

## Guarded entries, without the two races

Walks were 80% of the requests of `ls -lR`, `diff -r` and `git add`, and over 80% of a request's cost is in the kernel. So only fewer requests could gain much.

**Attributes stay uncached.** `fstat` of a directory and a permission check test the same timeout, and a call can start and end at one directory. No request would then follow the call's start,
and only such a request can notice that the whole node has stalled. No reply leaves the mode valid and the times invalid. So the floor of an exact `stat` at depth 6 is 8 requests, not 2.

**Entries are cached** (`namespace/cached_entries.rs`). The parent's GETATTR precedes each use of one in the same call, and waits until each entry that the kernel may have there is verified or
has expired. That holds after any stall, and needs no invalidation. The earlier `guarded` mode had two races.

| Problem | Solution |
|---|---|
| A timeout starts when the caller applies the reply | It counts from that thread's next request. Only a lookup in the middle of a path gets one, according to the stack, so a GETATTR follows unless the directory is a mount point. Otherwise `/proc` must show the thread as gone or outside FUSE |
| A cached source of a rename has no lookup, so `ENOTDIR` may never have held | The kernel checks the source parent's permissions before it compares the types. If that GETATTR follows a rename's only lookup, and that found a file, it gives `ESTALE`. The kernel repeats the call with both lookups |
| A rename into a snapshot also has one visible lookup, and got that `ESTALE` twice | The repetition passes |
| `EINVAL` and `ENOTEMPTY` come from the dentry tree, without that GETATTR | The target's lookup checks each pair that a cached source could form. It reads the stack only if an ancestor has no lease |
| `chmod` and the sticky bit use the directory's cached owner | The guard also verifies the entry's permissions |
| A local rename moves the timeout to another name | Each move adds a guarded position. The old one ends with that thread's next request, so a job that renames or removes its own directory does not wait |
| `rmdir` must name the directory that the kernel has | The table keeps the last directory that had a timeout at each name |
| A `stat` of a cached directory finds it removed | It reads the name again, as after a lookup |
| The mount's own walk needs a LOOKUP to refresh permissions | It waits for the timeout's end |

One inference remains, for a thread that has left through a mount point and then never leaves its CPU: its stack is unreadable, and 0.5 s of its CPU time count as proof that it has applied the reply.
Linux 6.1 and earlier may use a cached rename target too, so they get no timeouts. Nor do mounts that cannot read stacks. No kernel between 6.2 and 7.3 was run.

| Rejected, by reasoning | Why |
|---|---|
| One thread of the mount installs all timeouts | Its return is a simpler proof, but each installation is a walk from the root, and makes `umount` fail with `EBUSY` meanwhile |
| A long timeout with active expiry | The guard needs the waiting fallback anyway, for a dentry that no path reaches |
| Repeating every rename that has a cached source | The kernel repeats a call once, and other races need that |

With the real timeout of 8 ms, a loaded machine's commit outlasts it, and 8 of 10 tests passed without the guard. `tests/mount/cached_entries.rs` therefore reports a longer tick to the mount.

**Reverted.** Commits 714ec3d4 to 1aa552e9 have this design. A cache stays only if no race remains by design, and the inference from CPU time is one: a stall of the virtual machine can count as a thread's CPU time.
The rename checks also rest on stacks and on the order of requests, which were seen on one kernel only. No test failed when the handling of late replies or of operands was disabled, and `climate` gained nothing.
To bring it back, replace that inference with an invalidation or a wait, give those two parts tests, and run it on Linux 6.12.
