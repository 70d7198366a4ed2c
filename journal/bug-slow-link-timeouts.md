# One slow link stopped directory reads, snapshots and transactions

A model tester found all three, with a relay that delays one link between metadata servers. 0.3.0 has them too. They are one mistake: a fixed timeout whose retry gets no more time.
The detection of slow servers ignores a single link, so nothing moved and `varve status` said healthy. The tests are in `simulation::slow_servers::slow_links`.

## `stat` and `ls` of a busy striped directory

**Symptom.** With 70 ms each way on one link, or even 8 ms, they did not return in 30 s.

**Cause.** No freeze started while one stripe's round trip or pending transaction exceeded four times the median. Without a freeze, the versions never stay unchanged. Three more timeouts were behind that one:
a freeze kept new writers out only for 20 ms after the oldest holder's start, so overlapping slow transactions never drained; a round ended after 1 s; and a forwarded `stat` ended after 2.5 s.

**Fix.** After a reader has waited 250 ms, the slow stripes are frozen first, and the others for their usual 20 ms once those have answered. Correctness needs only that all `Collect` requests follow all versions, so the stages change no message.
If that fails, one attempt freezes all stripes for the long time. A freeze reserves its stripe until its own deadline. A peer that has answered after a timeout gets five times that timeout for a while (`SlowPeers`).

**Rejected.** Freezing all stripes for the slow round trip at once: a slow disk would then stall the writers of healthy stripes, which `slow_server_delays_only_the_operations_that_touch_it` forbids.

**Cost.** While such a directory is read, the slow stripes' writers wait for one round trip per read, and then get twelve times that, but at most 1 s. The read takes about four round trips, and eight if they exceed 1 s.

## Regression: a mount's background `stat` froze the directory

**Symptom.** A model tester found that, after the fix above, single-shard changes in a striped directory stalled for about 1 s beside a 300 ms link, although no program read it.

**Cause.** At each 512th permission check, a mount sent a `stat` of the directory, only to get the leases of its stripes. The owner shard cannot tell it from a user's, and so froze the slow stripes, and then all.

**Fix.** The mount asks each stripe for its lease with `RestoreLeases`, which format 5 has, and renews the lapsed timers. Leases need no common instant, so nothing is frozen. The cache's policy still declines while its leases bring no hits.
The tests are `lease_prefetch_*`. They cover the client's call; only the tester's script shows that the mount uses it.

With the tester's script, the longest change fell from 1.18 s to 0.06 s. At 700 ms, two writers still stall for 1 s in total, as they do without the long freezes; that cause was not examined.

**Rejected.** A new query variant would wait for `upgrade finalize`. Starting a long freeze only for a repeated request would add 2 s to each real `stat`.

**Cost.** One message to each stripe without a lease, instead of one query and at least two rounds between shards. A shard without a channel is asked only 512 checks later.

**Still open.** Mounts of 0.3.0 send the `stat`. The prefetch of a tree walk also lists directories, which can start a freeze; it is unchanged, because that walk is expected to list them itself.

## Snapshots under load

**Symptom.** A round trip above 80 ms between shard 0 and one other server kept every snapshot pending.

**Cause.** Each shard holds its changes from the marker to the release, which is the round trip from shard 0 to its farthest peer, and gives up after 80 ms.

**Fix** (format 6). After a failed cut, shard 0 delegates the markers and the release to each other server in turn. A server without a slow link succeeds within the same 80 ms.

**Rejected.** A hold that grows with each attempt completes at any delay, but breaks the promise that a snapshot delays changes by at most 100 ms. Staggered markers do not shorten the far shard's hold, and a refused record spreads the epoch early.

**Still open (links-4).** If every server has a busy peer more than 80 ms away, as with one slow server that is not evacuated, the snapshot stays pending. For long enough delays, no cut can keep both promises: a snapshot with all predecessors of each change
needs an instant at which all shards hold, and two shards know each other's time only to within their fastest round trip. So their two holds must add up to that round trip.

## Transactions

**Symptom.** With a round trip above about 1.3 s on one link, each transaction across it was aborted, without a bound.

**Cause.** The decision timeout learns only from commits, and from their mean. The coordinator aborted after 1 s, and so did the other participants, which know nothing of the slow link.

**Fix.** A peer whose last vote took half the timeout, also on an aborted transaction, gets the five times longer wait that already applied to peers that answer other transactions.
Meanwhile the coordinator sends the participants a vote on sequence number 0, which 0.3.0 too takes as a sign of life and otherwise ignores. A connection ends after 3 s without an acknowledgement, so 5 s covers each link that stays connected.

**Rejected.** Doubling the timeout after each abort: a paused server would then keep later transactions' keys locked for longer. A late vote tells slow from dead.

**Cost.** One more table lookup per vote. A peer that fails silently within 10 s of a slow vote is waited for up to 5 s, unless it becomes unreachable first.

## `chmod` of a directory

**Still open (links-5).** The search for other instances found it: beside overlapping transactions of 1.2 s, `chmod` times out. With 0.5 s it finishes. By reading, its reservation ends before the oldest holder does,
a participant waits only 500 ms for a lock, and the request ends after 2 s and starts again with age zero.

**Tried and reverted.** A reservation that grows once a later holder has overtaken the change. It did not fix that case, and two workloads with shorter or fewer transactions passed without it too.

## Other timeouts that were checked

| Timeout | Result |
|---|---|
| A forwarded `stat` (2.5 s), a rank request (2 s) | The same mistake. Both are extended after a late response |
| A lock's reservation for `chmod` | The same mistake: see above |
| A quota round (1 s) | It goes on without the late peer |
| A fetch of permissions | It is optional, and already learns from timeouts |
| Recovery's deferral | It grows with the round number |
| A participant's wait for a lease | The revocation continues after the refusal |
