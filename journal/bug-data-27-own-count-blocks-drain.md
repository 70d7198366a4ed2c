# data-27: a file's own copy count blocked a drain without naming a cause

**Found by** a tester of the operator's tools, a model.

**Symptom.** With three data servers and one file of three copies, `remove-data-server` printed `1 to move` without end.

**Cause.** The commands compared only the cluster's count with the remaining servers.

**Fix.** Each scan reports the highest count of a file. A waiting command fails if that exceeds the remaining servers, and names the inode. The file keeps its copies.

**Test.** `mirroring::administration::drain_names_a_file_whose_own_count_needs_the_server` (`data` suite).
