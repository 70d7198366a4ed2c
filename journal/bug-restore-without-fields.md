# A restore cleared immutable flags that the backup had not recorded

**Found by** a model tester. The first row is a regression of 4d18cf81.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| `varve cp -aT` of a backup of 0.3.0, or without `CAP_SYS_ADMIN`, cleared each flag of the live tree | An inode without fields counted as mutable | It does so only in `current` of a complete run with a `base_id`, without a foreign table, and if the probe attribute of the backup directory is readable | `restore_keeps_immutable_flags_that_the_backup_has_not_recorded` |
| A backup without `CAP_SYS_ADMIN` left stale attributes | It took a hidden attribute for an absent one | It fails if earlier runs could set the probe attribute | None |
| `varve cp -a` of a whole backup directory applied the fields, so a restore from the copy had none | It consumed the attribute wherever it was | Below a backup directory that is copied whole, it copies the attribute | `imported_backup_directory_restores_the_fields` |

**Rejected.** A check of the capability misses user namespaces, and copies that have lost their attributes. A probe attribute with its own name would fail the backup of a backup on NFS.

**Checked too.** Trees in `removed` can be from any version, so they clear no flag. In nested backups, each level must qualify.

**Cost.** A restore from `removed` or from an incomplete run gives `EPERM` for an immutable file that differs. An import takes two more `stat` calls for each directory of root.

**Open.** A mount of only `current` hides the table of a backup without attributes, and nothing in `current` shows that.
