# A punch mixed with another node's write within one MiB

**Found** by a model tester of 0.3.0. One node punched a MiB of 64 extents while another wrote all of it. 15 of 20 files had a prefix of the write, and then zeros.

**Cause.** The client took the lease for each extent, and continued after the previous one although another node had written in between.

**Fix.** One batch has all extents of up to 16 whole units, and is written only if the file is unchanged since they were listed. Allocations use the same code.
Zeroing the holes between the extents too would be simpler, but needs space for them, and would count them twice in `st_blocks`.

**Test.** `holes::punch_of_many_extents_is_atomic_within_a_unit` in the simulator.

**Cost.** None. A fragmented range takes one commit for each 16 MiB instead of one for each extent.

## An unaligned punch was applied twice

A model tester of that fix found this, in 0.3.0 too. Another node saw the punch, wrote into its first page and synced, and the same call erased that write in 4% of the races.
After the reply, the kernel zeroes the range in its partial pages. So the mount took the lease after the publication, and repeated the punch if those pages had changed. The check for the first fix had wrongly accepted that, by looking only at final contents.

The mount now takes the lease before such a punch, keeps it through the publication, and never repeats it. A subscriber may need the lease before it can confirm, so a recall ends it after 1 s.
If another node then writes a partial page, the mount drops its pages after the call. A local thread that reads that page between the reply and the kernel's zeroing can still get zeros for a moment. Delaying its READ would block the zeroing.

**Test.** `holes::unaligned_punch_keeps_the_write_of_a_node_that_has_seen_it`. Without the fix it fails only if it wins the race.

**Cost.** Other nodes' reads and writes of the file wait for the whole of an unaligned punch.
