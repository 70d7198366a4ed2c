# A failed backup lost its copies of renamed files, and `removed` lacked directories

**Found by** a model tester. After a run that filled its target, 0 of 10 renamed files had a name (`interrupted_backup_loses_renamed_files.py`).
A tree that was restored from `removed/TIME` had root's directories of mode 700, and no empty ones (`removed_tree_loses_directories.py`).

**Cause.** A run unlinked a renamed file's old name at once, and linked the new one behind all transfers. It moved the files of a removed tree one by one, into private directories.

**Fix.** No call unlinks an entry of `current`. A renamed file or directory moves to its old path in `staging/renamed`, and from there to its new name, before any transfer.
After an interruption, that tree becomes a `removed/TIME`. A removed tree moves whole, and the directories above it get the attributes of those in `current`.

| Option | Result |
|---|---|
| Link the new names first | Names that swap, or that a directory takes, must be freed first. It also doubles a file's links, of which ext4 allows 65,000 |
| Move renamed files to `removed` | Each rename would leave an "old version" that is none |

**Stored state.** A run on a directory of 0.3.0 links each file that only the index has into `removed`, under its inode number.

**Also checked.** Replacing a file moves the old one first. Expiry precedes a transfer only after a complete run, because `removed` may otherwise have the only name of a renamed file.
If a renamed file cannot be read, its earlier copy gets the new name.

**Tests.** `full_target_keeps_renamed_files_and_takes_the_files_that_fit` and `removed_trees_keep_their_directories_and_attributes`.

**Cost.** A rename creates the parents of its old path in `staging`. The directories in `removed` have the time of the run if it has changed their entries.
