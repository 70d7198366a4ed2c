# data-40: `remove-data-server` succeeded while the server had every copy of a file

**Found by** a tester of the operator's tools, a model.

**Symptom.** The other server lacked the space for one file. The command printed "You can stop it", `status` was healthy, and the file then gave `EIO`.
One bad block in a file with one copy did the same.

**Cause.** The scan added a joining copy, and left the file to the queue's count. A failed transfer removed that copy, and so the queue entry. Nothing
counted the file any more, and no scan was due.

**Fix.** A scan's queued moves count until a later scan finds no copy on a draining server. That scan starts when the queue has no transfers, or after
a growing delay if the last moves all failed, or when a server has gained space. A file that leaves the queue misplaced also starts one.

**Test.** `failed_moves::removal_waits_for_a_move_that_lacks_space`.
