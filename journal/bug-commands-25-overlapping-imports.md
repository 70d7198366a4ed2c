# commands-25: `cp -a` installed another run's partial file

**Found by.** A tester of the earlier fixes of the commands, a model.

**Symptom.** Two runs of one import overlapped, and the later was interrupted. The earlier exited with 0 and left an
empty copy.

**Cause.** Both use one temporary name, and the first renamed whatever had that name.

**Fix.** The copy is installed by its handle with `ReplaceWithLink`, which fails if another run has removed it. That
costs one more change for each replaced file.

**Tests.** `import_races::import_never_installs_another_runs_temporary_file`.
