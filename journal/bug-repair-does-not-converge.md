# `fsck --repair` left `wrong_object_epoch` after a lossy recovery

**Found by** a model tester's fuzzer. Each repair of a file with `lost_data` reported that fault again, and printed a truncation that did not happen.

**Cause.** The discarded changes had truncated the file and then overwritten it, so its objects had a later committed time than the inode. The repair raises the inode's epoch, and
an object forgets that time when it applies the epoch. An object that has lost bytes is marked as outdated instead, and applies none.

**Fix.** The time of a damaged object that is behind its inode's epoch does not count. The check of the inode reports it as `lost_data`.

**Test.** `repair_reports_only_the_loss_of_a_file_that_was_truncated_and_overwritten`.

**Not explained.** One report on both copies of an object after snapshots, restarts of mounts and a power loss. It did not repeat. Another, with epoch 0, followed a lost stripe of a file
with one copy. By reading, that is the same kind of object, which also lacks a confirmed epoch. It is still reported beside the loss.
