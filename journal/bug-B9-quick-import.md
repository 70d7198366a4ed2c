# B9: `cp -a --quick` kept an outdated copy

**Found by.** A review of the manual, by a model.

**Symptom.** A source that was rewritten with its old size and modification time kept its old copy, with exit status 0.

**Cause.** `--quick` compared only those two.

**Fix.** It also requires that the copy's change time is later than the source's, and otherwise compares the bytes.

**Unchanged.** `--quick` exists to read no contents, so it cannot notice a damaged copy; a pass without it does. As with
cp(1), a user who cannot keep an owner gets a count on stderr and status 0.

**Tests.** `import_races::quick_import_compares_a_source_that_changed_after_its_copy`.
