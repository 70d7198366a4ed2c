# data-6: the only intact copy was dropped and never used again

**Found by** a tester of the operator's tools, a model.

**Symptom.** With an unread bad block on one server, a drain or an append during the other's reboot left `EIO` for good. A lower count then deleted the intact objects.

**Cause.** Bad blocks were rewritten only from in-sync copies with an equal stamp, and removed copies were deleted without reading the remaining ones.

**Fix.** Joining and removed copies are sources too. A block of another stamp is accepted if it has the checksum in the damaged copy's index. A removed copy is deleted
only after a remaining one was read in full without a bad block, which costs one more read of each rebuilt stripe.

**Failed attempt.** A tester of this fix truncated the file inside the bad block, which discards its checksum. A stale unit that lacks only a truncation
is now accepted too, and a truncation first reads that block if the stripe lacks a copy (`truncation_inside_a_bad_block_keeps_it_restorable`).

**Test.** `mirroring::redundancy::removed_copy_restores_a_bad_block_of_the_remaining_one` (`data` suite).
