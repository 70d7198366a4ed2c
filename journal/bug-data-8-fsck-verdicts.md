# data-8: fsck said `clean` for unreadable files, reported a false fault, or never ended clean

**Found by** testers of the operator's tools and of file contents, models.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `--compare-contents` exits 0 although no copy can read a unit | Read errors were ignored, and a single copy was not read | Every copy is read, and a failed read marks the unit | `comparison_reports_a_unit_that_no_copy_can_read` |
| `--scrub` skips data servers that the cluster file lacks | The list came from the file | It comes from the servers, and is compared again at the end | `scrub_covers_data_servers_that_the_cluster_file_lacks` |
| `wrong_queue_entry` after the reclaim of a degraded file begins | That step changed the inode's queue reason, but not the queue | It updates both | `reclaim_of_a_degraded_file_causes_no_fault` |
| `--repair` never ends clean after a lossy recovery of a root shard | One round removed a duplicate from one copy of the root, and added it to the other | An entry that a round removes is not copied | `second_entry_of_a_directory_in_one_copy_of_the_root` |

By reading, a file whose inode changed during each of four attempts also counted as intact. It is now reported if each attempt found lost bytes. No test shows that case.

A tester of the fix, a model, found that it reported `lost_data` for copies with different bad blocks in one unit, which a read combines. Such a unit is now
checked block by block: `comparison_accepts_copies_with_different_bad_blocks_in_one_unit`.
