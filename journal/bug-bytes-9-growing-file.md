# bytes-9: readers of a growing file got zeros, `SIGBUS` or a false end

**Found by.** Testers of the mount and of real programs, both models.

**Symptom.** Zeros inside a log beside `chmod`; `SIGBUS` below the size that `fstat` gave; end of file from `io_submit` for synced bytes.

**Cause.** Replies raised the kernel's size over padded pages. The mount counted a write's size as the kernel's before the writer had
applied it. Direct handles were never given a new size.

**Fix.** `read` uses [direct I/O](direct-io.md). Before a reply changes the size, the mount drops unleased pages. A `stat` of an open file
returns once the kernel has its size. All open files are refreshed twice a second.

**Regression.** `fuse_direct_IO` returns 0 for a read at or beyond the cached size, without a request, and with direct I/O that concerned every
descriptor. A size that is too large would be no cure, because appends and `lseek` use it.

**Second fix.** A write returns only after the other mounts' kernels have it: see [subscriptions](subscriptions.md).

**Still open.** A kernel whose mount is silent keeps its size, and no FUSE size has an expiry for these calls. That entry lists three short windows too.

**Tests.** `direct_io::readers_of_a_growing_log_get_no_zeros_beside_chmod`,
`kernel_size::mapping_reaches_the_size_that_stat_gave_for_a_growing_file`,
`kernel_size::asynchronous_reads_and_locks_from_the_end_follow_another_mount`. `kernel_size::asynchronous_read_follows_another_mounts_write_at_once`.
Expected to fail: `fuse_limits::asynchronous_read_on_a_silent_mount_follows_another_mounts_write`, and
`byte_model::tail_reads_follow_truncations_of_a_mapped_file_without_a_stat`.

## Third fix: no early return, and a wait for stalled mounts

**Early return.** The plan was to put the size in the notice. But a subscriber's `stat` never needed a recall. Its refresh waited for the writer's lease in three other ways: it dropped
a page whose READ waited for that lease, its own truncation waited for it, or its file was mapped. A size in the notice solves none of these, and can be outdated by a merged notice.

| Option | Result |
|---|---|
| The writer returns its lease on a recall, and continues if the size is unchanged | Not built: a competing writer would make long appends return short counts |
| Publish only after a call's last request | Not built: the length of an `io_uring` append is unknown, and a fault ends a call without a request |
| After 20 ms, the subscriber drops the pages around its running READs, makes those repeat, and raises the size | Built (`foreign_change.rs`). It needs no lease and no data server, so all three exceptions and the 6 s timeout are gone |

The first version let a READ finish and then repeated it, and doubled the 20 ms for each repetition. But a READ that waits for the lease always overlaps its holder's notice, so with untraceable
appenders it starved, and the writers waited for seconds: `appends_of_untraceable_callers_match_the_model` ran for over 7 minutes. A READ now restarts when the notice is handled, and only every
2^n-th timeout is 2^n times as long, from 4 ms. The probe of the file's lock that precedes a confirmation waited for such a READ too, in the permission check of its `open`. A timeout of
20 ms made `io_uring_writes_are_not_refused_beside_readers` fail under load, so the kernel now discards that check's attributes.

With unknown kernel symbols, the raise once overtook the reply to the subscriber's own truncation, which then replaced it (`truncations_match_the_model_with_unknown_symbols`). The fallback now waits for a
later request under the file's lock, or for 1 s after that reply. The latter is no proof: a probe of the lock would be one, but that truncation can wait for a READ, and so for the writer's lease.

That fallback cannot lower a size, because the `statx` that does so would zero the end of a page after its READ. A size that is too large affects no read or `stat`, only an append's offset and a
`SEEK_END` lock. The subscriber accepts it during its own truncation, after 100 ms for a mapped file, and after 1 s with a running READ.

**Stalled mount.** The writer waits until the subscriber has sent nothing, or has confirmed nothing, for the open lease term. The earlier long timeout failed because each repetition of the
writer's query needed a new refresh. The shard now answers `PublicationPending` after 1.1 s, and the next query continues the same wait. The subscriber's requests for more time are gone.

A stopped mount cannot subscribe again after a failover, so subscriptions are logged. Logging only which clients have any would make all writes on a shard wait for one dead node. Not waiting for the
record would lose the subscriptions that a cut-off leader accepts during its last lease.

A write waits for every mount that has the file open, also for writing only: that kernel still uses its size for offsets and lock ranges. A subscription now ends 10 ms after the close instead of 500 ms.

**Costs.** An `open` waits for one log write, unless that mount has the file open, and its `close` logs a record. While the shard's log hangs, opens wait too. A mount sends one more renewal
per 3 s to each shard on which it has a subscription. On a loaded machine, the median `open` and `close` of a small file took 0.14, 0.28 and 0.27 ms at 613eebc, and 1.18, 1.11 and 1.26 ms
afterwards. The latter is a development build with other changes too.

**Tests.** `unresponsive_mounts::*`, `byte_model::tail_reads_follow_truncations_of_a_mapped_file_without_a_stat`, and `subscriptions::*` in the simulator.

`nodes_that_append_truncate_and_read_all_finish` twice got `EOPNOTSUPP` for an `io_uring` append, at an offset that the mount had not logged. By reading, another refresh could confirm a lower size
just before the fallback's raise arrived. No lower size is confirmed during that raise now.

**A write that returns after a later truncation.** `truncations_of_untraceable_callers_match_the_model` found zeros beyond the end of a file. While a write waited for its subscribers, another node's truncation lowered
its kernel's size, and the confirmation of that size forgot the write. Its reply then raised the size over a padded page. Until that reply is applied, no lower size is confirmed, and a short READ below
the write's end waits. Without a later request as proof, that lasts for 1 s after the reply. The test is `write_that_returns_after_a_later_truncation_shows_no_zeros`.
