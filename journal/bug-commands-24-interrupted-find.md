# commands-24: an interrupted `find --delete` did not print all that it removed

**Found by.** A tester of the earlier fixes of the commands, a model.

**Symptom.** After SIGINT, 7,056 files were removed and 3,504 printed.

**Cause.** The signal dropped the walk with its requests in progress.

**Fix.** A signal lets no further removal start, and waits up to 10 s for those in progress.

**Tests.** `tree_races::interrupted_find_prints_every_name_that_it_has_removed`.
