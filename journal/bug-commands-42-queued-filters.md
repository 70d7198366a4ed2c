# commands-42: `find --delete` removed files that no longer matched

**Found by** a developer, a model, by reading.

**Symptom.** `find --older-than 1d --delete` was stopped, and a job modified the remaining 4,976 files. The command then removed them all.

**Cause.** Up to 32,768 files passed the filters, and then waited for one of 1,024 permits.

**Fix.** A file gets its permit before its attributes are read. As with find(1), the read and the removal are still two steps.

**Related.** `--name '?'` did not match `é`, because the command never set its locale. `cp -a` took a timeout in its check for a copy into itself for "not inside";
that has no test.

**Tests.** `tree_races::find_applies_its_filters_only_to_the_files_that_it_removes_next`, `trees::name_pattern_matches_the_characters_of_the_locale`.
