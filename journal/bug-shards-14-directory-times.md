# shards-14: a directory gained an entry while its times stayed the same

**Found by** a tester of the clients, a model: in 7 to 9% of the renames into a directory that another node also changed.

**Cause.** The coordinator picks a change's time when it plans. A later change can commit first, and the stripe kept the maximum.

**Fix.** In a single directory, each change raises the times by at least 1 ns. A striped directory's times are the maximum over its stripes, and the root's
copies apply changes in different orders, so that does not work there. Each stripe now counts its changes in 16 bits, and the sum of the counts is added as nanoseconds.
At first the sum wrapped, because no order-independent time can rise with every change and also stay near the clock. So once in 65,536 changes, the times could fall by up to 66 µs.
The change time adds a second sum for the other changes, because a tester noticed that it could otherwise wrap to before the modification time.

**The fall.** The counts no longer wrap, so the times rise with every change. To keep them near the clock, a stripe that has counted 65,536 changes coordinates a transaction on all
stripes: each adds that count to its times, and the stripe resets its own. The maximum rises by exactly what the sum loses, so `stat` shows no difference. It is optional: if a stripe is down or busy, the times run
1 ns further ahead per change until the next multiple. It costs one transaction with exclusive locks per 65,536 changes. Stored counts of format 4 keep their values, so a sum that had wrapped rises once at the upgrade, by at most 66 µs per stripe.

Purely local rules all failed on paper. A stripe cannot drop its count, because it does not know whether its own time is the maximum. Counting only the changes of the last two epochs
misses a change that is overtaken by more than an epoch, as with a wrong clock. Subtracting an estimate of the sum (own count times stripe count) lags by seconds if one name gets all changes, and a late time
is what makes a backup miss a change. Never folding puts a directory with a billion changes 1 s into the future. The fold cannot commute with changes, because `max` and an addition do not, and a crash may reorder outcomes that a reader has seen.

**Rejected.** Refusing an overtaken change would starve renames into a busy directory. Raising a file's ctime by 1 ns for an overtaken `link` made the inode depend on
the order of commits; the link count shows that change.

**Tests.** `overtaken_rename_changes_the_times_of_a_single_directory`, `..._of_a_striped_directory` and `..._of_the_root`; `times_rise_by_one_nanosecond_with_each_of_70000_overtaken_changes` and `times_rise_with_each_change_and_stay_near_the_clock`. A third of the simulator's seeds fold after three changes.
