# One failure made all later backups fail

**Found by** model testers (`backup_never_frees_full_target.py`, `backup_stuck_on_damaged_base.py`), and by a review.

| Trigger | Cause | Fix |
|---|---|---|
| Old versions filled the target | Only a complete run expired them | Expiry precedes the run after a complete one, follows each run that has visited all entries, and follows `ENOSPC`, after which the run is repeated once |
| A walk filled the target before it reached the removed files | `ENOSPC` ended it | The walk continues. It then frees a reserve of 1 MiB, and a second walk only moves extra entries to `removed` |
| One file is larger than the free space | The same | It is tried again alone, so that files beside it do not count as too large. Files of that size or more are then skipped |
| An attribute that the target refuses | Each run copied the file again, and kept the old copy | The copy stays, unverified. It is kept if its bytes are equal and an empty trial file gets the same attributes |
| A damaged base | Only `EIO` counted as damage | After any final error of the diff, all files are compared |
| One name that the target refuses | It ended the changes of names, or its whole directory | The run falls back to a walk, in which each entry fails alone |

A file that the target cannot store still gives status 1 in each run, with its path and the cause, because 0 promises an equal `current`. A side file for its attributes would not be restored by `cp -a`.
Versions that are younger than `--keep-days` are never deleted for space.

**Tests.** `backup_frees_a_full_target_of_old_versions_and_of_removed_files`, `full_target_keeps_renamed_files_and_takes_the_files_that_fit` and
`backup_names_what_its_target_cannot_store_and_keeps_one_copy_of_it`.

**Cost.** Each run writes the reserve. While a file fails, each run compares all names and reads that file.

## What a model tester then broke

| Find | Fix |
|---|---|
| The expiry in a failing run deleted a renamed tree whose new directories had lacked space | From the start of a run until one ends in which no name has lacked space, nothing that is removed expires |
| A file that was saved by a rename left `current` before its successor had a copy | It stays until then, unless a parent is renamed too |
| `.varve-1` in the source collided with a conflict's directory | The number is random |
| A mount's socket refuses the search for data, which failed a user's restore | That reader takes holes for data |

## Nothing expired while a directory lacked space

The first of those fixes could stop a backup for good: whatever users removed to make space for the directory was protected too.

If the target is full and a protected tree is due, the run now walks its snapshot, and lists the copies that lack one of their names in `current`. It deletes all of the due trees but those files.
Asking whether the inode still exists would be cheaper, but would keep a tree that was moved out of the source. Recording failed names during the transfer would miss those of a killed run.
Files are also skipped by their estimated data, and not by their length.

**Tests.** `removed_files_expire_while_a_new_directory_lacks_space` and `full_target_takes_a_sparse_file_that_is_longer_than_a_refused_one`. **Cost.** One more walk in such a run, and one `stat` for each expired file.
