# A backup's cost followed other trees and holes

**Found by** model testers.

## Memory

A backup held the diff of the whole file system, with a path for each change: 1,087 MiB beside a million new files elsewhere, and 869 MiB beside one deep tree.

`diff_subtree` reads the changes page by page. It keeps a modified file only if the index has it, and a directory only if one of the two snapshots has it below the source.
An inode's stored positions cannot decide that, because a repair does not update them. An added directory that the earlier snapshot has elsewhere has entered the tree, and is walked.
Changes and paths count toward a budget of 300 MiB, beyond which the run walks the tree. The walk streams each listing, holds 17 bytes for each of its entries, and goes depth first.

Most of the remaining memory was that of up to 450 blocking threads. A semaphore of 64 still left 395, because the pool starts a thread whenever none is idle yet. The backup has a pool of 64.

Replacing the changes by a walk of only the changed directories would be less code, but each renamed directory would be linked again, file by file.

**Cost.** With over about 200,000 changes in the tree, a run compares all names. A walk lists a directory twice if its copy has entries.

## Holes

`backup`, `restore` and a repeated `cp -a` read every MiB of a sparse file: over 30 s for 8 TiB in `sparse_file_stalls_backup.py`, by extrapolation hours. The script now takes 2 s.

After a unit of zeros, the reader asks for the next data. A snapshot's file answers from the extents of the objects that have each range, the file's or a clone's.
While copies may differ, a range is a hole only if it is one in all. A dense file sends no new request.

**Tests.** `backup_restore_and_repeated_import_read_no_holes` and `search_for_data_skips_the_holes_of_a_file_and_of_its_clones`.

## `snapshot diff` and restores

The manual has [the figures](../docs/snapshots.md#measured-costs).

| Command | Cause | Fix | Before, and after |
|---|---|---|---|
| `snapshot diff` | It held each change, twice | Two external sorts: by node, which pairs renames, and by path. The paths are found in batches between them | 912 and 164 MiB for 1 million files, with equal output |
| `cp -a` of a backup | Each file has a second link in the index, so each stayed in the table of linked files | That link is not counted below `current` | Not measured alone |
| `cp -a`, `restore` | Up to 512 directories were listed whole | Listings have pages, and an old copy is compared by hashes | Not measured alone |
| `cp -a` | 512 blocking threads, each with huge pages of the allocator | 128 threads | 795 and 374 MiB |
| `cp -a` | 768 files each held a chunk | The chunks in progress have 64 MiB | 987 and 229 MiB for files of 1 MiB |

Passes over parts of the nodes would need no file, but would read all changes once for each part. Reading the index's inode numbers would count links exactly, but would cost a restore of one file the whole backup.
In an interrupted backup, two names of a version that the index has just replaced are restored as two files.

**Tests.** `diff_in_batches_of_one_node_pairs_renames_and_finds_all_paths`, `link_in_the_index_of_a_backup_is_not_counted` and `restores_keep_the_entries_and_links_of_a_directory_of_several_pages` check the results. No test measures the memory.

**Cost.** A large diff needs temporary files. An import copies at most 64 large files at once, and lists a source directory of over 256 entries twice if it has an old copy. Neither was timed.

**Open.** The write buffers of large files still exceed 500 MiB. Bounding them would need flushes that slow imports.
