# bytes-13: a killed mount never exited

**Found by.** A tester of the mount, a model.

**Symptom.** After `kill -9`, the process stayed and its programs hung, until `umount -f`.

**Cause.** A thread that invalidates pages waits uninterruptibly for a READ or write-back. It keeps `/dev/fuse` open, whose close alone
would end that request.

**Fix.** A shell beside the mount waits for the end of a pipe, and then aborts the connection through `fusectl`. Invalidating threads have
descriptor tables of their own, without that pipe. A mount that cannot use `fusectl` logs a warning.

**Rejected.** A cloned `/dev/fuse` for notifications: closing the original ends only the requests that were read from it.

**Tests.** `leased_pages::mount_that_is_killed_during_an_invalidation_exits`.

## A kill of the shell too

Root's supervisor now aborts the connection as well. Once per second it checks whether the mount's main thread is a zombie while other threads remain. The `execve` of a restart also ends that thread, so the exit code must not be 0.
Test: `crashes::mount_that_is_killed_with_its_shell_exits`.

If no process survives, only the kernel could abort, and it does so only at the last close of `/dev/fuse`, at `umount -f`, or after a request timeout.

| Option | Result |
|---|---|
| The request timeout of Linux 6.15 | It would also end a mount on which a call waits for a lock or a server |
| Notifications that cannot block | The kernel locks a page before it queues its READ, so the mount cannot know that none is locked |
| System calls on the file, whose threads need no `/dev/fuse` | None of them drops a range of pages without the file's lock, or raises the size without zeroing |
| A loop device or an asynchronous write that reaches `fusectl` at the exit | By reading: the file `abort` has no `write_iter`, and an exit cancels `io_uring`'s requests |

So `mount_that_is_killed_with_its_shell_and_its_supervisor_exits` is an expected failure. `umount -f` ends that process. The same holds for a foreground mount and another user's, which have no supervisor.
