# A snapshot had bytes that were written after `chmod 600`, with the earlier mode

**Found by** a model tester (`snapshot_shows_later_bytes_with_earlier_mode.py`): another user read about 120 of 1,200 such files.

**Cause.** A file with a writer at the cut gets its contents at the end of that lease, or at the fence. Its owner, mode and ACL were those of the cut.

**Fix.** A change of the permissions of a file that a snapshot still waits for also stores them for that snapshot. They are the inline contents of a clone with an empty range,
so reclamation and fsck need no new case, and no type changes.
A server of 0.3.0 ignores that clone, so a rollback changed the modes in complete snapshots (a model tester's `rollback_changes_snapshot_permissions.py`). It is now written only from format 6 on,
and until then a snapshot has the permissions of its cut. `snapshot_of_format_5_has_the_permissions_that_it_has_after_a_rollback` shows that.

| Option | Result |
|---|---|
| Take the mode from `LateState` | It has neither owner nor ACL, and an unresponsive holder leaves none |
| Delay the change until the file is sealed | A `chmod` would wait for a dead writer's lease |
| Flush before each `chmod` | Costs each `cp -p` a commit, and misses another node's `chmod` |

**Also checked.** `chown`, ACLs, and write-shared files take the same function. Set-ID bits that a write clears were already in `LateState`.
The permissions of the parent directories stay those of the cut, as the manual says of names.

**Test.** `snapshot_that_has_a_late_write_has_the_permissions_that_preceded_it`.

**Cost.** One small inode for each such change, until the snapshot is deleted.
