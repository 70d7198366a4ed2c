# data-26: an added data server was forgotten at a restart with older cluster files

**Found by** a tester of the operator's tools, a model.

**Symptom.** If it did not return, its copies were never rebuilt, and `status` named no server as down.

**Cause.** Learned addresses were not stored, and a server beyond the list never reached the rebuild delay.

**Fix.** Each metadata server stores its list of data servers in the file `data-servers`, and appends from it what its cluster file lacks.

**Test.** `mirroring::redundancy::added_server_is_rebuilt_after_a_restart_with_an_older_cluster_file` (`data` suite).
