# The first `io_uring` write after an open gave `EBUSY`

**Found** by a model tester of 0.3.0, for 29 of 30 files that had just been truncated or changed. With `RWF_NOAPPEND` the bytes were appended instead.

**Cause.** The mount did not know the kernel's size of such a file. When the open set that size, it noted that the holder of the file's lock might have read any earlier one. So for 0.5 s each offset could be that of an append.

**Fix.** The mount already forgot those sizes while the file had no writable handle, but it counted a handle before the reply to its open. It now forgets them until the kernel has got the first writable handle.
The tester proposed that the open waits for the file's lock. That needs a thread, and can wait for another node.

**Also checked.** With an earlier writable handle, the mount knows the size. `sendfile` and `splice` to an `O_DIRECT` descriptor counted as calls with unknown flags, because the list of kernel functions lacked theirs.
`io_uring` runs a splice only on a worker, so that function on the stack proves the system call.

**Tests.** `first_io_uring_write_after_a_change_and_an_open_is_at_its_offset` and `sendfile_to_a_direct_descriptor_is_not_refused_beside_another_mounts_appends`.

**Cost.** None.
