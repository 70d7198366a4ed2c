# The update log's format

**Problem.** Each commit waits for two fsyncs in sequence, so the log must use the cheapest one: an
overwrite of allocated blocks (0.25 ms against 0.45 ms for a growing file, 4 KiB, one writer). That
means recycled segments, whose old contents look like valid records, and which have no file size
to mark the end. Replay must still tell a torn tail from damage to acknowledged data.

## Decisions

| Question | Options | Choice |
|---|---|---|
| A batch that ends inside a block | Rewrite the block with the next batch; pad | Pad. A rewrite that tears can destroy acknowledged bytes. The disk writes whole blocks anyway, so padding costs only segment space |
| Order of segments | Rename on reuse; a sequence number in a segment header; the fragments' positions | Positions. A rename needs a directory fsync on the commit path, and a segment header is one more structure that can tear |
| A cut tail | An epoch in each header; continue in a fresh segment; erase its headers | Erase. An epoch needs its own durable counter, and a fresh segment needs free space at each start |
| Pages left by a failed fsync | Rewrite the last batch at start; drop the cache before replay | Drop the cache. Linux marks such pages clean, so a second fsync succeeds without writing them. A rewrite would expose an acknowledged batch to tearing |
| Finding damage below the durable position | Scan all segments; scan those whose first header is recent or invalid | The second, so that restart time does not depend on the count of free segments. New segments begin with an empty fragment for this reason |
| Client bytes that imitate a header | Ignore; salt the checksum | Salt with the random log ID. An extended attribute can put any bytes at a block boundary |

The release rule is strict: a segment whose last fragment ends exactly at the checkpoint stays.
Otherwise an empty log and a log that was lost would look the same.

## Checks

`crates/varve-log/tests/log.rs` runs 3,000 sequences of 40 crashes, also during recovery, on a disk
that keeps, drops or garbles each unsynced 32-byte sector. Batches use five lengths and two byte
values, so that a new batch often equals the remains of a cut one.
