# Snapshots of the namespace

The starting point was a model-checked cut: epochs in records, history rows, late records, and a short hold of new changes. These choices differ from it or go beyond it.

**Every snapshot is ordered.** The plan made an atomic but unordered snapshot while a shard is down. That can hold a job's marker file and lack its output, and a user cannot tell.
Instead the request stays pending, the cut starts once all shards are reachable, and a failed cut is repeated with a new epoch. The price: a pending snapshot shows a later instant than its request.

**The driver is in shard 0,** not in the command. A pending snapshot then completes after the command has ended, and the simulator runs the real driver.

**No fsync during the hold.** Logging the epoch's allocation first would put one into shard 0's hold, and a disk that needs 100 ms would never get a snapshot. So an attempt is wholly volatile.
The catalog has a *bound*: epochs below it are decided, and each shard keeps rows for all later ones. Any shard may therefore enter any epoch that it hears of, from a marker or a record.

**The hold's timer starts at the first change that waits,** not at the entry. The bound on the delay is the same, and an idle shard behind a slow link does not fail the cut.

**A shard logs that it has sealed an epoch,** and serves only those. A replaced or rolled-back shard thus refuses the snapshots that it has lost, where comparing epochs would
have shown them as empty. The seal is also where file contents wait for their writers.

**Late records belong to one epoch.** A transaction that stays prepared during a whole epoch keeps the shard from sealing the one before. So only the epoch that has just ended needs the record, and it is stored like any row.

**The record's epoch is a last step that lists no shard.** A field would have needed a second form of the record for formats 1 to 4. Without a snapshot there is no step.

**Rows have an index by end epoch.** It doubles the keys of the history, but deletion and diff then read only the epochs concerned. Rows ordered by epoch alone would need up to 1,024 lookups per read.

**Catalogs merge.** A snapshot stays if each side has it or has not decided its epoch. So no late message revives one, and a shard 0 that has lost its disk gets the names back from its peers.

**Reads use one shard each.** A snapshot does not change, so the client combines stripes and inodes without the rounds and locks of a live read.
