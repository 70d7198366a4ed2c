# shards-14: a directory gained an entry while its times stayed the same

**Found by** a tester of the clients, a model: in 7 to 9% of the renames into a directory that another node also changed.

**Cause.** The coordinator picks a change's time when it plans. A later change can commit first, and the stripe kept the maximum.

**Fix.** In a single directory, each change raises the times by at least 1 ns. A striped directory's times are the maximum over its stripes, and the root's
copies apply changes in different orders, so that does not work there. Each stripe now counts its changes in 16 bits, and the sum of the counts is added as nanoseconds.
The sum wraps, because no order-independent time can rise with every change and also stay near the clock. So once in 65,536 changes, the times may fall by up to 66 µs.
The change time adds a second sum for the other changes, because a tester noticed that it could otherwise wrap to before the modification time.

**Rejected.** Refusing an overtaken change would starve renames into a busy directory. Raising a file's ctime by 1 ns for an overtaken `link` made the inode depend on
the order of commits; the link count shows that change.

**Tests.** `overtaken_rename_changes_the_times_of_a_single_directory`, `..._of_a_striped_directory` and `..._of_the_root`.
