# data-16: after all metadata servers are restored from snapshots, a new file shows a discarded file's bytes

**Found by** a tester of the operator's tools, a model. The data servers stayed current. fsck said `clean`.

**Cause.** Sequence numbers restart from the snapshot, so an inode number is used again, and a first write accepts the existing object. No peer remembers a later state.

**Open, with no attempt in code.** The manual excludes restoring a server from a backup. A fix needs an identity of the file in each object besides its inode number, which changes the data servers' format.

**Expected failure.** `new_file_has_no_discarded_bytes_after_all_metadata_disks_are_restored`.
