# bytes-25: the downgrade of a lock did not sync stores

**Found by.** A model that read the code.

**Symptom.** The next holder of a shared lock missed them if their node was silent.

**Cause.** Only an unlock wrote mapped pages back.

**Fix.** So does each request for a shared lock.

A related lead is no bug: a write-back may follow another node's `utime` and set the time, since POSIX allows that update anywhere between the store and the next `msync`.

**Test.** `fencing::stores_before_an_unlock_outlast_their_mounts_silence`.
