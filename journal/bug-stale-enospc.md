# `fsync` reported the `ENOSPC` of an earlier attempt

**Found** by `refused_write_of_any_kind_leaves_nothing::buffered`, in one of four CI runs. A model tester then showed it on 0.3.0, and that the writes are kept.

**Cause.** The flush task repeats a refused batch, and records each refusal as a stall. A waiter failed on any stall that was *recorded* after its start. An attempt records its refusal only
after it has asked all servers for their status, up to 250 ms later, so a call that began on a disk with space got an older refusal.

**Fix.** Attempts are numbered. A definite error counts only if its attempt began after the call. A transient error still counts at once: it says that a server has been unreachable
until now, and a second attempt would double `unreachable_timeout`.

**The same mistake elsewhere.** The error at a call's timeout used the same stalls, and now has the same filter. The stalls of unlocks are only transient. `LossLog` holds real losses, which
every later sync must report. A shared write joins only a commit that has not been sent.

**Test.** `sync_ignores_the_refusal_of_an_attempt_that_preceded_it` delays the refusal in the simulator. The test that found the bug is unchanged.

**Cost.** On a disk that stays full, an `fsync` that starts during an attempt fails one retry later, after about 0.5 s.
