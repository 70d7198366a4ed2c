# data-12: an append replaced another node's synced write at the end of the file

**Found by** a tester of the core, a model, with a linearizability checker for file calls: 196 of 200 directed trials, without a fault.

**Cause.** An append reserved its range from the committed size, which lacks a write in progress, and a write did not wait for pending appends.
The append's bytes could arrive last, although its offset ordered it first.

**Fix.** While a file has appenders, a write first sends `ReserveWrite`. The home refuses it while a pending append may overlap it, and places later appends after it.

**Considered.** Checking at the commit needs no further request, but one commit covers several writes, and a repeated write keeps its ID and so is not applied again.

**Cost.** One more commit for each positioned write to a file that several nodes append to, and one such write at a time on each node.

**Test.** `delayed_append_does_not_replace_a_write_at_the_end_of_the_file` in the simulator.
