# "Not applied", `Rejected`, status 1 or an errno for an applied change

**Found by** model testers (core/5, core/6, clients/13), and by reading (A35).

**Symptom.** `varve quota set` said `not applied`, and the limit took effect. After a mount's crash, the second submission of an applied request gave `Rejected`, and the
guide's `--request-file` loop ended with status 1. A `write_at` gave `ENOSPC`, which means that nothing happened, and its first units stayed.

**Cause.** Only the engine's changes tracked whether they had been sent. Each other route converted its own errors, and only `NotApplied`.

| Place checked | Before | Now |
|---|---|---|
| Queries that change something: `SetLimits`, and the catalog's `Create` and `Delete` | `NotApplied` or `Rejected` after a send, except for snapshots' timeouts | The engine reports an unknown outcome (`Query::is_change`) |
| An acknowledgement without a reply, on both routes | `NotApplied`, although the request may have expired | Unknown |
| `set_quota`'s second round, and the wait for a new snapshot | Any error as it came | Unknown |
| A submission on a closed socket or a read-only mount, or whose flush fails first | `Rejected` or an errno | Unknown |
| The steps after a change: the end of a lease, the notice to subscribers, the mount's invalidation of its pages | An errno or `Rejected` as it came | Unknown (`convert_late_error`) |
| `write_at` and `append` that are refused after a part | An errno. On the socket also `NotApplied` | `OutcomeUnknown` with `Cause::PartlyApplied` |
| A command whose mount has crashed, is being replaced or has no free connection | Status 1, often with the error of `client.pem` | Status 75 |
| `mkdir -m` whose second step fails | "cannot create directory" | Says that it was created |
| Leases, holds, use reports and a purge's marks | `NotApplied` | Unchanged: users see no effect, and their senders repeat them |
| A submission by another user, or for another cluster | `EPERM`, `Rejected` | Unchanged: that caller can learn nothing of the request |

**A partial write** keeps its errno in `==`, `to_errno` and `io::Error`, and is not retryable. A plain `OutcomeUnknown` would have made `varve cp` exit with 75 on a full disk, and
a new variant of `Error` would have broken programs' matches. The socket never carries the new cause: its client sends one stripe unit per call, and a partial append arrives as a plain unknown outcome.

**Tests.** `limit_that_is_reported_as_not_applied_is_never_set` cuts the client off at each event. Also `saved_request_has_an_unknown_outcome_where_it_cannot_be_submitted`,
`command_is_retryable_while_its_mount_has_crashed` and `refused_write_at_keeps_its_earlier_units`.

**Cost.** On the socket, a write across a unit's boundary takes two calls.
