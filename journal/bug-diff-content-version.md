# `snapshot diff` missed a crashed node's writes, and listed moved copies

**Found by** model testers. After a node's crash, a backup exited with 0 and had old bytes in 9 of 64 files (`backup_omits_writes_of_crashed_node.py`).
After a drain or a rebuild, 12 of 12 untouched files were `M`, and the backup copied them again (`snapshot_diff_lists_moved_copies.py`).

**Cause.** The diff compared the digest that caches use. It hashes the copies' committed disk versions, which a move changes, and an uncommitted write does not.
A snapshot also takes the writes that follow its cut, and those change the size and time that it shows, but not the digest.

**Fix.** A file with a writer at the later cut counts as modified. Otherwise it is unchanged if its lease generation, committed time and inline revision are equal, or else if its digest is.
A move keeps the generation, and no write is made without a new one.

| Option | Result |
|---|---|
| Count only files whose holder the snapshot has passed | The inode at the cut does not show that, and it misses a late overwrite below a time that was set |
| Remove the disk versions from the digest | Misses an overwrite whose writer then restores the time |
| Compare only the generation | Lists files whose lease wrote nothing |

**Also checked.** The other uses of the digest (block cache, truncation, clones) need only that equal digests mean equal committed bytes.

**Tests.** `diff_lists_a_file_whose_writer_did_not_commit_before_the_snapshot` and `diff_omits_a_file_whose_copies_alone_have_changed`.

**Cost.** A file that is still leased or write-shared at the later cut is `M` even if it has had no write since the earlier one.
