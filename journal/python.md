# The Python package

## A connection per call

| Option | Verdict |
|---|---|
| A `Client` object with a background runtime | A child of `fork` has no runtime thread, and may inherit held locks |
| A cached connection, driven by the calling thread and keyed by process and user | Dropping it in a child changes the parent's epoll instance. It misses the end of the mount until a change has been sent, keeps cancelled calls queued after Ctrl-C, and its table of proofs grows |
| A connection and a runtime for each call | Chosen. Nothing outlives a call. A single `mkdir` took 7 ms at a load of 140, so loops need the bulk calls |

## Paths

The library's paths start at the cluster's root, and it follows absolute symbolic links from there. A script's paths mean what they mean to `os`. So the kernel opens each distinct directory once, and the
library's handle must have the same inode number. That also saves two of a link's four calls on the socket. Many directories with one file each gain little, because those opens are serial.

The comparison of errors with the kernel's found one difference: a link from `symlink/` gave `ENOENT` instead of `EPERM`.

## Bulk calls

Their operations are unordered, so two changes of one name would have a result that depends on timing. They are refused before any starts. Failures are raised by default, since a list of errors is easily ignored.

| 100,000 operations in one call, 4 servers with three replicas, release builds, a load of 140 on 32 cores, three runs | Per second | CPU of the script |
|---|---|---|
| `link_many` | 25,700 to 26,700 | 24 µs |
| `rename_many` | 35,000 to 44,500 | 11 to 14 µs |
| `unlink_many` | 43,100 to 54,800 | 10 to 13 µs |
| `stat_many` | 35,700 to 46,000 | 17 to 20 µs |

## Figures before 0.3.0

One `link_many` of 100,000 files between two striped directories made 26,000 links per second in each of three runs. Its cluster of four metadata servers, with three replicas, was on the same overloaded machine with 32 cores.

## Tests

The crate is a development dependency of the end-to-end tests, so their build includes the module, and they need neither maturin nor pytest. The test of the Debian package builds the wheel, beside the binary.
