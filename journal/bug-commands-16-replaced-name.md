# commands-16: `ls -l`, `find` and `stat` missed a name that always existed

**Found by.** A second tester of the commands and the library, a model.

**Symptom.** While a job replaced `latest` by renames, `ls -l` and `find --user` omitted it, `stat` gave `ENOENT`, and
link counts of 0 appeared.

**Cause.** They read the inode of the listing's handle, and took its removal for that of the name.

**Fix.** If that inode has no link, they read the name and its inode in one call. The contents of a link are read again
if it was replaced.

**Tests.** `tree_races::name_that_a_job_keeps_replacing_is_always_shown_with_a_link`.
