# commands-43: a repair wrote one table's contents over another

**Found by** a developer, a model, by reading `guess_path` in the fix of shards-9.

**Symptom.** In a unit test, a store with truncated checkpoint tables accepted another checkpoint's table of the same size. RocksDB refuses such a file, so no
answer was wrong. But the file then passes the verification, so the right one would never be requested again.

**Cause.** A table whose end is unreadable has lost its ID. It was requested by its size and first key, and the reply went to the first such table of that size.

**Fix.** The ID of such a table now comes from RocksDB's manifest, which has the lower word of the writer's session ID. Only a file with that ID replaces it.
Refusing ambiguous sizes was rejected: it leaves both tables damaged, and a source may have just one table of that size, but the wrong one.

**Test.** `truncated_tables_of_equal_size_get_their_own_contents` (`varve-mds`).
