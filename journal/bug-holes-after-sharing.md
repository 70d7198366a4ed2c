# One read by another node hid a file's holes for good

**Found** by three model testers of 0.3.0. `SEEK_HOLE` found no hole in a file of 256 MiB with 16 KiB of data. Beside `utime`, `SEEK_DATA` and `SEEK_HOLE` returned the same offset.

**Cause.** `hole_bytes` is a lower bound, which write-sharing, an aborted lease and overwrites set to 0. `find_extent` took 0 for proof of a dense file. It also took each new generation for a write.

**Fix.** The search always asks the data servers, and compares the content digest if the generation has changed. A flag "may have holes" would spare dense files that search, but existing files lack it.
`cp` and `tar -S` search only if `st_blocks` is low. So the repair worker recounts the holes when it has compared the copies after write-sharing or an aborted lease (format 6).
That takes up to a few minutes. A file with one copy, or one that 0.3.0 has compared, keeps its high `st_blocks`.

**Tests.** `holes::holes_are_found_after_write_sharing_*` and `holes::repair_worker_counts_*` in the simulator.

**Cost.** `SEEK_DATA` in a dense file takes one request for each stripe. `SEEK_HOLE` lists its extents to the end, with one request for each GiB. `grep` makes that call once for a large file. The worker lists a file's extents once for each comparison.
