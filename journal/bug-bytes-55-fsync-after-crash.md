# bytes-55: `fsync` confirmed writes that the mount's crash had lost

**Problem.** A job writes a file, the mount crashes and is replaced, and the job runs `sync FILE`. That succeeded, although the node had not rebooted and the job had seen no error.

| Option | Result |
|---|---|
| Fail the first `fsync` of every file after a crash | Not built: each file on the node would give one false error, for as long as the mount runs |
| The owner shard marks a file whose exclusive lease has expired | Not built. It would cover other nodes too, but it does not know whether a write was buffered, and it changes the stored inode |
| A memory file that the supervisor keeps | Not built: a foreground mount has no supervisor, and `varve mount` replaces it too |
| Mark the file in the FUSE handlers | Not built: the library's writes through the mount's socket pass no handler, and the handlers do not see a background commit |
| **The client marks a file in a table under `/run` while it has buffered writes** | Built (`crash_record.rs`, `crash_table.rs`) |

The mark precedes the first buffered write, and is removed by the commit that empties the buffers. So it costs two `pwrite` calls on tmpfs per batch, and none per write. If it cannot be written, the write is not buffered.
With `--writable-mappings` a page lease also holds the mark, since stores are invisible to the mount.

The table is named after the mount's device number. A name from the path would collide between mount namespaces, and between a detached mount and its successor. Device numbers are reused, so no table needs cleaning up.
The replacement copies the table before it attaches, so a second crash loses nothing.

An independent test found that a full `/run` failed that copy, and with it each replacement. The replacement now makes a hard link after `ENOSPC`.
A `rename` would lose the table if the replacement failed before it attached. An unconditional link would let two processes use the same slots: the replacements of two bind mounts, or a replacement and a
process whose connection was only aborted. So each process holds a shared lock on its table, and a locked table is not linked. The test is `crashes::mount_is_replaced_and_reports_lost_writes_while_run_is_full`,
which timed out without the link. A `/run` without a free inode still prevents the replacement.

The error follows Linux's rule for a failed write-back: each descriptor that is open at the first report gets `EIO` once. Writes and `close` do not fail, or a restarted job could not repair its file.
A truncation to size 0 on this mount dismisses the error, so a job that rewrites its output sees none.

**Limits.** A batch whose commit was applied but not yet acknowledged counts as lost. `fsync` on another node, after a reboot, or after an `umount` of the crashed mount reports nothing: that is P6's exception for a silent node.

**Test.** `crashes::fsync_of_a_new_descriptor_reports_the_writes_that_a_crash_has_lost`. Without the fix, its first four `fsync` calls succeed.
In one kill under eight writers, `fsync` failed for all 19 files that had lost bytes, and for 1 of the 304 that had not.
