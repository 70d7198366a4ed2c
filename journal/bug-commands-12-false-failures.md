# commands-12: false failures of `find`, `cp -a` and `mkdir -p`

**Found by.** Testers of the commands and of load, both models.

**Symptom.** `find` exited with 75 if its reader paused beyond the timeout. A resumed import failed on its own temporary
files, and another ran out of 1,024 descriptors. `mkdir -p` took 26 s at depth 400.

**Cause.** A full output queue blocked the workers' threads. Two tasks removed one temporary name. The import took no
account of its limit. Each ancestor was resolved from the root.

**Fix.** Batches wait for the queue without blocking. A leftover is removed only while it has its listed inode, and may
be gone. The import raises its soft limit, and derives its counts of clients and files from the result. `mkdir_all`
walks its path once.

**Tests.** `tree_races::find_waits_for_its_reader_for_longer_than_its_timeout`,
`import_races::resumed_import_replaces_its_temporary_files`, `import_keeps_within_a_low_open_file_limit`,
`replacement::missing_ancestors_are_created_with_requests_in_proportion_to_the_depth`.
