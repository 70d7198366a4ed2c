# `restore` dropped layouts, and failed beside a closed or replaced server

**Found by** model testers.

| Script | Cause | Fix |
|---|---|---|
| `restore_drops_directory_layout.py` | Only stripe counts above 1 were kept | Each directory gets its stripe count, default stripe count and data policy, and each file its own count of copies |
| `restore_fails_beside_closed_server.py` | The exact count needs more open shards than there are | After `ENOSPC` it takes all that are available |
| `surviving_snapshot_part_is_unreadable.py` | A replica of the root that had lost its part of the snapshot gave `EIO` | The reader asks the other replica. That covers mounts too |

A backup still keeps no layouts: plain files have no place for them other than extended attributes, which the source does not list.

**Tests.** `restore_keeps_copy_counts_and_layouts`, `restore_beside_a_closed_server_stripes_a_directory_over_the_others` and `replaced_disk_refuses_its_part_of_earlier_snapshots_and_joins_later_ones`.

**Cost.** A restore sends two more queries for each file, and four for each directory.
