# files-31: a shared append failed after a long outage of its only data server

**Found by** the file simulator, in 1 of 150 seeds.

**Symptom.** The append gave `EIO` and left a hole, although calls should wait.

**Cause.** Its reservation expired after one hold term, and nothing renewed it.

**Fix.** The client renews the reservation while it cannot use any server of a stripe. The shard agrees only if its repair worker cannot use that server either.

**Failed attempt.** An unconditional renewal let a node that was cut off from a healthy data server block all readers without a bound.

**Test.** `hold_terms::shared_append_outlasts_a_long_outage_of_its_only_data_server` (simulator).
