# Three open finds in the fixes of unlocks and of lost writes

A model tester found them in the code of 38d2bb87. The causes are from reading. No fix was tried, and none has a test yet.

| Trigger | Result | Cause |
|---|---|---|
| Buffer a write, kill both data servers, and run `flock lock true` as that user | Other nodes wait for the empty `lock` until the servers return (3 of 3). 0.3.0 takes 0.1 s | The unlock repeats `flush_user_writes`. The fix stays, because without it a lock file loses writes in a crash |
| Root opens `lock` and calls `setuid`. The process locks, writes another open file and unlocks. Its node is evicted | The next holder reads the old contents (15 of 15), as on 0.3.0 | `start_unlock` takes the user from the descriptor, not from the caller |
| In format 5, evict a node with buffered writes, and call `fsync` on another | Success (78 of 78 files, one run). Format 6 gives `EIO` | The eviction ends the lease, and only format 6 can store the loss |
