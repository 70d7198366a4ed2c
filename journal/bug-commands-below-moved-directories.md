# Commands below moved directories, and beside a paused mount

A model tester found these four. Each of its scripts passes with the fix. The tests are in `tests/commands/mount_table.rs`.

## `varve rm` ignored the mounts below a moved directory

It removed files below a read-only bind mount, and files that a tmpfs hid. The mount table keeps the old paths until the kernel
looks up the new name, and commands send their own lookups. Now, if the operand's Varve mount has nested mounts, the resolver
makes the kernel resolve the operand, reads the table again, and repeats until it is stable. All commands share that resolver.

Cost, only with nested mounts: one kernel path walk, which `--timeout` does not bound, and one read of the table per operand.
Test: `mounts_below_a_moved_directory_protect_their_files`.

That missed a directory that was moved to a path strictly below the operand, because the kernel never looks up that name. So if there are nested mounts,
a changing walk now makes the kernel look up each directory and its subdirectories before it visits the entries, and reads the table again (`operand/nested_mounts.rs`).
That covers `rm -r`, `find --delete`, `purge`, `chmod`, `chown`, `project set` and `cp -a`, and moves during the walk.

| Rejected option | Why |
|---|---|
| Look up the table's old paths | The kernel then drops that dentry, and detaches the mounts below it |
| Check the old paths in the cluster | Another directory may have that name by now |
| Walk the whole tree through the kernel first | It lists everything twice, and misses a move during the command |

Cost, only with nested mounts: two kernel path walks and one read of the table for each directory. A directory that the mount refuses to search is reported and skipped, also with `--admin`.
Commands that only read keep the first table, so they can list files that a moved mount hides.
Tests: `tree_commands_stop_at_mounts_that_were_moved_below_their_operand` and `deep_tree_is_changed_beside_a_nested_mount`.

## `varve cp -aT --delete` removed its source through an inner mount

The overlap check trusted the table's `root` of a bind mount below the source, and looked for an overlay only at the source itself.
Each inner bind mount is now resolved as an operand, which compares its inode, and each inner overlay is searched. Both cases are refused.
A moved bind mount is also refused without `--delete`. Test: `import_never_deletes_the_source_of_an_inner_mount`.

## Commands without credentials waited for an unrelated paused mount

`find_mount` asked every mount for its cluster before it selected one. It now asks in the order of preference and stops at the first
that fits. Among equal mounts it prefers an operand's, which also fixes relative operands below an unsearchable ancestor in a second mount.
A paused mount with a wider subtree or more access than the operand's is still preferred (from reading).
Test: `command_without_credentials_ignores_an_unrelated_paused_mount`.

## `varve rm -rf` exited with 0 and left its directory

A failed path precondition gives `ENOENT`, which `-f` ignored. The command now looks up the entry after that error, and gives `ESTALE` if it
still names the directory. A run that replays a request file takes the entry from the saved change, and a plan that meets the move saves `ESTALE`.
`saved_forced_removal_fails_if_a_move_has_left_its_directory` forces the first of those orders.

Test: `forced_removal_succeeds_only_if_its_directory_is_removed`. It holds for every order, but does not force the failing one:
a move while a stopped server blocked the walk already gave `ESTALE` before the fix.

## A regression under root squash

A model tester found that tree commands with `--admin` gave `EACCES` in each private directory, if the mount had any other mount inside it: the kernel's lookups ran as squashed root. There the walk now uses the mount table as it is, as 0.3.0 did,
so it misses a mount that another node has moved below such a directory. Lookups under each owner's ID would still fail for root's own directories. The test is `administrator_changes_private_directories_beside_a_nested_mount`.
