# commands-5: `cp -a` chose the wrong target, or another file's contents

**Found by.** A tester of the commands and the library, a model.

**Symptom.** After an interrupted `cp -a ocean/. varve:/projects`, `cp -a --delete ocean varve:/projects` removed the
other projects. A repeated import nested a second copy. A reused inode number linked a name to another file's copy. A
source with a mount of the cluster was copied 104 times.

**Cause.** The marker of an unfinished import was put on existing directories, could be set by their users, and was
removed before the last step. Hard links were matched by inode number alone. Only the operand was compared with the
mounts.

**Fix.** Only a directory that the command creates gets the marker, under a temporary name. The marker holds the
directory's inode number, is a `trusted.` attribute for root, and is removed last. `--delete` relies on it only if the
first command had `--delete` too. Names share a copy only if identity, size and change time are equal. Mounts below a
source count as sources. A failed copy removes only the inode that it made.

**Tests.** In `import_races`: `marker_never_turns_an_existing_directory_into_the_copy`,
`import_that_failed_on_its_top_directory_is_resumed`, `import_does_not_link_a_name_to_the_copy_of_other_contents`,
`import_refuses_a_source_that_contains_a_mount_of_its_target`.
