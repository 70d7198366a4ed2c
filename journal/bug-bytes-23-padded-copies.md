# bytes-23: `cp` copied zeros

**Found by.** A tester of the clients, a model.

**Symptom.** 72 of 858 copies of a file that another node rewrote had zeros.

**Cause.** The kernel pads a short READ, and lowers its size only if no other reply has overtaken the request.

**Fix.** A short READ is answered only once the kernel's size is at most its end. A reply with a larger size is discarded until the padded page is dropped.

**Second fix.** A mount that cannot reach itself has no way to lower the kernel's size. There, a second tester found zeros in 37 of 1,314 copies. Such a READ now gives
`EIO` unless the upper bound of the kernel's size is at most its end. Two other guesses had to go too: `try_raise_size` took an unreadable size for the one that it had announced, and
an open took the latest reply for the one that the kernel had applied ([kernel facts](kernel-facts.md#the-size-at-an-open)). A new read-only handle of such a file is direct, so `read` works.

At first only a `statx` set or lowered the bound, so a file that the detached mount had itself created or truncated gave `EIO`, and a fault in it took two minutes. The replies to those calls now do so too.

**Not tried.** `NOTIFY_RETRIEVE` of the locked page would report the kernel's size without a path, but could not lower it.

**Tests.** `mappings::copies_of_a_file_that_another_mount_rewrites_have_no_zeros` and `kernel_size::copies_on_a_detached_mount_have_no_zeros`.
