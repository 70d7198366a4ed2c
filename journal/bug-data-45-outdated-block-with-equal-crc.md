# data-45: a bad block was restored with outdated bytes

**Found by** a tester of the operator's tools, a model.

**Symptom.** Each page of a file ended with its own CRC-32C. One was overwritten during a reboot, and then went bad. Reads gave the old page, and fsck was clean.

**Cause.** The fix of data-6 takes a block from a removed copy if it has the expected checksum. That was a CRC-32C, which is the same for all such pages.
A write that the disk had lost would have passed for the same reason.

**Fix.** Blocks get 32 bits of XXH3, in data format 4. Old checksums stay valid for reads until the scrub replaces them, but prove nothing about another copy's block.
Accepting only equal stamps would have undone data-6.

**Cost.** A tester of the fix, a model, showed it: a block that was bad before the upgrade, in a unit that changed after the other copy's removal, gives `EIO`, as it did in 0.2.0. The removed copy is kept.

**Test.** `hidden_damage::outdated_block_with_an_equal_crc_restores_nothing`. The fixtures of formats 2 and 3 have the old checksums.
