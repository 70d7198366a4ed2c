# data-34: `stat` returned a new mode with an old size

**Found by** the simulator test below, once other fixes had changed its schedule.

**Symptom.** The size lacked writes that had preceded the mode.

**Cause.** The second read of the attributes counted as complete because the file had been write-shared before it. The writer could have regained its lease in between.

**Fix.** The client checks the generation afterwards, and otherwise repeats the call.

**Test.** `shared_files::stat_returns_the_mode_and_the_size_of_one_instant` (simulator).
