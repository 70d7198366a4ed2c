# files-33: a refused write can leave a prefix

**Found by** earlier checks of the project, by models.

**Symptom.** A write that spans several 1 MiB units gives `ENOSPC`, and its first units stay in the file. Its size is now final when the call returns (data-7).

**Cause.** Each unit is written and becomes visible by itself, and the call returns an error instead of a short count.

**Fix.** `File::write_prefix_at` and `append_prefix` return the count, and the mount uses them. `write_at` keeps the meaning of `write_all_at`. A shared write across a unit boundary takes two commits on a mount.

**Test.** `write_that_is_refused_after_its_first_unit_returns_a_short_count` (simulator), and `write_that_fills_the_disk_counts_exactly_the_bytes_that_it_has_changed` (`mount` suite).

**`write_at` keeps the prefix,** as `write_all_at` does on any file system. Other nodes may have read the first units, so they cannot be undone, and a grant for the whole range
does not hold when another program fills the disk. `refused_write_at_keeps_its_earlier_units` tests that.
