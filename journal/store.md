# How checkpoints reach RocksDB

**Problem.** A checkpoint is some 100,000 sorted writes that must become durable atomically. The
store competes with request processing for CPU, and every new name costs one negative lookup.

**Method.** A throwaway program wrote 200 checkpoints of 60,000 puts (entries in 1,000 Zipf-distributed
directories, sequential inodes, sequential stripes), and deleted half of each three checkpoints
later: 17 million writes, 190 MB on disk. It let compaction finish after each, and in the second half
looked up absent and present keys in batches of 32. The figures are thread CPU time. Four or five
variants ran at once on a busy 32-core machine, once each; the first row ran twice, so differences
below about 15% are noise.

| Variant | Writer, µs per key | Background, µs per key | Bytes written per byte | Miss, µs | Hit, µs |
|---|---|---|---|---|---|
| **Ingested file, leveled, compaction at 8 files** | 0.66, 0.73 | 2.7, 2.6 | 2.5 | 2.6, 3.0 | 12.5, 13.7 |
| Memtable and flush | 0.59 | 3.0 | 2.6 | 1.6 | 11.3 |
| Universal compaction | 0.70 | 3.5 | 3.5 | 2.5 | 12.5 |
| Compaction at 4 files | 0.69 | 4.2 | 4.0 | 2.0 | 11.6 |
| Compaction at 12 files | 0.71 | 1.8 | 1.9 | 3.5 | 14.7 |
| Base level of 256 MiB, not 64 | 0.68 | 2.7 | 2.8 | 2.5 | 12.6 |
| One file per key prefix, compaction at 20 files | 0.82 | 4.7 | 4.2 | 2.3 | 13.3 |
| Partitioned filters and indexes | 0.73 | 2.6 | 2.5 | 6.5 | 20.4 |
| lz4 only at the last level | 0.71 | 2.6 | 2.8 | 2.8 | 13.5 |
| 16 KiB blocks | 0.71 | 2.5 | 2.4 | 2.8 | 20.2 |
| One `Get` per key, not `MultiGet` | 0.71 | 2.7 | 2.5 | 4.9 | 14.1 |

**Wrong guesses.** Ingestion was expected to be several times cheaper than a memtable. It is not:
sorted inserts are fast, and compaction dominates both. Ingestion stays because it needs no copy of
the checkpoint in memory and has no write stalls. Universal compaction and one file per prefix were
both expected to write less, and wrote more.

**What matters** is how many checkpoints one compaction merges, which trades against the cost of a
miss, and that lookups are batched.

## 125 million files

250 million keys (5.6 GB in 250 files) were ingested directly, and the page cache was dropped before
each run. One thread read random keys.

| Block cache | Open | First 100 reads | Reads after 11,000 | Cache in use after 1,100 reads |
|---|---|---|---|---|
| 1,024 MiB | 230 ms | 1.9 ms each | 0.17 ms | 352 MiB |
| 512 MiB | 252 ms | 0.74 ms | 0.16 ms | 348 MiB |
| 256 MiB | 351 ms | 0.76 ms | 0.36 ms | 247 MiB |

Whole filters need about 2.8 MiB per million files. Below that, reads reload them and cost 3.5 times
the CPU. Partitioned filters would degrade more gently, but cost 2.5 times as much on every miss.

## A snapshot that lost keys

The first ingested file overlaps nothing, so RocksDB gives it sequence number 0, and a snapshot taken
then has sequence number 0 too. Compaction uses 0 to mean "no earlier snapshot", and dropped a deleted
key that this snapshot should have seen. Ingestion now holds a snapshot, which forces a positive
number. Regression test: `snapshot_is_unaffected_by_later_checkpoints_and_compaction`.
