# commands-8: `find` omitted and repeated files after a restart

**Found by.** A tester of the commands and the library, a model.

**Symptom.** With renames in a directory of 60,000 files and a rolling restart, `find` omitted 86, printed 80 twice and
exited with 0.

**Cause.** The walker, `ls` and the importer continued a lost snapshot in a newer one.

**Fix.** None of them does now. The walker reads a large listing completely before it visits an entry, and starts again
if the snapshot is lost. Beyond 4 MiB the listing waits in a temporary file. So the first output for a large directory
comes later.

**Tests.** `tree_races::find_lists_a_large_directory_at_one_instant_although_servers_restart`.
