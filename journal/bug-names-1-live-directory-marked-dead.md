# A directory with files listed as empty for good

- **Found by** two testers (models): one with a recorded history, one of the mount.
- **Symptom.** Node B moved `current` away while node A renamed `next` to `current`. On A, the moved directory then listed as empty
  and refused new files, so `cp -a` copied nothing and exited with 0. `rmdir` beside an exchange did the same.
- **Cause.** After a successful RENAME or RMDIR, the kernel sets `S_DEAD` on the inode that its lookup found. The servers applied the
  change to the name, which by then had another directory or none. The mount then moved the dead inode to the new path.
- **Fix.** The change is conditional on that directory (`Change::ReplaceDirectory`, `Change::RemoveEntry`). Otherwise the mount returns
  `ESTALE`. The kernel repeats a call only once, so the second lookup gets an alias that nobody else uses, and needs no condition.
  No lookup returns the number of a removed directory again.
- **Rejected.** A new node number afterwards leaves the job's own working directory dead. An alias for every removal would detach
  the mounts on that directory instead of giving `EBUSY`.
- **Tests.** `directory_that_escapes_its_replacement_stays_usable` and `directory_that_escapes_its_removal_stays_usable` in
  `crates/varve-cli/tests/mount/name_races.rs`.
