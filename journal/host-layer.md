# One server, several shards

## Problem

A server was one state machine, with the log's positions, the sockets and the store all its own. Failover needs a process
that leads some shards and follows others, and the simulator had its own driver, so it would have tested none of the routing.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a shard meet its peers and clients? | Each pair keeps a logical connection with the old semantics, inside one socket. A change of leader closes it | Shard numbers in every message: leases and fsck's snapshots depend on per-connection order, and all of that would have changed |
| Who owns a shard? | The driver. Host and shard exchange batches, so the simulator can delay a shard's output as a thread would | The host calls the shard directly: threads would then have needed a second interface |
| How is format 1 migrated? | Entries start with byte 255, which no record does. Old batches stay in place, and only a start file is added | Replaying, checkpointing and reformatting the log: more steps to make crash-safe |
| Where does replay begin? | A file of two blocks, overwritten once per released segment | A key in the store: it differs between replicas, so shipped tables would overwrite it. A renamed file: it needs free space |
| What if one shard pins the shared log? | Its few records are appended again | Forcing a checkpoint: impossible while the shard has no leader, and it moves a follower off its leader's checkpoint positions |
| How is a full copy installed? | A new column family, named by one log entry | Deleting a range and ingesting: not atomic with the log's reset |

With one replica the replicator is bypassed, because a server must then start without a majority.

## Followers' checkpoints

A table holds the changes since its base, and omits keys that were created and removed in between. It therefore fits only a
store at exactly that base. After a takeover the replicas are often one checkpoint apart, which would have meant a full copy at
most failovers. So a follower can also replay its own log up to the leader's position.

Replay alone would be simpler. CPU seconds of all servers for `climate` at 40,000 per second, 4 servers with 3 replicas,
a 10 s window plus set-up, two runs each on a busy machine:

| Followers | Their checkpoint threads | Event loops |
|---|---|---|
| Ingest the leader's tables | under 0.2, under 0.2 | 36.0, 42.6 |
| Replay | 5.7, 5.5 | 35.5, 42.7 |

Replay also reads the store, which would cost more with a large namespace. `HostSettings::ships_tables` selects it. Shipping
compaction's output was not built.

**Wrong guess.** The leader first kept only its latest table. A test that compared the followers' files with the leader's showed
that two checkpoints in quick succession always fell back to replay, because an idle follower learns the durable position only
with the next heartbeat. The leader now keeps three tables, and a follower fetches one before it may ingest it.

Raising a cluster of 8 million files from one replica to three took 6.9 s: eight copies of 2 million files at once, 4.5 and 5.5 s on the
server that was examined. That extrapolates to 5 or 6 minutes for a shard of 125 million files; it was not run at that size.

## Damage

One RocksDB serves all shards, and a compaction that meets a bad block stops the writes of every column family. Blaming the store
whose write failed would have discarded all replicas of the server in turn. The server instead scans for the damaged store, marks it so
that it is never compacted again, and reopens the database.

## Forced recovery

A copy that lacks records has also forgotten votes. Asked about such a transaction, it would refuse it, although the others may have
committed. The steps for a lost disk solve exactly that, so `varve recover` runs them, and the shard then logs a rollback made of
existing record types.

## What the simulator did not find

300 random seeds passed with the leader lease check removed, and with client leases that outlast it: a deposed leader that
still has a client is too rare. Two scripted tests catch both, and both are seeded bugs.

## Threads

A shard moves to its own thread with its input and returns with its output. The event loop waits for it during the pause that pacing
would take anyway. A server that leads one shard, or a shard with under 1 KiB of input, stays on the event loop.

Cross-server operations per second for `climate`, 4 servers with 3 replicas, 2,048 processes on 1,000 clients. The machine's load
average was over 60, so the two rounds differ more than the options within one:

| Option | Round 1 | Round 2 |
|---|---|---|
| The event loop reads all sockets | 53,700 | 27,600 |
| I/O threads share the reads (chosen) | 67,800 | 46,700 |
| The same, and a sole shard has its own thread | 29,900 | 24,100 |

Waiting up to 2 ms for the shards' threads, and waiting for the log in every paced iteration, were both within that noise, and were dropped.

Submitting the followed batches before the led shards run, and checking the log once more before sending, was kept without a
measured gain: 21,100, 20,600 and 57,600 without it, and 12,000, 24,400 and 57,200 with it.

Four shards per server showed no reliable gain on that machine: 80,000 against 108,000 with 64 clients, and 81,300 against 64,600
with 1,000. With 8 servers, three replicas gave 92,000 against 116,200 for one. These are single runs.

## Overload on separate machines

With 16 servers and 3,000 clients, a 60 MB copy took 37 s and takeovers replayed up to 65 MB. Transfers moved 256 KiB per round
trip, an iteration read every ready client before it answered a peer, and the network was at its packet limit. These changes followed
from reading the code; none has been measured on such a cluster by itself:

- Chunks are 2 MiB, and an iteration reads up to 4 MiB per peer.
- An iteration serves at most 512 clients.
- Under load, the pacing period grows to half the median peer's round trip, by at most four times.

## Not done

Shards still exchange heartbeats in pairs, which carry their load and log versions. Only the replicator's liveness is per server.
Followers do not report their positions to a transaction's next participant, so replication still adds two round trips to a commit.
