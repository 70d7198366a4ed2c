# A backup exited with 0 and differed from its snapshot

**Found by** model testers, and by a review.

| Trigger | Cause | Fix |
|---|---|---|
| A second disk was seeded with `cp -a` (`copied_backup_takes_foreign_base.py`) | The base was known by name, which both directories used | The state has the base's ID. A directory that sees a snapshot of its prefix which it has not taken gets a new prefix |
| A case-insensitive target (`backup_loses_file_on_casefold_target.py`) | Any entry at a file's path counted as its old version | Only a name that a listing or the base has shown is replaced. Other links are exclusive, and `EEXIST` is reported |
| ext4 stored the year 1850 as 1901 (`backup_differs_with_status_0.py`) | `utimensat` succeeds | Owner, mode, time and attributes are read back |
| A directory kept a removed `security.` attribute | Only three prefixes were removed | All are. A label that the target's security module insists on is tolerated |
| A node crashed | See `bug-diff-content-version.md` | |

A probe for case-insensitivity would have refused targets that hold their trees today, and missed Unicode normalization.

**Stored state.** An index entry is now verified or unverified. A run compares an unverified copy with the snapshot, attributes and bytes, and keeps it if it is equal.
All entries become unverified if the state has no base ID (0.3.0), if the lock file has another birth time (a copy), or if the base is unusable.
Copying all files instead would have needed twice the space. Size and time would not do: the crashed node's files have both right.

**Tests.** In `tests/mount/backups.rs`: `copied_backup_directory_takes_snapshots_of_its_own`, `new_name_never_replaces_another_entry_of_the_target`,
`backup_names_what_its_target_cannot_store_and_keeps_one_copy_of_it` and `backup_corrects_a_directory_of_the_previous_release_and_copies_only_what_differs`.
No real case-insensitive file system was tried: the test plants the conflicting entry.

**Cost.** The first run on a directory of 0.3.0 reads every file on both sides. Each new copy takes a few more local system calls. A target that rounds times now fails the run.

## A recovered tree stayed empty

A model tester ran a backup between a lossy recovery and its repair (`backup_omits_recovered_tree.py`). The base then had a directory's stripes without its name.
The diff compared the "added" directory with those stripes, and listed no entry. It now compares an added directory with nothing, and a backup walks one that the base has anywhere.
`diff_and_backup_have_a_tree_whose_name_the_earlier_snapshot_lacks` shows it.
