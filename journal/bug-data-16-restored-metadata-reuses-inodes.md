# data-16: after all metadata servers are restored from snapshots, a new file shows a discarded file's bytes

**Found by** a tester of the operator's tools, a model. The data servers stayed current. fsck said `clean`.

**Cause.** Sequence numbers restart from the snapshot, so an inode number is used again, and a first write accepts the existing object. No peer remembers a later state.

**Fix.** No change of the data servers' format was needed. A file's epochs start at its creation time in nanoseconds, and each request names the epochs that the file never had.
An object with such an epoch is emptied. An existing file skips to the present time, with a truncation to its size, at its first new epoch, write-sharing or hole after a shard's start.
That also protects files between `recover` and `fsck --repair` (data-25). An inode grows by 10 bytes, a new object takes one more journal record, and the first sparse write of a lease one more commit.

**Rejected.** Inode numbers from the clock: they would weaken the peers' evidence of an old disk.

**Regression.** The first version counted every object with a skipped epoch as lost. A tester of the fix, a model, lost files that way whose only discarded change was a sparse or shared write.
Epochs now advance in steps of 4,096, plus 1 for each reduction of the size, so the object's epoch shows whether the discarded history has had one.

**Limits.** Objects keep no old versions, so discarded overwrites within the size stay visible. A file whose objects are ahead gives `EIO` until its epoch skips or `fsck --repair` runs.

**Test.** `restored_metadata::*` (`data` suite).
`restored_file_has_no_discarded_overwrite` is an expected failure. No fix was built: it could only give `EIO` for bytes that their writer had synced.
