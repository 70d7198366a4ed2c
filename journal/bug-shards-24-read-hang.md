# shards-24: a metadata disk that hung only on reads caused no failover

**Found by** a tester of the core, a model.

**How it showed.** With a cold cache, calls waited for the whole 40 s of a read throttle, and `varve status` reported a healthy cluster.

**Cause.** Only the log's writes and a write probe counted for a disk's health.

**Fix.** While a job on the stores is pending, the server reads one uncached block every 0.5 s, and gives up its roles if that takes 2 s. The jobs'
own durations were rejected as a signal, because overload also raises them. A hang of single sectors is not detected.

**Test.** `read_that_hangs_beside_a_pending_job_is_reported_until_it_ends` (`varve-mds`). The failover that follows such a report is in
`server_whose_store_volume_hangs_beside_a_working_log_gives_up_its_shards` (`failover`).
