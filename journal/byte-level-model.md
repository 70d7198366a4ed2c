# The byte-level model, and the kernel's file size

## The checker

A search for a linearization would demand that a call is atomic across pages and stripes, which the coherence promise does not say, and it
is exponential. The checker treats each offset as two regular registers instead: its byte, and whether it is below the size. That needs no
search. Two rules are added, because the registers alone allow too much: appends are disjoint, and concurrent writes keep the order
that the first later read saw.

Against version 0.1.0, all three random workloads fail on their first file. So do compressed NetCDF-4 (both MPI-IO implementations), independent
HDF5 (OMPIO), strided independent MPI-IO (ROMIO) and the paused mount.

## What three real mounts showed

The reproduction scripts passed with the new page cache, but the random test failed within 300 calls, twice. The kernel discards an
attribute reply that a notification, a write or another reply has overtaken, and does not tell the mount.

| Wrong answer | Cause |
|---|---|
| Old bytes after another node's truncation | For 50 ms after a shrink, the mount sent no invalidation, so that the kernel would apply the lower size. If the kernel discarded that reply anyway, the pages stayed |
| An old size, probably from `lseek` | On a direct handle, nothing made up for a discarded reply |

No notification lowers the size, and the mount's own estimate of it had races. So the mount now reads it: it finds the file among the
caller's descriptors in `/proc`, and calls `statx` with `AT_STATX_DONT_SYNC`. If the size is too large, it calls `statx` with
`AT_STATX_FORCE_SYNC` until the kernel has applied a reply. An unchanged file needs none of this.

The first version still gave a false end of file, on the fifth file: raising the size stores the last byte, and a concurrent truncation had
removed that byte. That case now takes the `statx` path too.

## Zeros at the end of a growing file

The kernel's `read` takes a page and then checks the size. If the size grows in between, it returns the zeros that pad a short READ. I guessed
that this window was negligible, because the random test never met it. Readers that follow a log meet it every few seconds.

| 12 files, each with an appender and two or three readers or `stat` loops, on a loaded machine | Reads with zeros |
|---|---|
| Before | 45 in 15 s |
| Before raising the size, wait until each earlier reader has slept, run or sent its next request | 19 in 15 s, all with a local appender |
| And treat pages as stale while a direct write extends the file | 2 in 60 s, both with `stat` |
| And let a `stat` drop the pages and store the size first, as a read does | 0 in 75 s |

## A `stat` during a truncation

Two of nine runs then gave an old size to a `stat` that overlapped an `ftruncate` on its own mount. A trace of `/dev/fuse` on Linux 7.3 showed
the right size, 256, in the reply, and `fstat` returned 0, the kernel's cached size. A directed test gave an old size in 3,515 of 15,180 calls with
truncations, and in none of 12,000 with extending writes. Making the `stat` wait for a truncation that the mount has
received left 32 in 7,520, because the kernel's truncation starts before its request. The random test therefore kept these two calls of one mount apart,
until the fix in [mapped-pages.md](mapped-pages.md).
