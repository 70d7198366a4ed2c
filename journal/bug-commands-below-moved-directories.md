# Commands below moved directories, and beside a paused mount

A model tester found these four. Each of its scripts passes with the fix. The tests are in `tests/commands/mount_table.rs`.

## `varve rm` ignored the mounts below a moved directory (partly fixed)

It removed files below a read-only bind mount, and files that a tmpfs hid. The mount table keeps the old paths until the kernel
looks up the new name, and commands send their own lookups. Now, if the operand's Varve mount has nested mounts, the resolver
makes the kernel resolve the operand, reads the table again, and repeats until it is stable. All commands share that resolver.

Cost, only with nested mounts: one kernel path walk, which `--timeout` does not bound, and one read of the table per operand.
Test: `mounts_below_a_moved_directory_protect_their_files`.

Open, and reproduced with `rm -r`: a directory that was moved to a path strictly below the operand. The kernel never looks up that name.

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
still names the directory. A run that replays a request file has no such check (from reading).

Test: `forced_removal_succeeds_only_if_its_directory_is_removed`. It holds for every order, but does not force the failing one:
a move while a stopped server blocked the walk already gave `ESTALE` before the fix.
