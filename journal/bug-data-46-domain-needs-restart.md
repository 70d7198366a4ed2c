# data-46: `set-domain --data-servers` had no effect in a running cluster

**Found by** a tester of the operator's tools, a model.

**Symptom.** `status` was healthy, and stopping one rack made 6 of 10 files unreadable.

**Cause.** The command edits the cluster file, which a data server read only at its start.

**Fix.** A data server reads its domain every second, and a change starts the shards' scans. `status` reports a server whose domain differs from its own cluster file.

**Test.** `redundancy::copies_follow_domains_that_are_set_in_a_running_cluster`.
