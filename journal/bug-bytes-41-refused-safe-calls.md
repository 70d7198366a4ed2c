# The refusals of bytes-6 and bytes-26 include safe calls

- **Found by** a tester of those fixes, a model. Both cases pass at cdcc0f5.
- **How it showed.** With an SQLite WAL database open on the mount, 10 of 10 `io_uring` reads into heap memory gave `EOPNOTSUPP`.
  A root mount without `CAP_SYS_PTRACE` gave `ENODEV` for a read-only `MAP_SHARED`, and SQLite's WAL mode failed.
- **Cause.** The buffers of `io_uring` are not in `/proc`, so the mount cannot prove that one lies outside a mapping. FUSE has one flag for read-only and writable shared mappings.
- **Still open,** with no attempt and no expected failure. The fixes stay, because the calls lost bytes without them: see [bytes-6](bug-bytes-6-last-page-and-pinned-pages.md) and [bytes-26](bug-bytes-26-temporary-pages.md).
- **Since [cached handles](cached-handles.md),** a default mount has neither refusal. The first remains with `--writable-mappings`.
