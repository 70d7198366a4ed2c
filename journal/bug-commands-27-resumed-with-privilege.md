# commands-27: an import that was repeated with privilege nested its copy

**Found by.** A tester of the earlier fixes of the commands, a model.

**Symptom.** A user's import failed on an unreadable file. The same command with `sudo` made `ocean/ocean`, and exited
with 0.

**Cause.** After the fix of commands-5, root read only the `trusted.` marker.

**Fix.** Another user's marker proves nothing, so the command refuses and asks for `-T`.

**Tests.** `import_races::root_does_not_nest_a_copy_in_a_users_unfinished_one`.
