# shards-8: a full XFS volume, or repairable damage, stopped a server

**Found by** a tester of the metadata servers, a model.

**How it showed.** Servers aborted with `attempt to multiply with overflow` on a full XFS volume. A replicated server exited at every start
with a truncated or unreadable manifest, with zeros at the end of a log segment, without its last segments, or with a truncated `start`
file.

**Cause.** XFS reports a negative count of free blocks while an allocation fails. Only errors of `list_cf` counted as a damaged manifest.
After a gap, the log's reader resumed at the next fragment, even in the middle of a batch. A log without any fragment was refused.

**Fix.** One function computes the free bytes, for both kinds of server. Any corruption at the open, and `EIO` on the manifest, replace the
stores. The reader resumes only at the start of a batch, a missing log is a gap, and a block beyond the end of `start` counts as damaged.

**Test.** `truncated_manifest_is_repaired` and `unreadable_manifest_is_repaired` (`failover`). In `varve-log`:
`batch_without_its_first_fragment_is_not_replayed`, `log_without_its_segments_continues_after_a_gap`,
`truncated_start_file_is_read_from_its_first_block` and `negative_count_of_free_blocks_means_a_full_volume`.
