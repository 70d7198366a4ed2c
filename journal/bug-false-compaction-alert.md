# `VarveCompactionBehind` fired on a healthy cluster

**Found by** reading, by a model.

**Cause.** `store_unmerged_files` was the sum of the level 0 files of all stores. A store starts its compaction at 8 files, so 12 healthy stores can have 84. The alert's limit is 20.

**Options.** A higher limit would depend on the store count, and would hide one store that is behind. A label for each store would break queries that expect one series per server.

**Fix.** The metric is the maximum. That is also the number that delays a checkpoint, above 24. The rule is unchanged.

**Test.** `unmerged_file_count_of_a_database_does_not_grow_with_its_store_count` (`varve-mds`).
