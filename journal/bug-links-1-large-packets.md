# links-1: a link that lost only large packets stopped shards without a failover

**Found by** a tester of the core, a model. Calls on the affected leader's shards waited for the whole fault of 40 s.

**Cause.** Heartbeats have their own connection, with small packets only. The commit connection timed out every 3 s, reconnected and stalled again,
and no detector counted that.

**Fix.** Each connection between servers starts with 9 KiB of padding. When one ends while the peer's heartbeats continue, the server also pads its heartbeat
connections to all peers. The fault then stops the heartbeats, and the rules for partitions apply. Padding every heartbeat would fill slow links.

**Result.** The longest call of the tester's cases took 5.1 and 5.3 s, of which 3 s are the timeout of TCP. No call failed.

**Test.** `shard_serves_while_links_of_its_leader_lose_large_packets`.
