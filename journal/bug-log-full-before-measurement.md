# Removals waited for good if a disk filled between two measurements

**Found** when `log_on_a_full_disk_takes_more_batches_than_its_segments_have_blocks` hung once on a loaded machine. 24 further runs passed, half of them on the earlier code.

**Cause.** On an exhausted disk, the host trims the log every 2 MiB, so that removals fit into its existing segments. It learned of that state only from a measurement every 250 ms, and small batches can use up the spare segment in less.
The batch that would release segments then had no space itself. The test waits for `is_full`, which a measurement during the fill also gives.

**Fix.** A segment's failed preparation measures the volumes at once. That happens while a whole segment is still free.

**Test.** `removals_continue_if_the_disk_fills_between_two_measurements` needs the race, and is ignored by default. It hung in 1 of 18 runs without the fix, and in none of 18 with it.
With the interval raised to 20 s, it hung in 12 of 12 without the fix, and in none of 12 with it. The older test is unchanged.

**Cost.** None while the disk has space.
