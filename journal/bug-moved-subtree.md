# `find` and `du` skip or repeat a subtree that moves (open)

**Found by** reading (A22). `find_skips_a_directory_that_moves_within_its_tree` confirms the skip.

**Cause.** A walk lists each directory at another instant, as find(1) does. A subtree that moves from an unlisted directory to a listed one is never seen, and the reverse is seen twice.

These options were weighed, and none was built:

| Option | Why it is no fix |
|---|---|
| Remember each visited directory | It ends only the repetition, and the commands promise bounded memory |
| Afterwards, list each changed directory again | That pass has the same race. On a tree where jobs run it never converges, so `du` would fail there |
| Compare each directory's ctime with the start | A skipped directory is never read |
| Take a snapshot | Only root may, the count is limited, and it waits for unresponsive writers |

A server-side record of the directory renames since a given time would let a walk check exactly those. Until then, walk a snapshot's directory on a mount for an exact answer.
