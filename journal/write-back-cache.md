# The write-back cache and the key schema

**Problem.** RocksDB costs about 9 µs per file written and 10 to 16 µs per random read. A climate job touches about 75
keys, and all of them are dead a few seconds later. A checkpoint of some 200,000 dirty keys must not stall the server.

**Options.**

1. One hash table with dirty lists and clock eviction. Capturing a checkpoint copies each dirty value on the server's
   thread: at an estimated 100 ns per key, a 20 ms stall. Every job touches every server, so 16 such stalls per interval
   would set the p99. Not built.
2. Generations (chosen). A checkpoint swaps in an empty table and hands the old one to the store thread. Old tables stay
   as the read cache and are freed whole, off the thread. The price is up to three more probes on a miss, and a copy when
   a key is first used in a generation.

**Small directories live in one key.** Nine in ten real directories have at most 16 entries, and a run directory's stripe
has 0.5 on average. With entries inside the stripe's value (up to 32), "the name is absent" needs no store read, and a
listing needs no scan and meets no tombstones. An earlier idea, a "complete" flag for stripes whose entries are all cached,
did not fit generations, because it needs all of a directory's entries in one table.

**Entries carry no version.** The design gave each entry a version, for the recheck after a remote stat and for turning
refusals into errnos. That is 6 to 8 bytes per file on disk. The recheck uses a table of only the keys that are being
watched, and errnos are proved by a transaction (`errno-proof.md`), so the version went.

**A stripe's version is a sum of hashes, not a counter.** Counterexample for the counter: transaction A is applied while
its outcome record is not durable, a client opens a listing at version 8, and the server crashes. After the restart A is
in doubt, B commits first, and the stripe is at version 8 with other contents. The listing would resume on the wrong
snapshot.
