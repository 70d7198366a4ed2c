# data-31: a metadata server's own outage ended holds

**Found by** a tester of the core, a model.

**Symptom.** After 140 s without a network, a server had reclaimed a healthy node's open file and given its lock away. After 80 s with a hung log, waiting appends gave `EIO`.

**Cause.** The hold clock ran whenever the shard had its leader lease, which a sole replica always has.

**Fix.** The clock stops while the log commits nothing, or the shard hears neither peers nor clients. A holder expires only once a client other than the shard's worker has been in contact since,
and the others have had a sixth of a term to reconnect. An idle shard asks its holders for a message. A shard that no client reaches cannot tell that from an idle cluster, so unless it also misses all its peers, leases then end after ten more terms.
Applying that rule to the grace period and to appends too failed: the simulator's idle clusters neither reclaimed nor repaired.
With the first version, the script for the hung log still had one failed append, whose cause is unknown. Five later runs had none.

**A mount on the server's machine** still counted as contact. A server is now cut off while it hears no metadata server and no client of another machine. Local clients then
keep the clock running for their own calls, but confirm no time, and no file is reclaimed. A holder that renews meanwhile is local, and expires as usual.
A machine with all metadata servers is never cut off, or the death of its only other node would keep that node's locks. A container with its own address counts as another machine.

**Test.** In `hold_terms` (simulator): `home_that_no_client_reaches_*`, `waiter_that_reconnects_first_*`, `shared_append_outlasts_a_long_hang_*` and `client_on_the_machine_of_a_cut_off_home_*`.
