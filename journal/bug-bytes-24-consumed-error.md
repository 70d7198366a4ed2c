# bytes-24: `close` confirmed discarded stores

**Found by.** A tester of the clients, a model.

**Symptom.** After a silent mount had lost its lease, `cat` got `EIO` and the job's `close` succeeded.

**Cause.** The kernel reports a failed write-back to the file's next `read` or `close`, by any process.

**Fix.** The mount counts failed write-backs. Each writable handle's `close` fails until its next successful `fsync`.

**Test.** `fencing::close_reports_lost_stores_after_a_read_has_taken_the_kernels_error`.
