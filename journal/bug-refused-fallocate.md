# A refused `fallocate` extended the file

**Found** by two model testers of 0.3.0. `fallocate -l 1G` under a limit of 100 MiB gave `EDQUOT`, and left a file of 96 MiB. Later appends followed those zeros.

**Cause.** The client requested the allowance for each batch of 16 MiB, and committed each.

**Fix.** An allocation keeps the exclusive lease to its end, and first requests the allowance for the whole range. `ENOSPC` had the same effect, and cannot be known in advance, since data servers reserve only what a client buffers.
So after any errno the client truncates the file to its old size under the same lease, unless another write or truncation of that client has intervened. The mount then lowers its kernel's size before the next append.

A model tester of that fix found that a snapshot during the call defeated it: the truncation first froze the larger size, and then lacked the space for a clone.
The rollback is now `UndoExtension` (format 6), which the snapshots that still wait for the lease follow. Its test is `snapshot_during_a_refused_allocation_has_none_of_it` in the simulator.
Committing the size only at the end would need no rollback. But one batch for the whole range has no bound on its memory, and between several batches a new segment would take over the units beyond the committed size.

A `stat` during the call can see the larger size, and a read on the same node its zeros. After `ENOSPC`, the modification time has changed and holes below the old size may be filled. A timeout, a signal or a crash still leaves a part of the range allocated.

**Also checked.** A write of several batches returns a short count, which is no refusal. A truncation is one change.

**Tests.** `holes::refused_allocation_changes_nothing`, and `holes::allocation_takes_space_until_it_is_punched`. That one relied on the bug to fill the disks, and now fills them with writes.

**Cost.** One request for the allowance instead of one for each 64 MiB.

## The modification time after `ENOSPC` (open)

ext4 changes it too. On a loop device of 32 MiB under Linux 7.3, a `posix_fallocate` of 1 GiB gave `ENOSPC`, set the time to the present, and also left a size of 25 MB.
Two fixes were considered by reading, and neither was built:

| Option | Problem |
|---|---|
| `UndoExtension` restores the earlier time | Another node's `utimes` needs no lease, and the next batch erases its trace (`time_floor`). The rollback would then undo a call that has succeeded |
| The batches carry no time, and a last change sets it | A crash or timeout leaves a larger file with its old time, which `make` and incremental copies would miss |
