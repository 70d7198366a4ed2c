# The order of copies, their resumption, and the archived log

**Problem.** With 80 million files and two erased disks, two shards stayed on one disk for 134 s, although one copy takes 19 s. Shards with two copies went first,
seven duplicate copies shared the sources' rate, and each restart discarded all progress. By calculation, a reboot of over 150 s at 60,000 operations per second forced full copies.

## Order

A receiver counts only the copies of shards with as few members against its four slots. A source serves the fewest members first, and then the oldest copy.
Sharing the rate equally was the cause of the duplicates' cost: four targets of one shard each took four times as long as the first now does.

Strict priority would let a waiting stream hit the receiver's timeout of 10 s. A trickle of data for it was rejected, because the receiver would then stay with a busy source while
another is idle. After 200 ms, the source instead pauses the stream, and the receiver asks the next one.

## Reading from all members

| Option | Verdict |
|---|---|
| Each source sends every n-th chunk | Each would still read everything, which is the cost that the rate bounds |
| Key ranges in parallel | It needs split keys, a buffer per range, and a list of ranges as the progress |
| **One stream, which moves on when its source has used up its rate** | Chosen. A source saves up 250 ms of its rate. The keys stay in order. One thread's reading speed remains a limit |

Real processes, one million files with 176-byte names, 8 MiB/s per source: 28.3 s before, and 14.3 s with two sources.

## Resumption

A snapshot does not outlast its server, so a resumed copy has keys from several checkpoints. Tables only put and delete whole values. Ingesting all tables from the first
snapshot through the last therefore makes the store consistent. The sources keep their tables across restarts for that, with the points and the checksum in each file's name.

| Question | Choice |
|---|---|
| Compare digests of ranges instead? | The source would read everything again |
| Where is the progress? | In the new store, under a key below all others and in tables of its own. In the copy's tables it would make them all overlap. In the log, it would not keep a start from taking a mixed store for a checkpoint |
| When is it written? | Before the first key of a new snapshot or table, and after each write. A copy below 32 MiB has none, so a new cluster starts as fast as before |
| May the tables start anywhere below the first snapshot? | No, which was the first design. A table omits a key that was created and removed within its interval, so such a key would survive from a snapshot inside that interval. Each point must be a boundary |
| What names an attempt? | A new ID, not the store's. Otherwise a late `Opened` of the previous attempt would pass for the new one's |

With a SIGKILL of all four servers after 8 s, the copy above took 14.5 s. `interrupted_copy_resumes_while_its_keys_change` restarts the receiver, the leader, both sources or all servers
about once a second, while files are removed and created. The simulator compares the result's digest with the other replicas'. The test first waited for the erased server's own copy, and failed at seed 93, where a substitute finished first and that copy was rightly cancelled. It now accepts either copy, and passes 360 seeds. Its random runs have small stores, and only about 1 in 250 resumes a copy.

**A wasted copy.** One storage seed of 2,500 copied a store twice. The source had told the receiver that its log continued the copy, just after a checkpoint. The pin of that log took effect only with
the next checkpoint, and the next tick freed it. It now takes effect at once. Test: `log_continues_a_copy_that_ends_just_after_a_checkpoint`.

## The log of an absent replica

At 180,000 operations per second, each of 64 shards logs 1.8 MB/s, or 1.08 GB in 10 minutes.

| Option | Verdict |
|---|---|
| Share the memory only among the shards that lack a replica | 300 s for one dead server, and less for a domain |
| Keep the segments of the update log | All 12 shards would stay for the one or two that need it, a start would read them, and the log never shrinks |
| Send the leader's tables | A third of the bytes, by estimate, and no replay. But the follower's store would be ahead of its log after a crash |
| **Files per shard, written as batches leave the memory** | Chosen. The protocol is unchanged, and an outage that fits in memory writes nothing. They need no fsync, because losing them only costs a copy |

Real processes with 64 MiB of memory for the log: a follower missed 3 million creates, and each member archived 816 MiB. It was in sync 11.8 s after its start, without a copy, at a peak
of 1,079 MiB of memory. It joined while its store was still 256 MiB behind, left once for that reason, and joined again.

**Remains.** A leader that has restarted has no archive, and does not hand over to a member that has one. For that it would have to ask the members whether they continue the follower's log, and the
successor would have to keep the shard from its preferred leader until the follower has caught up. That costs two handovers to save one copy after a second failure, and was not built. A copy does not adapt its rate to the bandwidth that clients leave.

## A rebuild under load, before 0.3.0

`scripts/measure-rebuild --files 20000000` empties the disk of one of six servers at 22,500 cross-server operations per second. In three runs on
one virtual machine with 32 AMD EPYC cores, the rebuild took 14 to 15 s. The table has the p99 of each 100 ms.

| p99, ms | Median interval | 90th percentile | Worst interval |
|---|---|---|---|
| Before | 5.1 to 5.4 | 6.4 to 6.7 | 12 to 14 |
| During the rebuild, with the return of its shards | 5.4 to 5.6 | 7.4 to 9.2 | 53 to 86 |
