# bytes-23: `cp` copied zeros

**Found by.** A tester of the clients, a model.

**Symptom.** 72 of 858 copies of a file that another node rewrote had zeros.

**Cause.** The kernel pads a short READ, and lowers its size only if no other reply has overtaken the request.

**Fix.** A short READ is answered only once the kernel's size is at most its end. A reply with a larger size is discarded until the padded page is dropped.

**Still open.** A mount that cannot reach itself has no way to lower the kernel's size. There, a second tester found zeros in 37 of 1,314 copies.

**Test.** `mappings::copies_of_a_file_that_another_mount_rewrites_have_no_zeros`. Expected to fail: `fuse_limits::copies_on_a_detached_mount_have_no_zeros`.
