# Wrong results and false errors of commands

**Found by** model testers, and by reading.

| Symptom | Cause | Fix | Also checked | Test |
|---|---|---|---|---|
| `credentials rotate` failed a `set-data-replicas --wait` | The reload of `server.pem` ends all connections, and the command counted confirmations once | It repeats the exchange until `--timeout`. Without half of the data servers, it now fails only then | All four data commands share that code. Their waits for the workers already repeated | `data_command_waits_for_its_connections` |
| `grow` on a stopped cluster gave two servers one index | It took refused connections for proof that the file is current | It needs a shard's answer. Nothing distinguishes a stopped cluster from a new one, so `init` followed by `grow` fails too. A marker from `init` would miss a `grow` on another machine's copy | `cluster grow` owns its only file | `grow_refuses_an_outdated_file_while_the_cluster_is_stopped` |
| `rm DIR/../FILE` passed an unsearchable DIR | The walk over the mounts dropped `..` without a request | It lets the library resolve `..`, which costs users other than root one request | Paths from the cluster's root, and `..` in a link's target, which takes the same code | `parent_of_an_unsearchable_directory_is_not_reached_through_it` |
| `ls` in a removed directory listed the root | A failed `getcwd` counted as outside all mounts | The mount's ID decides | `du` shares the default. The choice of the cluster fails clearly | `removed_working_directory_is_not_taken_for_the_root` |
| `purge --dry-run` listed immutable files | Only the removal checked the flag | A shard selects no immutable file. A dry run asks for the flag of each directory from which it lists a removal | Emptied directories | `dry_run_lists_nothing_that_an_immutable_flag_protects` |
| `cp` at a quota also blamed a server | A failed command closes its client with a timeout of 0, and the client logged that timeout | That close logs nothing | All commands share it | `copy_beyond_a_quota_reports_only_that` |
| Of two simultaneous `replace-disk` runs, the failing one retired the other's new disk | It found the directory empty before it had the lock | It checks again under the lock, and locks the log's directory too | `format` of both kinds of servers shares the fix | `directory_that_is_filled_during_the_wait_for_its_lock_is_refused` |
| `fsck --repair` printed `recovered`, and then could not create `/lost+found` | It printed a round's whole plan first | It prints the orphans once that directory exists, and names root's quota or the immutable `/` | `--discard-unreadable` still prints its directories first | `repair_reports_no_recovery_without_a_lost_and_found` |
