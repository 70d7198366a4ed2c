# Subscriptions: a write waits for other nodes' kernels

[bytes-9](bug-bytes-9-growing-file.md#third-fix-no-early-return-and-a-wait-for-stalled-mounts) has since removed the exceptions below, and logs the subscriptions.

The kernel uses its cached size and pages without a request: for asynchronous reads, `sendfile`, `copy_file_range`, mappings, `SEEK_END` locks and an append's
offset. Refreshing them twice a second left [false ends of file](bug-bytes-9-growing-file.md) and [wrong offsets](bug-bytes-11-stale-size.md).

| Option | Result |
|---|---|
| Refresh when the inode's lease is revoked | Not built: the revocation precedes the write, and a file with a writer has no such lease |
| List the openers in the inode | Not built: a commit for each `open` |
| A table in the shard's memory, and a notice after each write | Built. An `open` costs a round trip. After a failover, writes wait 1.1 s for the table |

The holder of an exclusive lease remembers that its file has no subscriber, until a `stat` asks it for the size. Each `open` makes such a `stat` after it has
subscribed. A create starts with that knowledge, so a job that writes its own files sends nothing more. The first write after another client's `stat` or `open`
needs the home, and waits while that is down. `exclusive_lease_survives_a_restart_of_the_home` failed for this reason, and now writes once before the kill. Saying in the
notice whether the file has subscribers would avoid that, but a silent holder gets no notice of a later one.

One run on a heavily loaded machine, with differently optimized builds, of six processes on three mounts that write, truncate and read one file: the median
write took 34 ms instead of 12 ms, and all calls together were 27% fewer. A tester's writes of 100 bytes fell from 33,000 to 220 per second while another node
merely had the file open.

Two nodes may wait for each other's refreshes, so three cases do not wait:

- A kernel accepts no size during its own truncation. That node confirms at once, and its truncation's reply has the later size.
- A node cannot write dirty pages back during its truncation. If another asks for their lease, the truncation returns after 100 ms, and its notice follows.
- The same holds, without the delay, for the lease of an append that is long, or whose length is unknown.

A subscriber whose refresh fails, or takes 6 s, also confirms, and logs a warning. With 60 s, a tester's write never returned while another node's page read waited for a
data server: the writer repeats its request after 15 s, which needs a new refresh. Only that tester's scripts check this.

## Raising the kernel's size

A `statx` is a poor way to raise the size of a mapped file: its reply may be discarded, it needs a path, and the kernel zeroes or drops pages for it.
`fuse_notify_store` raises the size first and copies its bytes afterwards. So the mount announces a store of the last byte, and passes a null address for it. The
kernel gives `EFAULT`, keeps the size and changes no byte. That order is not a documented interface. The mount reads the size back, and uses `statx` if it differs.

## Changed tests

- `byte_model` pauses its writers after every 15 calls and then only reads, also across the end of the file with `io_submit` and `sendfile`. Slower writes had
  made only 5 of 24 histories conclusive. Every history must again have over 10% exact observations, and they have 30% to 75%.
- The mount's fixture has no timeout, as by default. `lookup_without_an_exact_size_keeps_mapped_pages` no longer accepts `EAGAIN`.
- Tests of shared mappings are skipped before Linux 6.6.
- `one_client_at_a_time_may_map_a_file` and the seeded bug `lost_mapping_makes_the_file_stale` went with the mapping claims.
