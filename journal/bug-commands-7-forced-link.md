# commands-7: `ln -f` lost its destination

**Found by.** A tester of the commands and the library, a model.

**Symptom.** A refused link left no destination. With a request file, the first run's delayed unlink removed the link
after the second run had succeeded. `ln -sf varve:/a varve:/` replaced the file with a link to the text `varve:/a`. `mv`
onto a hard link exited with 0 and kept the source.

**Cause.** `-f` sent an unlink of its own, outside the request file, and the prefix hid the operand from the check for
the same file.

**Fix.** `Change::ReplaceWithLink` is one transaction and one saved request. `ln -s` refuses the prefix, and `mv` two
names of one file. `rmdir` resolves its path inside its saved step. `layout FILE` works through the socket, which
returns only the layout of the data state.

**Related.** `mkdir -p` made its parents outside the request file too, and now saves each:
`parents_of_a_directory_are_made_at_most_once_with_a_request_file`.

**Failed attempt.** `mv` first always looked its target up, so it could not save its request while the target's server
was stopped. A link count of 1 now suffices too.

**Tests.** In `replacement`: `forced_link_replaces_its_destination_atomically`,
`forced_link_keeps_its_destination_unless_it_makes_a_usable_link`,
`repeated_rmdir_gives_its_saved_result_when_its_path_means_something_else`; `commands_match_their_unix_namesakes`.
