# commands-20: `cp -a` replaced a copy with a link to that copy

**Found by.** A second tester of the commands and the library, a model.

**Symptom.** A user replaced a source file with a link to its copy, to free space. The next pass replaced the copy with
that link, and exited with 0.

**Cause.** Only the operands were compared with the target.

**Fix.** Before a link replaces a file or a directory, the import follows it, and refuses if it leads there. Without a
mount the link dangles, so an absolute one that ends in the copy's path is refused too.

**Tests.** `links::import_keeps_a_copy_that_its_source_has_become_a_link_to`.
