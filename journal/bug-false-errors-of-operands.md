# False errors and statuses of operands

**Found by** a model tester (clients/15, clients/17), and a model's review (B8).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A command failed once after its working directory had moved | `getcwd` gave the old path | After a mismatch it opens `.`, which makes the mount move the dentry, and tries again | `moved_working_directory_is_not_confused_with_its_successor` |
| Commands and Python refused a relative path below an unsearchable ancestor. Python gave `ESTALE` while an ancestor kept moving | They looked the directory up from the root | See below | `relative_operand_needs_no_search_permission_above_it`, and its Python counterpart |
| `rm -f .snapshots/S/file` exited with 0 | The library has no such name | It is refused as outside the cluster | `path_in_a_snapshot_is_refused` |
| `project set` needed `--config` for a mounted operand | Only the first subcommand's operands were read | The innermost one's are | `only_operands_and_the_working_directory_select_the_cluster` |
| `ln --request-file` kept `ENOENT` for a source that a job replaces | Only an unsaved change was planned again | A saved change of an inode is too, under a further key | `saved_link_whose_source_has_been_replaced_links_the_new_file_once` |
| `mkdir -m 775` gave 0750 below a default ACL | Only the set-ID bits were corrected | The whole mode is | `explicit_mode_of_a_new_directory_overrides_a_default_acl` |
| `find --delete` gave `E2BIG` at depth 1,200 on the socket | A request had 80 KiB | In wire version 6, a change with an expected path may have 1 MiB, and counts by its size | `expected_path_of_the_greatest_size_passes_the_socket` |

If the lookup from the root fails, the process repeats its connection request on the open directory, with the same token and no socket. The mount then lets that connection take
the directory's handle. The kernel has already shown that the process reached it, and refuses the request through a read-only mount, so a writable connection gains nothing from one.
Returning the handle from `getxattr` would have taken one step, but without that check.

Commands need the whole path for their preconditions, so they still refuse a working directory below two unsearchable ancestors.

**Cost.** None where the lookup succeeds.
