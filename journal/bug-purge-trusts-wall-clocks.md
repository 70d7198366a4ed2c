# Purge removed new files after a server's clock was behind

**Found by** a model reviewer (B2), and confirmed by a model tester (suspected/2).

**Symptom.** One metadata server's clock was 60 days behind for some seconds. `purge --older-than 30d` then removed the files that were created meanwhile, and `15s` those that were read.
If all clocks were ahead, as on a single server, it removed everything.

**Cause.** The cutoff was the earliest present wall time minus the age. That assumes that no clock has stepped within the age.

**Fix.** Each shard keeps the offsets of its wall clock from its *elapsed time*, the sum of monotonic time over its incarnations (`varve-core/src/clock_history.rs`).
The cutoff uses the lowest offset that any shard has had within the age, so no time that was issued within the age precedes it. An outage counts as no time, because a jump ahead looks the same.
A shard logs the history at its start, before the first record after a step, and at intervals of a sixteenth of its uptime, from 30 s to 1 h.

A step during a purge is covered twice. The command reads the cutoff again after each collection. And a shard that sees a time before a running purge's cutoff refuses that cutoff, which covers the removing walk.

| Option | Verdict |
|---|---|
| A logged floor, so that a shard's time never falls | Rejected. A clock that jumps ahead once would leave all later mtimes ahead for good, and on a single server the jump itself would still age every file |
| Times from the monotonic clock within an incarnation | Rejected. A server that boots with a wrong clock could never be corrected |
| Refuse every purge for the age after a step | Kept only for format 5, which can log that as a `RecordingStart`. It cannot see a step across a restart |
| Log the history every 10 s at first | An idle shard then never reported a log latency of 0 |

| Place checked | Result |
|---|---|
| ctimes and move times from another shard's coordinator | Covered, because the cutoff is the lowest over all shards |
| Reported uses, which are the shard's time minus a client's monotonic delay | Covered, because the cutoff uses offsets and not readings |
| mtimes from a node's clock | A write follows an open, which is recorded by the shard's clock |
| `varve usage` | Uses the same cutoffs |
| `find --older-than` | Compares timestamps by design, as find(1) does |

**Limits.** Times from before the history, so from before `varve upgrade finalize`, are trusted. A 0.3.0 command reads only the present clocks.
The refusal of a running purge's cutoff is volatile: a failover of a directory's shard, after a rename with a fallen clock and within the same walk, loses it.

**Tests.** The simulator's `purge::clocks::*`, and `purge::random_faults`, which checks each removal against the true time of the last use, under steps, power losses and crashes of the reader.

**Cost.** A few additions per iteration of a shard, and one comparison per applied action. An idle shard logs up to 600 bytes about 100 times in its first 16 h, and then hourly.
After a clock was behind by some time, files stay that much longer, for one age. Each outage, and up to one log interval for each failover, extends the age too. The command reports an extension of over a minute.

## A replaced shard

It loses its history, while other shards keep the ctimes and move times that it issued as a coordinator. So a shard now counts the time of each transaction that it applies as a reading, if that is over 2 s before its own clock, and logs that.
A transaction that was in doubt during an outage thus extends the age by its delay. Refusing every purge for the age after a replacement was rejected: that is a month without purges.
The test is `clock_of_a_replaced_shard_is_remembered_by_the_owner_of_the_file`.

The failover during a walk stays open. The new leader has the history, but a removal carries only its cutoff, so it cannot tell a running purge from a later one with a shorter age. The removal would have to carry the age.
