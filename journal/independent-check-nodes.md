# Independent check of evictions, credentials and a mount's crash

A tester who wrote none of the code read 4ba08159, f3702713 and 3d45987a, and checked development builds against the manual. `mount --restart` (0bd36e17) was checked from its documentation only.
Each run had four metadata servers, two data servers and up to three mounts with default settings, on one overloaded machine. One mount was behind a link that could be cut.

## Finds

No run lost data that an open descriptor had confirmed. Each script passes without its trigger. The state is that of fa8d829b.

| | Trigger | Result | State |
|---|---|---|---|
| 1 | A mount crashes with buffered writes, and a job then syncs by path | `syncfs` and `fsync` of new descriptors succeeded, and the file had 0 of 100,000 bytes | The first `syncfs` now gives `EIO`. `fsync` of a new descriptor still succeeds, which the manual now states |
| 2 | A mount crashes with other mounts on its directories | The replacement lacks them. A write below a read-only bind mount succeeds, and a tmpfs lists as empty | Reported |
| 3 | The mount point is given as `/varve/` or `/varve/.` | After a crash each replacement fails with `ENOTCONN`, indefinitely | Reported |
| 4 | `credentials rotate` is interrupted, as by a closed pipe | `--finish` exits with 0 while files in `nodes/` have the previous authority. Nodes that were offline are then refused with those files | Reported |
| 5 | A mount changes from the shared `client.pem` to its own credentials, and dies | `credentials revoke` does not evict it, so its lock stays. The selection requires all its certificates to have the name, including those of closed connections | Reported |

One report was wrong: `varve mount` after a crash seemed to accumulate mounts. It stacks on a healthy mount too, and the script had killed both processes in each round.

## Recorded histories

Twelve processes on three mounts incremented a counter under `flock`, read it, appended to one log, and created and renamed files. The checker required that each confirmed increment is unique, that no read precedes one,
that each confirmed append, file and rename exists, and that the mount which was never evicted gets no error. It does not check that refused writes are absent.

| | 3 runs of 200 s | 2 runs of 150 s, with `mount --restart` |
|---|---|---|
| Evictions of a running, paused or cut-off mount | 36 | 11 |
| Revocations; rotations; crashes, each followed by an eviction | 10; 9; 13 | 10; 6; 5 |
| Servers killed or paused during those | 42 | 24 |
| Restarts that succeeded; refused on an evicted, revoked or crashed mount | | 474; 22 |
| Confirmed increments; appends; files | 11,651; 31,439; 19,311 | 5,346; 13,653; 5,324 |
| Reads | 27,389 | 12,920 |
| Violations, and faults in fsck | 0 | 0 |

## Directed cases that passed

| Area | Cases |
|---|---|
| An evicted mount that is paused or cut off | 11 calls on 4 kinds of descriptors, after another node's overwrite. None returned old bytes, an old size or a lock |
| Reports of lost writes | 11 orders of `fsync`, `close`, `syncfs`, `dup` and a child's exit |
| Names | 24 for `issue`, and 7 for `evict`. No variant of `server` got an administrator's rights |
| Credential files | Empty, truncated, CRLF and the authority's file, under a running mount; two rotations in a row; `--finish --force` with buffered writes |
| Crashes | 25 kills during the replacement's start; all servers down; `umount` meanwhile; shared and slave propagation; `--ro`, `--sync`, relative paths and a symbolic link |
| Metrics | Quotes, newlines and long job names; exact written bytes; no running request after killed lock waits |
| `mount --restart` | 13 kinds of state, such as locks, mappings, a listing and unlinked files, checked after the hold term |

`upgrade status` and `finalize` ran only with one version, so rolling upgrades are unchecked.

Two results differ from a literal reading of "all calls give `EIO` or `ESTALE`". On an evicted mount, `fsync` and `close` succeed if the descriptor has nothing unsynced or has already reported its loss.
And one call on a mount that was being evicted gave `EAGAIN`. A mount that `--force` cuts off can also lose buffered writes, which `fsync` reports as `EIO`.

## Review of changed tests

These verdicts come from reading. The seeded bugs were not built.

| Test | Verdict |
|---|---|
| `mutated_hello_never_admits_a_client_as_a_peer` | As strict. The server serves `ReplicatedClient` as a client after one more check. `Peer`, `Admin` and `Access` still fail the test |
| `History::check_error` | As strict for runs without evictions, whose random draws are unchanged too. The exception covers only the evicted process, and its confirmed writes must still be visible. But it accepts any `Error::Rejected`, which includes "unexpected reply" and a lost stripe. It should accept only the data link's "this client was evicted" |
| `reader_evicts_an_unresponsive_holder` | As strict. A read still takes the lease of an expired holder. A `stat` no longer does, so the bug is harder to detect. No seeded bug covers the new arm for `stat` |
| `listing_omits_the_checkpoint_in_progress` | The same mutation of the same line. The longer pattern excludes a new, second match |
