# Purge removed a running job's working directory

**Found by** a model tester (programs/2).

**Symptom.** Jobs created and removed temporary files beside one unused file. The purge removed that file and then the directory, and 7 of 8 jobs failed with `ENOENT`.

**Cause.** An emptied directory was removed by a plain `rmdir`. Only its move time counted, because the purge's own removals raise its ctime.

**Fix.** A stripe from which a purge removes an entry keeps the time of its last other change (`StripeUse`). The directory is removed by `RemoveFiles` with the cutoff, whose transaction requires that time on every stripe,
and that no ancestor was moved. A dry run asks the same question. Format 5 cannot store the time, so until `varve upgrade finalize` the command compares the ctime of the directory's listing.
I first kept all directories there. A model tester showed that no later purge then removes them.

**Rejected** for format 6. Reading the ctime before the first removal needs no format. But it misses a job that starts between that read and the `rmdir`. And a daily purge, or a second walk, would find the ctime of
its own earlier removals, and would keep every directory whose files do not all expire on one day.

**Places checked.** `rm -r` and `find --delete` remove directories because the user named them. The command also resolved its operand once for its exclusions and again for each walk, and now does so once.
An idle directory that a purge empties still goes with its project ID, as documented. A working directory in which a job neither changes nor opens anything reaches no server.

**Tests.** `purge_keeps_an_emptied_directory_that_a_job_has_changed`, `purge_removes_only_idle_directories_before_the_upgrade_is_final`, and the simulator's `purge::directories::*`.

**Cost.** One more step in each transaction of a purge, and about 15 bytes in a stripe that a purge has changed. A dry run sends one query per stripe of each emptied directory.
