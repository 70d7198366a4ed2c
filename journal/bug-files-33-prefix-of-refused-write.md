# files-33: a refused write can leave a prefix

**Found by** earlier checks of the project, by models.

**Symptom.** A write that spans several 1 MiB units gives `ENOSPC`, and its first units stay in the file. Its size is now final when the call returns (data-7).

**Cause.** Each unit is written and becomes visible by itself, and the call returns an error instead of a short count.

**Open.** No fix was built. It needs a count in the results of the library, the socket and the mount.

**Test.** `open_file_bugs::refused_write_leaves_no_prefix` (simulator), an expected failure.
