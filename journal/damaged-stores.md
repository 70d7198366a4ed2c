# Damaged stores, and copies that finish

**Problem.** A store with one bad block counted as empty: it left its in-sync set and fetched a full copy. With one bad bit on each of three
copies, the last member then failed to serve that copy and exited, so three replicas were worse than one. A copy also needed the leader's log
from its snapshot on, of which 341 MiB were kept: about 5 minutes at the lab's rate, and less than a copy of 125 million files takes.

## A damaged store stays a member

Its log is intact, and a follower applies checkpoints by ingesting tables, which reads nothing. So membership, votes and takeover do not change.
Each server only reports the condition of its stores, and a leader hands over to a better one.

| Option for the repair | Result |
|---|---|
| Write the missing keys over the bad block | The bad file stays, and each compaction of it fails. RocksDB cannot delete one file of level 0 |
| Fetch the same table file from a peer | Replicas compact independently, so only the newest files are equal |
| **Build a new store from snapshots of all replicas at one log point** | One mechanism for repairs and new replicas. It costs a full copy per bad block |

RocksDB names a bad block's offset only in the text of its error. The range is instead found by bisection over 16-byte key prefixes, with
a few hundred reads per gap.

Where no replica can read a range, a new replica records it, and absent keys in it give `EIO`. Refusing such a copy would leave the shard with one
copy for good. A repair does not accept a loss first: the damaged store still answers point reads from newer tables, and through Bloom filters, in a range that no scan can cross.

Not built: merging at different log points. A range that the log between them does not touch is valid at both. That would help with two replicas, when
one must replay through its own bad block.

## What a copy needs from its source

| Option | Result |
|---|---|
| Pin the log in memory | Unbounded, and the receiver replays all of it |
| Read each chunk at the source's current checkpoint, and ingest tables between chunks | No long snapshot, but one missed table restarts the copy, and every chunk passes through level 0 |
| **Keep a hard link to each later table** | No further write. The log is pinned only for the last step, so that the receiver does not chase each checkpoint |

## RocksDB's `paranoid_checks`

With them, one unreadable table keeps all stores from opening, and a failed compaction stops all writes until the database is reopened. The server
used to restart itself for that, and to parse error messages. Without them, both affect only that table; block checksums are still verified. An ingestion
still fails if its search for overlap meets a bad block, so a checkpoint then goes through the memtable.

## What the simulator found

| Fault | Found by |
|---|---|
| Adjacent bad blocks on two copies did not merge. A scan fails right after the last key before its bad block, which is still inside the other copy's | 3 of the first 44 seeds |
| A second checkpoint at the same position replaced the retained table of the first, so **a slow copy silently lacked changes** | The digests of checkpoints, in 4 of 980 seeds |
| A follower that missed a table's announcement never got it | 2 of 3,000 seeds |
| Keys that end in zero bytes share one prefix, which the bisection could not separate | 2 of 3,000 seeds |
| A follower's own checkpoint was ahead of its idle leader's, so no copy could replace its damaged store. A repair now names its lowest position, and the source writes a checkpoint first | Seed 1500000001223 |

In 6 of 6,000 seeds keys could not be merged, each after the shard had been down to one copy. In the one examined, the former follower had the range
intact, but the leader had restarted and so no longer had the log between their checkpoints.

## Random bits in real tables

Four servers with four shards were killed under load, and two random bits were flipped in each server's tables. 15 of 16 such clusters repaired
themselves, with a clean fsck. In the other, each copy of one shard had its bit in a small table of level 0, whose range spans the store, so the gaps overlapped.
That shard served its files but stayed damaged, and fsck failed.

| Option for overlapping gaps | Result |
|---|---|
| Point reads inside the gap | They pass a bad block through its Bloom filter, but nothing enumerates the keys |
| A digest of each table, recorded at its ingestion | Work in every checkpoint, and nothing for existing tables |
| **Fetch the file with the same session ID from a peer** | Each `SstFileWriter` stores a unique one in its table's properties. The binding can neither read them nor verify one file, so the ID is found by its name, and a temporary database reads the file |

The copy by key range still follows, because only it clears the store's condition. This does not help with a truncated file, with one that
the peers have compacted, or with one that a follower has written by its own replay.

## The log's header and read errors

The header holds only constants and the log ID, which `identity.toml` has too. It is rewritten if a fragment of some segment confirms that ID, so a foreign
or unmounted volume is still refused. A block that gives `EIO` is overwritten instead of skipped: if it became readable later, two fragments could claim one
position. Without replicas it is left alone, because it may hold the last batch, whose loss shows no gap. Replay from the older block of `start` visits stale
fragments in reused segments, and the writer then took a live segment for an old one.
