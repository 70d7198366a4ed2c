# Cached handles, and writable mappings as an option

[The state machine](inode-state-machine.md) has replaced this code, and lists what remains of the races below.

**Problem.** [bytes-6](bug-bytes-6-last-page-and-pinned-pages.md) has no fix, so a default mount must refuse writable shared mappings, and keep read-only ones.
`mmap` sends no request, and `FUSE_DIRECT_IO_ALLOW_MMAP` covers all direct handles or none.

| Option | Result |
|---|---|
| Keep the flag, and fail the page READs of `O_RDWR` handles | Not built: such a handle can dirty pages that another has read, and `SIGBUS` is no clear refusal |
| Cached handles only for files without a writer | Not built: `mmap` would give `ENODEV` at random, since a lease outlasts its writer's `close` |
| Cached handles without `FUSE_AUTO_INVAL_DATA` | Not built: a read within the kernel's size sends no request, so it is stale after a pause |
| **A cached handle for each `O_RDONLY` open, with `FUSE_AUTO_INVAL_DATA`** | Built. Each read starts with the GETATTR that `lseek` sends, whose handler already made the kernel's pages and size current |

With the option, all handles stay direct: automatic invalidation would let a `stat` drop pinned pages again.

**What follows.**

- The kernel drops all pages when a reply has a new size or time, and waits for running READs. So a LOOKUP, whose caller may hold a directory's lock, repeats the kernel's size and time.
- `PROT_READ` mappings of `O_RDWR` descriptors are refused too. The kernel tests `VM_MAYSHARE`, and `mprotect` could make them writable.
- The mount never sees the refused `mmap`. It logs the option's name at its first `O_RDWR` open.
- A file that another node is writing has no version, so each read drops its pages. The kernel's read-ahead then restarts with a small window.
- A read from pages is not atomic with an overlapping overwrite.
- A mount that cannot honour the option fails at its start, instead of giving `ENODEV` later.

**Changed tests.** fsx runs twice: with the option as before, and by default without mappings. The asynchronous readers of `kernel_size` open with `O_RDWR`, since a cached handle's GETATTR
would hide a missing notice.

**A deadlock that they made likely.** `byte_model::truncations_match_the_model` hung once. A truncation waits for running READs, and its kernel accepts no size meanwhile. If another node had shrunk the
file further, such a READ was short, and waited for a lower size so as not to show its padding. `ftruncate` of a file that was read through pages now keeps the exclusive lease until its call has ended.
That leaves a truncation by path, a file's first READ, and a lease that takes over 1 s. No reply is right there: the old bytes are gone, and the size cannot be lowered. So a short READ
fails with `EINTR` once the kernel's size has stayed beyond its end for 500 ms after one truncation's reply. The kernel hides a failed read-ahead; otherwise `read` gives that error, or a fault `SIGBUS`.
`reads_end_beside_truncations_by_path` hung in 3 of 3 runs before. With that change alone, 3 of 10 runs gave `EIO`, apparently since `refresh_size` used up its 1,000 attempts within the 500 ms.
With a delay between its later attempts, 24 of 24 passed. Not built: the lease for a truncation by path, which would make the error rarer.

**Zeros beside `chmod`.** `readers_of_a_growing_log_get_no_zeros_beside_chmod` failed in 11 of 24 runs, and in 0 of 9 without its `chmod`.

| Guess | Result |
|---|---|
| The reply raises the size over a page's padding, so drop the pages under a barrier | 6 of 12 failed |
| The reply *lowers* a size that the kernel was given meanwhile, and `truncate_pagecache` zeroes real bytes in place | 0 of 24 failed |

If the mount does not know the kernel's size, it now reads it for a SETATTR or LINK reply, which costs one `statx`. No reply or raise with a larger size passes until that reply is applied.

Seen by reading, not reproduced, and not fixed:

- A mount that cannot reach itself within 1 s still replies with the file's size.
- A truncation's reply can have a size that includes another node's later append, beyond a padded page.
- A reader that is preempted between finding a padded page and reading the size could copy that page after it was dropped and the size was raised.

## The rules at 184bbd76

| Descriptor | `read` | `MAP_SHARED` |
|---|---|---|
| `O_RDONLY` | From the kernel's pages, after the mount has checked that they are current. They last until the file changes, and after its last `close` until the mount has seen a few thousand other files | Works |
| `O_RDWR` | From the mount's cache or the data servers, with read-ahead | `ENODEV`, also for `PROT_READ`, unless the mount has `--writable-mappings` |

Private mappings and execution always work. Mappings, `splice`, `sendfile` and `copy_file_range` show another node's write once it has returned.
As on ext4, a read from the kernel's pages may get only part of an overwrite that runs at the same time. With `O_DIRECT` or `O_RDWR`, it gets all or none of each 1 MiB unit.

The kernel also keeps each file's size. A write or truncation on any node or in the library returns only after each other mount that has the file open has
given its kernel the change, or has been unresponsive for the open lease term. So keeping a file open slows its writers on other nodes: each write that extends it waits for a round trip to this mount, as does the first overwrite after a read here.
While another node keeps appending, a `read` at the end of the file waits for up to 0.1 s, so that `tail -f` does not stall that node.
A mount that was unresponsive for that long catches up within 2 s, and at once after an `open`, `stat`, lock or `lseek` from the end.
