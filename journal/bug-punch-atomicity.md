# A punch mixed with another node's write within one MiB

**Found** by a model tester of 0.3.0. One node punched a MiB of 64 extents while another wrote all of it. 15 of 20 files had a prefix of the write, and then zeros.

**Cause.** The client took the lease for each extent, and continued after the previous one although another node had written in between.

**Fix.** One batch has all extents of up to 16 whole units, and is written only if the file is unchanged since they were listed. Allocations use the same code.
Zeroing the holes between the extents too would be simpler, but needs space for them, and would count them twice in `st_blocks`.

**Also checked.** The mount repeats a punch whose partial pages another node has written. Each repetition is atomic in the same way.

**Test.** `holes::punch_of_many_extents_is_atomic_within_a_unit` in the simulator.

**Cost.** None. A fragmented range takes one commit for each 16 MiB instead of one for each extent.
