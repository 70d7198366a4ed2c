# Which calls of a mount wait

## Problem

With the default timeout of 10 s, a data server's reboot of 20 s cost a Fortran job 800,000 lines, and it exited with 0. But
`--timeout never` lets one call stop a whole node, because the kernel holds locks during requests.

## Decision

Calls wait, except where their lock guards shards that serve. The mount labels each request's calls, and fails those that wait for
a shard which has been unreachable for 10 s, if a guarded shard has also served for 10 s. Without the second period, the first server
to return from a power loss would fail every waiting rename. Probes run only while such a request waits and a shard is suspect, or every
5 s for a request that old, so overload adds almost none.

| Option | Why not |
|---|---|
| A deadline per call | 100 renames in the kernel's queue would take 1,000 s, and a change with an unknown outcome cannot be resumed if all shards turn out to be down |
| A second client with a timeout | It would have its own sessions and leases, and revoke those of the first |
| End calls after 3 s on a handled signal, as an explicit timeout does | A timer or `SIGCHLD` would fail a job during a reboot |

## Locks that no request shows

A rename takes the mount's lock, and then those of its directories and its file. If a waiting call holds one of those, no request of
the rename arrives that could time out.

- For a file, failing the waiting `write` would lose the job's output. The rename's lookup gets a second node number instead, which has a
  lock of its own. `unlink` gets the same.
- A second number would break `getcwd` in a directory. So during an outage the mount looks for recent callers that sleep in such a nested
  lock at two successive probes. Then every request that holds a lock and waits for the failed shard times out.

## Wrong guesses

- A killed process waits in the FLUSH of its exit, for which the kernel sends no interrupt. Its exit code in `/proc` reads 0 once its
  memory is gone, and the signal is not always still pending. `PF_SIGNALED` of its main thread is reliable.
- A test expected a rename into an unreachable directory to time out. It waits in its path walk, where it holds no lock.

## The rules at 184bbd76

By default, only these calls time out:

| Call | Fails if its shard has been unreachable for 10 s, and for as long |
|---|---|
| A rename between directories, and the lookups of any rename | Any other shard has served |
| A change in a directory, its listing, or a lookup of a name that the kernel has not cached | Another stripe of that directory has served |
| Any change or listing, while a rename, link or removal on this mount is blocked behind a waiting call | Any other shard has served |

A signal that the program handles ends the wait for a lock at once. With `--timeout`, it also ends any other call after 3 s: a
change then gives `EIO`, and other calls give `EINTR`. Stopping a process takes effect when its call ends, and does not fail
it. A killed process exits without waiting for its buffered writes, which the mount keeps, but it waits for the write-back of its
mappings. After `umount`, the mount's process keeps such writes until they are durable or it gets SIGKILL.

## Failed lookups on older kernels

Linux 6.1 and 6.12 drop a dentry after any error but `ENOMEM` and `EINTR`, with the mounts below it.

| Option | Result |
|---|---|
| Answer from the last known entry | A stale answer during a partition |
| Do not refuse what the kernel has permitted | Squashed root would pass through private directories |
| `EINTR` | Runtimes repeat the call at once, so a timeout would never end it |
| **Refuse squashed root at the parent's permission check, and give `ENOMEM` for the rest** | The common case keeps `EACCES`. The errno of a timeout is misleading, but temporary |
