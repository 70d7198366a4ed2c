# Two overlapping repairs lowered a link count twice

**Found by** a model tester of the operator's tools. After a lost shard, two `fsck --repair` runs found "count 2, 1 entry". The first repaired it, a job made a link, and the second,
which a pager had delayed, applied its old finding. The removal of one name then destroyed the file: 2,000 of 2,000 times. An orphan that was moved back was linked into `/lost+found` again.

**Cause.** `SetLinkCount` compares only the count. Clients change the count and the entries together, so that comparison is exact against them. Another repair changes only one of the two.

**Fix** (`varve-core/src/repair_fence.rs`). A shard numbers the scans, and refuses all repairs of a scan once another scan has sent it one. Before its first update, fsck sends an empty
list of repairs to every shard. So a run updates the namespace only if no other run has updated any shard since its scan began, and no earlier scan can update one afterwards. A refused run scans again.
No format changes: the refusal is the existing response `SnapshotAbandoned`. A server of 0.3.0 does not refuse, so the fix needs all metadata servers upgraded.

| Rejected option | Why |
|---|---|
| The inode's change time as a precondition | An adoption has two steps on two shards, and a scan between them sees the new time. Starves on a file that is being written |
| A lock for the whole run | A run that waits for its pager would block all others |
| The stripe's version as the precondition of `stripes_differ` | A busy directory, such as the root, would never be repaired |

**Each kind of repair,** against clients' changes since the scan:

| Repair | Result |
|---|---|
| `stripes_differ` | **The same mistake.** It had no precondition, and undid a later `chmod` on one stripe until the next round. A shard now remembers the directories whose attributes clients change during a scan |
| `wrong_link_count`, `orphan` of a file | Clients keep the difference between the count and the entries |
| `dangling_entry`, `misplaced_entry`, `stray_entry`, `root_copies_differ` | Require the entry's value. Inode numbers are not reused |
| `duplicate_entry`, `cycle` | The same. If the directory's other entry or an ancestor has moved, the worst result is an orphan, which the next round adopts |
| `wrong_parent`, `orphan` of a directory, `wrong_rank`, `wrong_stripe_counts`, `wrong_usage` | Require a counter or version that never returns |
| `missing_stripe`, `wrong_queue_entry` | Require the absence, or read the present state |
| `wrong_object_epoch` | Requires the epoch or the generation |
| `orphan_object` of a file that was never opened | **The same mistake.** The deletion was unconditional, so it could hit a client's first write. It now carries the object's epoch |

**Tests.** `fsck/outdated_scan.rs`, and the unit tests of `repair_fence.rs`.

**Cost.** Two requests for each shard and round. Each applied update tests its kind. After a shard's first scan, a change of a directory's attributes inserts into a table of at most 65,536 entries.
