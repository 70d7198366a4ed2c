# data-20: a delayed `stat` returned an old size of a reclaimed file

**Found by** the file simulator, in seed 2000000001216, once other fixes had changed its schedule.

**Symptom.** A node that was cut off for longer than the hold term during `stat` returned a size from before a write that had preceded the call.

**Cause.** If the file was reclaimed between its two queries, the provisional attributes of the first were returned as complete.

**Fix.** That call gives `ESTALE`.

**Test.** `hold_terms::stat_that_outlasts_its_file_returns_no_old_size` (simulator).
