# bytes-12: an `io_uring` append gave a false `EOPNOTSUPP`

[The state machine](inode-state-machine.md) has replaced this code, and lists what remains of the races below.

**Symptom.** `nodes_that_append_truncate_and_read_all_finish` failed in 4 of 40 runs, 20 at a time. An earlier series of 14 had passed, so the bug had been taken for fixed.

**How it was found.** A temporary log of each change of `SizeHistory`, written out at the refusal. In four of five cases the append's offset was the end of the mount's previous write, which another node's
truncation had followed. In the fifth it was 8,192 in a file of 5,000 bytes: a page boundary, to which the kernel lowers its size after an empty READ.

**Cause.** The history had forgotten those sizes, so it took the offset for proof of `RWF_NOAPPEND`. On a descriptor without `O_APPEND`, the same gap could take an `RWF_APPEND` for a positioned write.

**Fix.** Both stay possible until a local truncation or a write beyond them. A write's end counts only once a lower size has followed it, or each sequential overwrite would be ambiguous. No run of 120 gave the error.

**Rejected.** Appending at any offset of an `O_APPEND` descriptor would misplace `RWF_NOAPPEND` writes without an error. Asking the kernel for its size at the refusal proves nothing, since a reply may have changed it.

**Open.**
- The kernel evidently had a larger size than the mount had just confirmed. Three of the logs have a gap of 1.00 s before that, which points at a timeout that stands in for a proof. Whether a cached read can get zeros then was not examined.
- One of the 120 runs did not end within 60 s; the others took at most 19 s. It left no log. A deadlock that lasts for the open lease term would fit.
