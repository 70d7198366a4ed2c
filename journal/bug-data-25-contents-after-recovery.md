# data-25: discarded writes reappeared after a recovery that lost data

**Found by** a tester of the operator's tools, a model.

**Symptom.** After `recover` and a clean `fsck --repair`, new holes held discarded bytes, and `O_TRUNC` did not reach the objects. A node that had the file open returned discarded bytes even after a new `open`.

**Cause.** The recovery lowers sizes, epochs and generations. Objects kept their bytes, a truncation reused an epoch that they had applied, and clients ignored every state below the known one.

**Fix.** fsck reports an object with bytes beyond its file's size, and `--repair` truncates it. If an object has a later epoch, `--repair` raises the inode's far beyond it, and marks the copies as lost until the file is truncated to 0.
A client that gets a state below the one that it knew before asking gives `ESTALE` on its open files, and starts afresh at the next `open`. The fix of data-16 protects files that are changed between the recovery and the repair, and keeps objects that lost no bytes.

**Test.** `file_contents::discarded_writes_appear_neither_in_holes_nor_on_a_client_that_saw_them` (`failover` suite).
