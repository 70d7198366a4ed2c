# Two small bugs of snapshots, and one that stays

All were **found by** model testers or a review.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| `mount --snapshot` granted exclusive `flock` locks (`snapshot_mount_grants_exclusive_lock.py`) | It did not request `FUSE_FLOCK_LOCKS`, so the kernel locked locally | It requests that. An exclusive record lock needs a writable descriptor, which no snapshot has | `snapshot_directory_and_snapshot_mount_show_the_old_tree_and_refuse_changes` |
| `restore` refused a relative path in a working directory that was created again | The walk compared the working directory's inode with the snapshot's | It is compared with the live one | `restore_takes_a_relative_path_in_a_working_directory_that_was_created_again` |

**Cost.** One request for each `flock` on such a mount, and one more walk of the working directory for each restore.

## A23: a file that is being written is newer than its snapshot

This is open, and no fix was built. A snapshot must have each write that returned before `create`. A holder may have buffered those, and it accepts further writes until it hears of the cut.

| Option | Why not |
|---|---|
| The holder separates its writes at the cut | It does not know that instant, and a later write may already have replaced an earlier one in the buffer or the objects |
| Stop all writers, flush, and then cut | Each writer waits for the slowest node, up to the open lease term. Taking a snapshot may delay changes by 100 ms |
| Take the file as of its last commit | That drops writes that have returned |
