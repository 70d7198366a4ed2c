# data-16: after all metadata servers are restored from snapshots, a new file shows a discarded file's bytes

**Found by** a tester of the operator's tools, a model. The data servers stayed current. fsck said `clean`.

**Cause.** Sequence numbers restart from the snapshot, so an inode number is used again, and a first write accepts the existing object. No peer remembers a later state.

**Fix.** No change of the data servers' format was needed. A file's epochs start at its creation time in nanoseconds, and each request names the epochs that the file never had.
An object with such an epoch is emptied. An existing file skips to the present time, with a truncation to its size, at its first new epoch, write-sharing or hole after a shard's start.
That also protects files between `recover` and `fsck --repair` (data-25). An inode grows by 10 bytes, a new object takes one more journal record, and the first sparse write of a lease one more commit.

**Rejected.** Inode numbers from the clock: they would weaken the peers' evidence of an old disk.

**Regression.** The first version counted every object with a skipped epoch as lost. A tester of the fix, a model, lost files that way whose only discarded change was a sparse or shared write.
Epochs now advance in steps of 4,096, plus 1 for each reduction of the size, so the object's epoch shows whether the discarded history has had one.

**Limit.** A file whose objects are ahead gives `EIO` until its epoch skips or `fsck --repair` runs.

**Test.** `restored_metadata::*` (`data` suite).

## Discarded overwrites

An overwrite changed no epoch, so after a restore it was visible and fsck said `clean`. Objects keep no old bytes, so the only right answer is an error.

| Option | Verdict |
|---|---|
| Compare the object's disk version with the inode's | No. A crashed writer, a comparison of copies and every aborted lease of formats 1 to 4 leave a later version, so a crash could give `EIO`. The next commit would also hide the difference |
| Start an epoch with every lease, and refuse each written object with a foreign one | Exact, but it refuses every file that was only appended to, which was the regression above |
| Count overwrites in the epoch's low bits, like reductions | It misses one file in 4,096 |
| Start an epoch at a lease's first overwrite and with write-sharing. The object records the epoch of its latest overwrite | Chosen |

An epoch reaches the inode before any object, and only epochs that were never published are skipped. So no crash can make a recorded epoch foreign.
The client says which writes are overwrites: a data server would mistake the reordered or repeated requests of an append for them. A transferred unit always counts.
The row's `deletion_incarnation` became an enum whose first two variants encode as the option did, so no disk is converted.

**Wrong first design.** The object refused to apply the skipping epoch. Its file then stayed in the queue for good, and a confirmation through another, lost copy would
have dropped the skipped range and made the object outdated, which no operator can undo. The object now stores the verdict, and applies epochs as usual.

A sparse file's short object used to count as lost if it had a foreign epoch and a later write. Overwrites now cause such epochs, so that would have destroyed files
that were readable before. Such an object is refused instead, and can be accepted.

**A regression, caught before it landed.** A repair must finish within one epoch. A loop of `open`, overwrite and `close` now raised it every few milliseconds, and the file
never regained its copy (`file_regains_its_copy_beside_a_loop_of_leases_that_overwrite`). The repair's deferral of truncations now covers those epochs.

`slow_writer_that_alone_is_cut_off_from_a_server_completes_its_sync` counts changes of the copies by their epochs. It now subtracts the overwrite's epoch, and keeps its limit.

**Cost.** A lease that overwrites committed bytes takes one more commit and one more read of the inode, and each object that it uses one more journal record. New files, appends and
rewrites after `O_TRUNC` pay nothing, unless they go back over flushed bytes. The first such lease after a shard's start also queues a confirmation.

**Tests.** `restored_file_has_no_discarded_overwrite` (`data` suite) and `discarded_writes::*` (simulator), with two seeded bugs.

## Overwrites of a lease that the restored inode has

These keep their epoch, and were taken to equal the unsynced writes of a crashed writer. That holds only for the first flush after the restored state. A later one follows a commit
that the inode lacks, so a database could show a header that points beyond the restored size, which no crash leaves.

| Option | Verdict |
|---|---|
| An epoch per flush | No. It takes a journal record per object and flush, and a repair would never finish |
| The object records the committed disk version that its overwrite presented | It misses an overwrite of one stripe after a commit to another |
| A counter of commits in the inode | The client must learn it from each reply, or it counts a commit twice and gives a false `EIO` |
| The inode keeps the latest time of a committed write, and the object the highest that an overwrite presented | Chosen. A maximum is idempotent, so the client's value is always a lower bound |

The object compares the times when it applies a later epoch, because within an epoch a request may simply be stale. Three paths reach that before any byte is returned.
A read under another client's lease gets `StaleEpoch`, and gives `EIO` unless a new state has a later time. The first commit to a write-shared file after a shard's start raises a barrier.
fsck fences the file and applies the epoch; my first version only fenced it, and its second check, which starts from the old snapshot, never reached the object.
The barrier is omitted while one of the file's data servers is known to be down, as at the end of sharing.

**Cost.** 10 bytes per inode with objects. A slow clock of a later writer only hides its own commits.

**Not possible: overwrites by formats 1 to 4.** Their requests carried no mark and started no epoch. The expected failure `discarded_overwrite_from_before_format_5_is_refused` sends
them to a store, and they are byte for byte those of a writer that crashed before its commit. Refusing every object with a later version than its inode's would give `EIO` after
the upgrade for each file whose writer ever crashed, and for each discarded append.

**Tests.** `discarded_writes::*restored*` (simulator) and `fsck_lists_the_discarded_overwrites_of_a_lease_that_the_restored_inode_has` (`data` suite).
