# A repair dropped a directory's count of copies from one stripe

**Found by** a model tester of the operator's tools. After `replace-disk` and `fsck --repair`, 10 of 30 new files had one copy instead of two, and fsck was clean.

**Cause.** Each stripe has the data policy in its extended attributes, which fsck compared and restored only for the root.

**Fix.** The policy is part of each stripe's shared attributes. All scanners must hash the same value, so fsck requests that with `ComparePolicies`, from format 6. The owner shard's policy wins, as its mode does.
The other fields that all stripes share are the permissions, the default stripe count and the reserved fields, which were already compared.

**Test.** `repaired_stripes_have_the_data_policy_of_their_directory`.

The same tester found that fsck skipped a removed file until the reclaim worker had retained it for its snapshots. It now checks one whose epochs include a snapshot
(`removed_file_that_is_still_open_is_checked_only_for_its_snapshots`).
