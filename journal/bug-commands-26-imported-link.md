# commands-26: `cp -a LINK varve:NAME` replaced the file behind NAME

**Found by.** A tester of the earlier fixes of the commands, a model.

**Symptom.** Run twice in a mount, it turned `result.nc` into a link to itself.

**Cause.** The target was resolved through its last symbolic link, and that entry was replaced.

**Fix.** Unless the target receives the source as a directory, a link or special file replaces the name itself, as does
any source if the name dangles.

**Tests.** `links::imported_link_replaces_the_targets_name_and_not_the_file_behind_it`.
