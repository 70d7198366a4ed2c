# Snapshots kept users from freeing space

**Found by** model testers, as leads, and by an experiment with eleven states of a file on full data disks.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| `rotate` deleted nothing on a full metadata server, or at 1,024 snapshots | It created first | A snapshot that replaces another may be the 1,025th (format 6). After `ENOSPC` or `EMLINK`, it deletes those beyond `--keep`, and repeats the creation for 30 s | `rotation_on_a_full_server_deletes_those_beyond_the_count_and_waits_for_the_space`, `rotation_at_the_limit_of_snapshots_replaces_one_and_adds_none` |
| A truncation to 0 gave `ENOSPC` after a refused or shared write | Copies that may differ cannot be linked, so the file was copied | After that `ENOSPC`, the client waits for the end of the sharing and for the comparison, and links | `truncation_to_0_succeeds_on_full_disks_while_copies_may_differ` |
| A truncation to 0 freed nothing of a log that had filled the disks since the snapshot | The linked clone took all bytes | The clone is cut to the frozen size when the file's truncation is confirmed | `truncation_to_0_frees_the_bytes_that_were_appended_after_the_snapshot` |
| A deleted snapshot's space returned after 270 s (`deleted_snapshot_frees_space_late.py`) | A new clone is queued as a truncation, and the stored queue lags by a pass | The pass that confirms the truncation also tries to reclaim the clone | `clone_of_a_snapshot_that_is_deleted_at_once_is_freed_by_the_first_pass_that_reads_it` |

Format 6 adds `CatalogRequest::CreateReplacement`. A server of 0.3.0 leaves a clone uncut, and a client of 0.3.0 does not wait.

| Rejected option | Why |
|---|---|
| `rotate` always deletes first | Each failed creation would cost a snapshot |
| After `ENOSPC` or `EMLINK`, delete the one that the new snapshot would displace | Built in 09647066. A reviewer saw that it breaks N9: if the server stays full, the series has one fewer than `--keep` |
| A rotation's snapshot may use the reserve | It would retain the files that have filled the server. Removing them would then free nothing for a whole series, and their history would use the reserve that removals and failovers need (A13). From reading; not built |
| Link copies that may differ | A later comparison would rewrite the shared file |
| Cut the clone when it is adopted | A data server could cut the shared file first, and a reader of the live file would find damage |
| Truncate to the frozen size, and then to 0 | Others could see the first size, and a crash could leave it |

**Cost.** An interrupted rotation can leave 1,025 snapshots until the next one of its series. A truncation that finally gives `ENOSPC` can wait half an open lease term.
The confirmation of an epoch reads the last whole clone of a file that has been truncated to 0.

**Open.** On a full server, a series with exactly `--keep` snapshots frees nothing, as in 0.3.0. `rotation_on_a_server_that_stays_full_keeps_the_count_and_replaces_the_oldest` asserts the count, and expects the failure of the rest.
A truncation to another size below the snapshot's must divide one object between two inodes, so it needs space. It would free no byte of the snapshot.
Truncating to the snapshot's size needs no clone, and frees the rest. A clone stays uncut if the file has a removed copy at the confirmation (uncut-clone).
`FrozenContents::size` is one value for all epochs, so it does not fall when the later snapshots are deleted (retained-append). A model tester found both, and each has an expected failure. No fix was tried.
