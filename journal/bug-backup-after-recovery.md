# Backups after a lossy recovery missed changes, and exited with 0

**Found by** a model tester (`backup_between_recovery_and_repair_differs.py`). Backups ran between `varve recover` and `varve fsck --repair`.
They lacked a new file below a directory with a `wrong_parent` (a regression against 0.3.0), and kept old bytes under the second name of a file with a `wrong_link_count`. No later run corrected that.

**Cause.** The comparison of snapshots finds paths through recorded parents and link counts, and a recovery can leave both wrong. Each run then trusted that `current` equalled its base.

**Fix.** After taking its snapshot, a run reads the cluster map. If any shard has a `recovery_epoch`, or no server of a replicated cluster answers, it compares all names.
That walk uses neither parents nor link counts. Modified inodes are still found without paths, so no unchanged file is read. The next run thus also corrects a backup that already differs. No format changes.

| Rejected option | Why |
|---|---|
| Compare all names once after each recovery | The faults stay until the repair, so the second run misses changes again |
| The repair deletes the backups' snapshots | Runs before it still differ, and such a snapshot may be needed after a loss |
| The backup checks the namespace until that is clean | It needs the server credentials, and scans the whole cluster |

**The end of the comparisons.** At first, a cluster that had ever been recovered compared all names for good. Now `fsck --repair` reads the recovery epochs before its scan, and after a clean result stores them
in an extended attribute of the root (`repair_marker.rs`). A run trusts the diff if its base snapshot has the present epochs. Snapshots order that record with the changes, which one in the map would not.

**Cost.** After any forced recovery, even a lossless one or the drain of a server with an unstarted shard, backups compare all names until a repair.
Each run asks all metadata servers for their map, and waits for the timeouts of unresponsive ones. Neither was measured.

**The same mistake elsewhere.** By reading, `varve snapshot diff` uses the same parents and counts, in snapshots that fsck lists as `damaged_snapshot`. It is unchanged.
`replace-disk` has no map, and is not detected. It loses a whole shard, not a part of a change, and was not tried.

**Test.** `backup_has_changes_below_a_wrong_parent_and_under_an_uncounted_link`, in `tests/failover/backups.rs`.
