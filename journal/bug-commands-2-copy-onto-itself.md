# commands-2: `cp` truncated its own source, and ignored a failed close

**Found by.** A tester of the commands and the library, a model.

**Symptom.** While a job appended to a file, `varve cp MOUNT/run/output varve:/run/` cut it from 8 MiB to about 1 MiB. A
copy to a mount of another cluster exited with 0 although its data servers were paused.

**Cause.** "Same file" required equal change times, which were read at two instants. A local target was dropped, which
discards the result of `close`.

**Fix.** A local file is the same if it has the inode number and its device is not known to be another file system or
cluster. A local target is synced and closed with a check, which costs an fsync. `create_and_open` refuses a trailing
slash, which had made `missing/` a file.

**Tests.** `replacement::copy_onto_itself_is_refused_while_a_job_appends`,
`copy_fails_if_its_local_target_cannot_be_stored`.
