# files-9: an unmounted file system dropped its buffered writes

**Found by.** A model that read the code.

**Symptom.** A killed process's writes were lost if their servers stayed away for 60 s after `umount`, or for a shorter `--timeout`.

**Cause.** The mount's last sync had those timeouts.

**Fix.** It repeats that sync until it succeeds.

**Test.** `command::unmounted_file_system_keeps_buffered_writes_beyond_its_timeout`. No test waits for the 60 s.
