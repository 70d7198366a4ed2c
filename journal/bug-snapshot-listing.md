# Listing a snapshot's large directory was quadratic, and stalled live listings

**Found by** a model tester (`snapshot_listing_quadratic.py`, `snapshot_readers_stall_live_listings.py`).

**Cause.** A scan merges chunks of 256 history rows with the live keys, and counted only the rows of its own snapshot. Without such rows, each page read those of the rest of the directory.
Those reads shared four threads with live listings.

**Fix.** All rows count, and a chunk ends between two keys. Reads of snapshots have four threads of their own.
One page can still skip any number of rows, and readers of snapshots wait for each other in the order of their arrival.

**Test.** `page_does_not_read_the_later_rows_of_other_snapshots` counts the visited keys.

**Cost.** Four more threads in each metadata server.

## A slow reader got a false timeout

A restore of a million files failed with "did not reply in time", once it read its listings in pages. A reader requests each page ahead, with a deadline.
A snapshot's query is sent only when it is polled, so it had expired if the previous page took 30 s. A backup's walk and a mount's listing use the same reader.
The deadline of such a page now starts at its first poll. `listing_of_a_snapshot_continues_after_a_pause_beyond_the_timeout` shows it.
