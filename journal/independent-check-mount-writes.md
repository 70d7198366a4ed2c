# Independent check of the mount's writes and names

The tester was a model that wrote none of the checked code. It tested 1e18e31 on Linux 7.3, with default settings, on one machine with a load of 80 to 145.
It started late, so it tested for about 10 minutes instead of 30. Kernels before 6.18 were only simulated with `setarch --uname-2.6`.

## What did not hold

The model found the first two by reading, and the others in runs.

| Find | With the trigger | Without | State |
|---|---|---|---|
| A linked `io_uring` append that runs at the return of a `pwrite` to the same file gets that call's flags | 195 of 400 acknowledged records were replaced | 0 of 248 | Fixed |
| The rollback of such a write, at the return of `open(O_TRUNC)` of any file, is applied as a truncation | 87 of 150 writes of another mount were deleted | 0 of 150 | Fixed |
| An `O_APPEND` write gives `EBUSY` after its thread's `io_uring` write of 256 bytes or more with `O_DIRECT` | 38 of about 1,100 | 0 of about 1,200 | Fixed |
| With the barrier, concurrent `syncfs` calls succeed although the mount was killed. This was listed, without a test | Confirmed bytes of 46 files were lost | None with SYNCFS, or with one caller | Expected failure |
| `io_uring_writes_are_not_refused_beside_readers` fails under load | One refusal in one run on 1e18e31, with one writer at a time | | Open: 7 runs on fd46b05 passed, and the cause is unknown |
| Squashed root: `access("directory/.", F_OK)` succeeds for mode 0700. `open` of a forbidden socket gives `ENXIO`, and `connect` to a forbidden file `ECONNREFUSED` | | `EACCES` for user 65534 | Open; none grants access |

**The first two.** `/proc/TID/syscall` still shows a call while the kernel runs `io_uring` requests at its return. Only requests on `O_DIRECT` descriptors run there; others go to a worker.
The call now counts only if the stack shows that it made the request, or if the process has no ring. Comparing offsets was rejected: after a `write`, the position equals an append's offset.
Treating all `O_DIRECT` writes as unknown was rejected too, because ordinary parallel writers would get `EBUSY`.

The fix costs one stack read for each `O_DIRECT` write that is not buffered at once, and for each truncation of a descriptor. Without stacks it lists the caller's descriptors, and a process with a ring then has the limits of
unknown flags. One case remains by reading: a mount without stacks, and a ring whose descriptor was registered and closed. `list_reads` trusts the visible call in the same way, which was not tried.

A first attempt at the rollback used a refused append, and lost nothing, probably because a refusal refreshes the kernel's size. A write from a bad address sends no request.

**The third.** The write left a `Continuation`, which the thread's next append took for its own, and so compared an old size.

## What held

Faults were kills and pauses of servers, and in the first two rows also pauses of mounts.

| Trial | Result |
|---|---|
| Eight kinds of append and failed write as a user, on three mounts, 12 faults, then `syncfs` and a kill of all mounts | 2,214 records once each, and no refused one |
| `flock`, POSIX and open file description locks that end with `close` and protect a counter, 12 faults | 8,826 locks, no false `EAGAIN`, no lost increment |
| `open`, `access` and walks by a user after another mount's `chmod` or `chown`, beside `stat` loops | 7,698 correct with 8 faults, 14,280 without |
| Ten confirming calls while the data servers are paused: default, barrier, two missing capabilities, a user namespace, a path with a space and a comma | None returned early |
| 282 mounts that end with SIGKILL, SIGTERM, `umount -f` or `umount -l` under `syncfs`, 10 faults | No loss with SYNCFS |
| Recorded history with its checker: faults of servers (94,884 calls), and after the first two fixes of clients | No violation |
| The reproductions of the listed bugs, and 11 earlier ones | 15 passed. `size_grows_after_refused_shared_write` no longer gets the `ENOSPC` of its set-up. `read_only_mapping_misses_store` gets `ENODEV`, and on fd46b05 with `--writable-mappings` fails in 20 of 20 rounds |

Not tried: `/etc/fstab`, the global `sync`, real older kernels, `syncfs` after discarded writes, untraceable callers beyond the existing tests, and new cases of full disks and detached mounts.

## Changed tests

From 5617251 to 1e18e31:

| Test | Verdict |
|---|---|
| `io_uring_appends_keep_another_mounts_appends` | Stricter in contents: 200 distinct records, and no longer either result. Weaker in that it repeats refused calls without a bound, and has only `O_DIRECT` descriptors |
| The byte model's `EBUSY` | No earlier test is weaker: only the two new tests of untraceable callers accept it. They accept it for every kind of call and any count, so they cannot see a false refusal such as the third find |
| `start_unreplicated` | Not weaker: it is the earlier cluster. Those tests still do not run the default redundancy |
| `check_isolation` | Weaker: a rename of a file whose inode is on the dead server had to succeed, and now must give `EAGAIN` |
| `saved_request_*`, two tests | Weaker: they compare `output`, not the whole reply |
| `fsx_passes_100000_operations` | Has no mapped calls; the new variant has the earlier workload |
| `real_clients`, `parallel_io` | Now buffered. No variant has durable writes, which users' mounts have |
| `read_into_a_mapping_is_refused_for_an_untraceable_caller` | Removed, although the manual still promises that refusal |
| `syncfs_makes_writes_durable` | Stricter: four kinds of mount |
| Three tests of `kernel_size` | Their reader changed from `O_RDONLY` to `O_RDWR`, so they omit the cached descriptors |
| `concurrent_lockers_get_the_pages_*` | Its open lease term is 5 s instead of the default |
| Races in `open_name_bugs` and `fuse_limits` | More rounds and strict marks |
