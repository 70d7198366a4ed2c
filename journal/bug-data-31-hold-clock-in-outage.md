# data-31: a metadata server's own outage ended holds

**Found by** a tester of the core, a model.

**Symptom.** After 140 s without a network, a server had reclaimed a healthy node's open file and given its lock away. After 80 s with a hung log, waiting appends gave `EIO`.

**Cause.** The hold clock ran whenever the shard had its leader lease, which a sole replica always has.

**Fix.** The clock stops while the log commits nothing, or the shard hears neither peers nor clients. A holder expires only once a client other than the shard's worker has been in contact since,
and the others have had a sixth of a term to reconnect. An idle shard asks its holders for a message. A shard that no client reaches cannot tell that from an idle cluster, so unless it also misses all its peers, leases then end after ten more terms.
Applying that rule to the grace period and to appends too failed: the simulator's idle clusters neither reclaimed nor repaired.
With the first version, the script for the hung log still had one failed append, whose cause is unknown. Five later runs had none.

**Test.** The last three tests of `hold_terms` (simulator).
