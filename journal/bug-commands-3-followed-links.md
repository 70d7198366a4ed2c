# commands-3: root's `chown -R` and `cp -a` followed a user's symbolic link

**Found by.** A tester of the commands and the library, a model.

**Symptom.** `chown -R 1001 /home/1001/*` gave that user another user's tree. During root's import, a user replaced a
directory with a link, and then read 5,232 copies of private files.

**Cause.** `chown -R` followed its operands, as `chmod -R` does. The importer opened each entry by its full path.

**Fix.** `chown -R` changes the link. The importer opens a path with `O_PATH`, checks the device, inode number, type,
owner and birth time against what it found before, and does all else through that descriptor. It keeps no descriptor per
level, so the depth needs none.

**Tests.** `replacement::recursive_chown_changes_an_operand_link_and_not_its_target`,
`import_races::import_stays_in_its_source_when_a_directory_is_replaced`.
