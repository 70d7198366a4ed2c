# An independent check of coherence between mounts

A model that wrote none of the code tested 5981ab1, fd46b05, 70912c0, 200562b and 3faf45e. It used the dev build of 8f5ebd3 on Linux 7.3, with default settings: four metadata servers, two data servers and
three mounts on one machine, whose load was between 25 and 135. It found three bugs, and no loss of confirmed data.

## Method

Processes on each mount compared every result with the writes that had returned before the call. They read through kept `O_RDONLY` and `O_RDWR` descriptors, new descriptors, `sendfile` and read-only mappings.
Most files also had concurrent `chmod`, `utime`, `link`, `stat` and listings. Faults and failed comparisons were logged; correct calls were only counted.

| Workload | Check |
|---|---|
| One appender; one appender per mount | No short result and no zeros. Each record occurs once, in order |
| Writes, appends and truncations from random mounts, one at a time | All mounts equal a model after each |
| `O_TRUNC` and a rewrite; appends that alternate with shrinks | No zeros, and no earlier version |
| An overwritten counter; one under `flock` | Mappings and lock holders have the latest value |
| Replacement by rename; racing creates and removals | One whole version, and no error |

## Finds

| Bug | Observation | Without the trigger |
|---|---|---|
| bytes-49 | With several appending mounts and no fault, `sendfile` returns 0 for the last byte of a returned append: 4 times in 1,663 appends on two mounts, 12 in 2,117 on three. `pread` was never short | 0 in 1,154 with one appender |
| bytes-50 | Of 24 readers of growing files, 4 got `EIO` from `pread` when the metadata servers were down for 64 s, and 10 when their own mount was paused for 62 s. 13 got it from `lseek` when the writer was paused for 64 s | None after pauses of 5, 25 and 40 s. None on 613eebc after the servers' outage |
| A livelock | One mount writes an inline file. Another reads it, calls `utime` once, and keeps reading. The next write does not return until the reads stop: 27 s at most in these runs, with about 750 changes per second | The write returns without the `utime`. 613eebc passes that sequence, but stalled once under the random load |

The causes are from reading only:

- bytes-49: `sendfile` uses the kernel's size, which is therefore too low. Which reply lowers it is unknown.
- bytes-50: `refresh_size` turns `SIZE_REQUEST_TIMEOUT` (60 s) into `EIO`. That is below the open lease term, and since 70912c0 each cached read can be in that call.
- The livelock: after a `utime`, `AcquireLease` accepts an earlier generation. `acquire_lease` then does not update its cached state, so `accept_lease_for_move` starts no move, and the same request repeats.

## What held

| Run | Calls | Result |
|---|---|---|
| 45 faults in three runs of 70 to 80 s: paused mounts, paused and killed servers, a kill of all servers, and partitions of a mount from one server or all, for up to 10 s | 560,000 | No error, hang or wrong result, except the zeros below. The longest call took 12.6 s |
| Five mounts killed during appends, each together with a server | 2,715 confirmed records | All were present, once. Reads waited for 69 s, and fsck was clean |
| A mount paused for 80 s, with a restart of a metadata server meanwhile | 296,000 | Only bytes-49 and bytes-50, and one short `sendfile` directly after the pause |
| A mount cut off for 80 s | 317,000 | Its kernel was stale from the end of the term until 0.8 s after the partition, as documented |
| Seven kinds of call blocked by a paused mount, each with removals, renames, links and listings of its file | 58 cases | None of these waited beyond 13 s, nor did a create in the same directory |
| b1a9e16, which proves the reply to a change: 70 s with 13 faults, and 70 s without | 438,000 | No error, hang or wrong result, except the zeros below |
| 3fe97f9, with all workloads: all metadata servers down for 80 s, and then both data servers in another run | 463,000 | Six reads and one read gave `EIO`, each 60 s after the kill (bytes-50). Nothing else failed, except the zeros below |

## Other observations

- A `pread` or `sendfile` that overlaps a shrinking truncation can return zeros from the new end to the end of that page. On ext4, 89 of 8 million such reads did too. In the runs that recorded the overlap, no other read had zeros.
- While a write or truncation waits for a paused subscriber, `chmod` on the same mount waits too, although docs/data.md limits that to 1.1 s. So does an `open` behind a truncation, and a third mount's read behind a long append.
- If a file is closed during its refresh, a mount seems to log a false `cannot refresh a changed file` with `EIO`. The warning is frequent beside readers that reopen their file.
- **Unexplained:** in one of two pauses of 80 s, the paused mount's kernel connection ended after 50 s (`ECONNABORTED`, then `ENOTCONN`), with an empty log. Other tests shared the machine. No shorter pause repeated it.

**Not tried:** writable mappings, `io_uring`, older kernels, unprivileged mounts, power loss, library clients and `varve-audit`. Python repeats a read after `EINTR`, so these runs could not see that error.

## Tests that became less strict

| Test | Commit | Change |
|---|---|---|
| `reader_sees_each_commit_of_an_unresponsive_holder` | 5981ab1 | Both reads expect the same bytes, so it no longer shows that a later commit replaces what a reader has seen |
| `read_does_not_wait_for_a_partitioned_client_without_buffered_writes` | 5981ab1 | It first creates a directory on the other shard. A holder without a connection to that shard is no longer covered |
| `change_that_reaches_the_owner_shard_ends_an_unresponsive_period` | 5981ab1 | Its replacement does not check that a change ends the period |
| `only_writable_mappings_need_linux_6_16_and_the_right_to_trace` | 70912c0 | From Linux 6.16 it accepts a mount that fails for any other reason. It no longer maps an `O_RDWR` descriptor of the untracing mount, privately or shared |
| `fsx_passes_100000_operations` | 70912c0 | It has no mapped reads or writes. A second test has them, with the option, so fsx maps nothing on a default mount |
| Three asynchronous readers of `kernel_size` | 70912c0 | They open with `O_RDWR`, which keeps their check of notices, but leaves out cached handles |
| `mapping_reaches_the_size_that_stat_gave_for_a_growing_file`, and the `mapped` case in `resized_reads` | 70912c0 | They no longer run on a mount with writable mappings |
| `io_uring_writes_are_not_refused_beside_readers` | 8f5ebd3 | It is ignored, and is no expected failure |

`concurrent_lockers_get_the_pages_*` (5981ab1) and the tests of `durable_writes` that use `run_on_mount` (fd46b05) keep their assertions, but have a term of 5 s instead of the default. That hides timeouts such as bytes-50's.
Two bounds rose from about a second to one term, as the new promise requires: in `unresponsive_subscriber_delays_one_write_*` and `reads_of_a_paused_writers_file_*`.
`reads_end_beside_truncations_by_path` (200562b) is new, and uses `os.pread`, so it cannot see the `EINTR` that its commit introduced. 3faf45e changed no existing integration test.
