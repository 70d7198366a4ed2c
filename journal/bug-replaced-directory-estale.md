# `chmod` of a directory that is being replaced gave `ESTALE`

**Found by** a model tester of 0.3.0 (find 12 of the clients' tester), in over half of the calls beside two processes that rename onto the path.

**Cause.** The kernel repeats a call once after `ESTALE`. `replaced_file.rs` completed the second attempt only for files.

**Fix.** It does so for directories too: the change takes effect just before the removal. `link` and extended attributes are still names-9.

**Test.** `attributes_of_a_directory_that_is_replaced_continually_can_be_set`. **Cost.** None.
