# triage/6: a panic ended the server, or repeated on each leader (partly open)

**Found** by a model tester, by reading. No input is known that panics, so the tests inject the panics.

**How it showed.** A panic on a store thread, which also runs users' listings, diffs and usage scans, aborted the server. After a panic in a shard, the client sent the same
request to the next leader, so the shard was down for as long as the client retried, which a mount does without end.

**Fix for store threads.** Each job turns its panic into its ordinary failure. A read gives `EIO`, and does not count as damage: the shard would move to an intact replica, and panic there.
A leader's checkpoint stops its shard, and a follower's is repeated. If such a write has taken effect, the next replay finds the store's position wrong, and it is repaired. The scans of fsck, inspections and the
prefetch threads of a replay are contained too. The event loop and the log's and sockets' threads serve all shards, and still end the process.

**Fix for requests.** A panic starts a quarantine of one hour, which the server sends to its peers from format 6 on, and writes to the file `panics` if it has no replicas. The request that
runs during a further panic gives `EIO`, on its coordinator or on a participant. In format 5 each server learns by itself, so it takes up to two panics on each.

| Option | Why not |
|---|---|
| Catch the panic, fail the request and go on | Planning and queries change leases and caches, whose state is then unknown |
| Refuse after the first panic | The cause may be the shard's state. `EIO` for an innocent commit discards a file's buffered writes. It would also need a hash of every query |
| Refuse a participant's record with `Busy` | The coordinator retries until the client's timeout. That was also the answer for a damaged key, which now gives `EIO` too |

**Still open.** A committed record that no replica can apply. Skipping it would serve a state without an acknowledged change, and marking its keys as lost would let a bad release destroy
readable directories that a corrected one could replay. It has to stay in the checkpoint with every later record that depends on it, and its keys have to give `EIO`: a new record type and a new
state of the lock table. That was not attempted. The server's other shards go on. Requests that differ but panic alike cost one failover each.
The other exits of that row of the known issues were not examined.

**Tests** (`varve-mds`): `change_and_query_that_panic_on_each_leader_end_with_eio`, `participant_without_replicas_refuses_a_change_after_two_exits`,
`panic_in_a_read_of_the_store_fails_only_its_call`, `panics_in_checkpoints_stop_no_server_and_lose_nothing`.

**Cost.** Two comparisons per request, and a copy of the key per read of the store. In a quarantine, each query is encoded and hashed.
