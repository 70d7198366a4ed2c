# commands-31 to commands-33: three faults of the operator's commands

**Found by** a tester of the operator's tools, a model.

| Bug | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| commands-31 | Two `grow` or `set-domain` commands at once exit with 0, and one change is missing from the cluster file | Nothing ordered their loads and saves | They lock the file | `concurrent_commands_keep_each_others_changes_of_the_cluster_file` |
| commands-32 | `set-shards` between `grow` and the added server's start writes a file that fsck refuses | The server adds its shard later, beyond the saved count | `set-shards` refuses until the server has run | `shards_are_not_added_while_an_added_server_has_never_run` |
| commands-33 | With one replica, fsck exits with 1 instead of 75 if a server gets `SIGTERM` | The server's "stopping" reply counted as final | The server closes the connection instead | `graceful_restart_gives_no_fault_status` |

A first fix of commands-33 recognized the error by its channel type, which missed one of the two channels. The test failed in 2 of 5 runs with it.
