# Two nodes held an exclusive `flock` at once

- **Found by** a tester of the mount, a model.
- **Symptom.** One node repeated open, `flock`, read, close. Another node got the lock inside about one of 200 of those sections.
- **Cause.** The kernel derives the owner of a `flock` from the address of the `struct file`, which the next `open` reuses. A read-ahead
  delays the RELEASE of the old one. The client then queued that unlock behind the new lock of the same owner.
- **Fix.** The mount uses the handle number as the owner, which is never reused. Open file description locks had the same fault; FUSE
  does not mark them, so the mount reads the command from `/proc/TID/syscall`. In the client, the unlock of a closed `File` does
  nothing if its owner has meanwhile locked through another.
- **Failed attempt.** A test through two mounts did not meet the race in 1,200 rounds on the old code, and was dropped.
- **Test.** `close_ends_no_lock_that_its_owner_has_requested_through_another_file` in `crates/varve-cli/tests/data/locks.rs`. The
  tester's program saw no overlap in 11,200 locks.
