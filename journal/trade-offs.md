# Four trade-offs, both sides built

Each alternative is a commit on the main branch, followed by its revert. None of them won.

| Question | Kept | Alternative | Commit | Revert |
|---|---|---|---|---|
| Update requests | Batched per peer | One per transaction | `631e906` | `985607e` |
| When the record is shipped | After the coordinator's fsync | During it | `b4907ba` | `52d1571` |
| Coordinator of link | The new entry's server | The inode's home | `9010c67` | `a370905` |
| Coordinator of rename | The source entry's server | The target entry's server | `4012309` | `5510033` |
| In front of RocksDB | The write-back cache | A 5 ms write buffer | `bbbb3c8` | `cfa8722` |

## Method

The five patches were applied to `f73adaa` and built as six binaries. (The commits are the same patches, rebased.) They ran
in turn, three rounds, on an otherwise idle virtual machine with 32 AMD EPYC cores. Each run had a new cluster of 16
servers, and `--warm-up 1 --threads 10`:

```sh
varve bench populate --files 2000000
varve bench climate --rate 60000 --processes 2048 --duration 3
varve bench climate --processes 12288 --duration 5
varve bench link --processes 8192 --duration 2          # only for link's coordinator
varve bench rename-tree --processes 2048 --duration 2   # only for rename's coordinator
varve fsck
```

All 18 runs had no wrong answer and a clean fsck. The runs are short and the namespace is a tenth of the published size.
The kept design's own rate varies by 12%, and the p99 at 60,000 per second by a factor of 4, probably because `populate`
had just ended. So only large differences count, and latency is compared by medians.

## Climate

Rounds 1, 2 and 3.

| Variant | Closed loop, thousands of cross-server operations/s | Its p99, ms | Servers' CPU seconds in that run | p99 at 60,000/s, ms |
|---|---|---|---|---|
| Kept design | 358, 351, 317 | 48, 58, 104 | 179, 171, 167 | 40, 11, 41 |
| One request per transaction | 240, 208, 234 | 88, 221, 121 | 178, 194, 173 | 70, 79, 20 |
| Shipping during the fsync | 346, 316, 361 | 70, 110, 50 | 169, 169, 165 | 36, 26, 34 |
| Link at the inode's home | 350, 356, 320 | 39, 45, 128 | 170, 174, 167 | 25, 27, 10 |
| Rename at the target | 318, 318, 333 | 108, 47, 59 | 179, 190, 177 | 24, 44, 16 |
| RocksDB alone | 200, 190, 192 | 77, 80, 73 | 240, 258, 227 | 59, 72, 27 |

Median latency at 60,000 per second, in ms:

| Variant | rename | link, with the lookup of its source | unlink | striped mkdir |
|---|---|---|---|---|
| Kept design | 5.9, 5.5, 5.8 | 7.7, 7.3, 7.6 | 5.9, 5.5, 5.8 | 8.6, 7.4, 8.4 |
| One request per transaction | 6.0, 6.1, 5.9 | 8.0, 8.0, 7.8 | 6.0, 6.1, 5.9 | 15.4, 10.6, 8.4 |
| Shipping during the fsync | 4.6, 4.7, 4.6 | 6.5, 6.5, 6.5 | 4.6, 4.6, 4.6 | 6.8, 6.5, 8.5 |
| Link at the inode's home | 5.8, 5.8, 5.5 | 7.6, 7.6, 7.3 | 5.8, 5.7, 5.5 | 7.9, 8.0, 7.3 |
| Rename at the target | 10.4, 10.8, 9.8 | 7.6, 7.8, 7.4 | 5.8, 6.0, 5.5 | 7.8, 13.5, 7.4 |
| RocksDB alone | 7.7, 7.7, 7.5 | 10.7, 10.9, 10.4 | 8.4, 8.5, 8.0 | 10.5, 25.5, 9.7 |

## Batched update requests: 1.5 times the throughput

In the alternative, each record ends its frame, and each frame has its own TLS record and socket write. Votes and outcomes
still travel in batches, the receiver still reads many frames per call, and the log still commits in groups. So 1.5 is
what the batching of requests gains by itself. The alternative gains no latency at 60,000 per second.

## Shipping during the fsync: 1.2 ms sooner, and wrong

The alternative ships the record at once, and holds only the reply until the coordinator's log is durable. Throughput is
the same. The median falls by 1.2 ms, a fifth. That is about one paced iteration of the event loop; an fsync takes 0.2 ms.

Recovery commits a transaction that all other participants hold, without asking the coordinator, because a shipped record
proves that the coordinator has it. In the alternative, a coordinator that loses power can restart without a record that
the others commit. The simulator has this as the seeded bug `record_shipped_before_fsync`, and its first seed fails.

A correct version would count the coordinator as an ordinary voter. Then the others could not settle a transaction that
they all hold while the coordinator is dead: it may have replied, or may never have logged the record. Their keys would
stay locked until it returns. That gives up failure isolation for 1 ms, so it was not built.

## Link: no measurable difference

`varve bench link` gave 472, 446 and 501 thousand per second at the entry's server, and 503, 452 and 488 at the inode's
home. Both orders are one transaction on the same two servers. The guess that the inode's home would be a bottleneck was
not tested by this load, because the processes' files are spread over all servers.

The entry's server stays. It answers `EEXIST` without a peer, and it spreads the sessions and replies of many links to
one file by the names' hashes.

## Rename: the source's server, by a factor of 2

`varve bench rename-tree` gave 175, 154 and 155 thousand per second at the source, and 88, 79 and 87 at the target. Climate
loses about 9%, which is within the spread of its runs.

A coordinator must guess the remote entry. "The target is absent" is nearly always right, but the source's inode cannot be
guessed, so the target's server first needs a refused transaction to learn it. The request also no longer reaches the
server that granted the client's lease on a moved directory, and so cannot return that lease. A client could look the
source up and send it along, which would replace the refused transaction with a read. That was not built: it still adds a
round trip to the common case.

The price of the choice is that a rename onto an existing remote name needs two transactions: 2.5 ms instead of 1.4 on an
idle cluster.

## The write-back cache: 1.8 times the throughput

The state machine never waits for the store, so it cannot run with no cache at all. The alternative is the nearest thing.
Every 5 ms it writes the changed keys to RocksDB's memtable (no WAL; a Bloom filter on the memtable), and it keeps a key for
three more such intervals. A checkpoint flushes the memtable. Updates of one key within 5 ms still merge, which favors it.

It reaches 55% of the throughput with 40% more server CPU time in the run. At 60,000 per second the servers use 88 to 98 CPU
seconds instead of 60 to 65, and the median is 2 to 3 ms longer, which fits a hand-over to a reader thread for most keys.
`populate` is no slower (413 to 444 thousand per second, against 421 to 460), since its keys reach the store either way. The
cache gains on keys that are read again or die young. [write-back-cache.md](write-back-cache.md) has its design.
