# xfstests

The `generic` quick group of xfstests 51346b3c has 654 tests. 419 were left out by their group, such as `dangerous`, `clone`, `shutdown`, `quota`, `fiemap` and `idmapped`.
The other 235 ran on Linux 7.3, with `--writable-mappings`, one metadata server and two data servers, in private namespaces with a read-only `/proc/sys`.

149 passed, 69 skipped themselves, and 17 failed. This is not one run: tests that met a full disk or a timeout were repeated on a new cluster, and most passes are from before the last
[fixes](fallocate.md#bugs). 263 hung before those, and 759 timed out.

| Failed | Cause |
|---|---|
| 003 | Reads do not change access times |
| 103 | It allocates all but 512 KiB of the space in `df`, which is raw space for two copies |
| 184, 434 | They open a device, and a mount is always `nodev` |
| 346 | It alternates `write` with stores to a mapping of the same file, at about 1.5 MiB/s on an overloaded machine. It exceeded 600 s; with up to 32 MiB it finds no error |
| 424 | `statx` does not report `STATX_ATTR_IMMUTABLE` |
| 504 | It expects its lock in `/proc/locks`, but the servers keep the locks |
| 688 | It sets file capabilities, which are unsupported |
| 294, 306, 732 | The harness could not remount, or mount at a third path |
| 394, 531, 564 | The environment refused to raise a `ulimit`. 531 then exceeded 150 s |
| 460, 597, 598 | The environment refused a `sysctl` |
