# bytes-13: a killed mount never exited

**Found by.** A tester of the mount, a model.

**Symptom.** After `kill -9`, the process stayed and its programs hung, until `umount -f`.

**Cause.** A thread that invalidates pages waits uninterruptibly for a READ or write-back. It keeps `/dev/fuse` open, whose close alone
would end that request.

**Fix.** A shell beside the mount waits for the end of a pipe, and then aborts the connection through `fusectl`. Invalidating threads have
descriptor tables of their own, without that pipe. A mount that cannot use `fusectl` logs a warning.

**Rejected.** A cloned `/dev/fuse` for notifications: closing the original ends only the requests that were read from it.

**Tests.** `leased_pages::mount_that_is_killed_during_an_invalidation_exits`.
