# files-26: reads waited without a bound for a buffered write that had lost its space

**Found by** earlier checks of the project, by models.

**Symptom.** If another program filled a data disk under a node's buffered writes, other nodes' reads of that file waited until there was space. After their recall, the writer's own reads gave `ENOSPC`.

**Cause.** A returned write is never discarded, and a read must include it. A lease that was ending served no read.

**Fix.** Once servers have refused each attempt of a flush for the open lease term, the holder sends `ReportRefusedFlush` (format 6) after each further refusal. The waiting calls give `ENOSPC`, and `status` names the node. The writes stay buffered, and succeed when there is space.
While its flush is refused and no commit has been sent, the holder reads from its buffers as before the recall.

**Failed attempts.** With `EIO` as the error, `fsync` on another node seemed to report lost writes, which the simulator caught. The first version answered each recall with the latest refusal. A read that started just after the return of the space then failed, which `buffered_write_outlasts_a_close_while_another_program_has_its_space` showed.

**Rejected.** A timeout in the reader needs no format, but it cannot tell a refusal from overloaded or unreachable data servers, for which calls must wait. Such a wait is now listed in `status` after the term.

**Checked for the same mistake:** all calls that recall a lease get the error, as they share `Query::UseFile`. `stat` needs no flush. A snapshot stays pending and repeats its attempt. A shared write whose earlier attempt may have been applied still waits, because a refusal would be untrue. A reader of a shared append gives `ENOSPC` once that append has outlasted a dead client's, while a server of the file is full and no stripe is unreachable.

**Tests.** `refused_flushes.rs` and `read_ends_while_a_shared_append_lacks_space` (simulator).

**Cost.** None without a refusal.
