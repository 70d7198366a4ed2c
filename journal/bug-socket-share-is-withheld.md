# A stopped command, or forked children, used up their user's share of the socket

**Found by** a model tester (clients/12, clients/14).

| | A stopped command | Forked children |
|---|---|---|
| Symptom | While `varve find` was stopped, its user's `varve stat` exited with 75 | Idle children of a Python process held all 512 connections |
| Cause | An unread reply kept its call's permit | Closing a descriptor ends no connection that a child has inherited |
| Fix | A reply that must wait takes its bytes from a separate share of 256 MiB, and returns the permit | The process that made the connection shuts it down |
| Test | `unread_replies_take_no_share_from_other_processes_of_their_user` | `connection_ends_although_a_child_has_inherited_its_descriptor` |

**Rejected.** Giving one connection half of the permits slows a single command, and two stopped commands still take all.

**Also checked.** Reads and writes have their own permits, which are exchanged likewise. A stopped listing keeps snapshot permits, whose lack fails no call.

**Cost.** Up to 256 MiB more memory in the mount for a user whose processes read no replies. Beyond that, their replies count as calls again.

**A forked child could also hang for good,** which `test_children_of_a_fork_work_while_a_thread_is_in_a_call` showed once under load. A call dropped its paths without the GIL, which takes the lock of
PyO3's pool of deferred references, and the child inherited it locked. Calls now borrow their paths. No test can force that order.
