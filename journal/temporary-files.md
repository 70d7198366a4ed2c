# `O_TMPFILE`

A temporary file is created without an entry and in the reclaim queue, like a file that has been unlinked while open. So the open lease keeps it, and a crash of its client frees it.
The difference is `is_linkable`, which the first link clears. With `O_EXCL` it is never set.

- A linkable file counts toward its quota from its creation. If the link charged it, a writer could fill the disks first and fail only when it publishes its result.
- A queue entry alone must not justify a reclaim. The worker may have started to wait for open leases before a link, and a later reader would lose a file that is then unlinked again.
  So the worker first clears `is_linkable` with `ReclaimStep::Abandon`, which does nothing to a linked file, and waits again under a new entry.

The reference model has such files, but no reclaim worker, so simulator runs from `TEMPORARY_FILE_SEED_OFFSETS` have none either. Scripted simulations cover that race.
Those runs have no filters, because the model does not know how long the creator's lease makes them give `EBUSY`. They have no snapshots, which would wait for a seal worker.
The audit writes and links such files under faults, through the library and through mounts, and reads them back.
