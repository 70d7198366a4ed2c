# Independent check of 0.3.0, repeated after the last fix

A tester (a model) that wrote none of the code repeated the [core](independent-check-0.3.0-core.md) and [feature](independent-check-0.3.0-features.md) checks on a release build of f546cf9a.
Each ran once, with unchanged limits, workloads and seeds. Neither had a violation. One further test found a change of errno precedence, which the manual allows.

## Results

The two checks overlapped on one machine with 32 cores and Linux 7.3, at load averages of 21 to 64. The feature check started 150 s later, to keep it out of the overload scenario. The scripts are not in the repository.

| Check | Count | Failures |
|---|---|---|
| Core, P1 to P8 | 537 results. 15 recorded scenarios with 237 faults and 4,747,240 calls, 576 writes of expired nodes, and the scripts of four earlier finds. All 26 altered records were rejected | 0 |
| Features, from the unpacked Debian package | 17 scenarios, 169 results and 193,013 checks. 59 kills, 59 pauses and 53 partitions of one node, 14 kills of all servers, 12 erased disks and 47 restarts of mounts | 0 |
| Its scenario with writable mappings and restarts, with three more seeds | 9,396 reads, 16 restarts | 0 |
| Earlier reproductions | 168 scripts: 121 on d2ea654a, which precedes the last four product commits, and the other 47 on f546cf9a | 0 unexpected. Three show documented limits: `inotify`, descriptors of a killed mount, and four cases of names-9 and FUSE |

Seven reproductions were interrupted when the final build was ready. They are among the 47.

The limits that the first check missed held in this run. That does not remove the first two from the [known issues](../docs/known-issues.md), because [their causes](overload-rate-0.3.0.md) are unchanged.

| Limit | Result |
|---|---|
| 70% of the peak rate under overload | 20,048 operations per second of 80,108 offered, against a peak of 20,027. No recovery, and no change of the map |
| 5 s, when a metadata server loses all its clients | 4.8 s. Under the other faults of P7, the longest call took 3.0 s |
| 1 s for renames on an ordinary user's mount, in directories that another node moves | At most 0.52 s in 2,708 renames |

## The last fixes

| Commit | Test on f546cf9a | Count | Result |
|---|---|---|---|
| 8e6582a6 | `open` on a user's mount, of a name that another node exchanges between a file and a directory | 6,827 calls | No error. Earlier builds had 0 to 8 in such a run, so this count proves little |
| | The same with `truncate`, `creat`, `execve`, `rename` and `stat`, while servers pause | 2,142 calls | No impossible errno |
| | 14 calls on names that change their type, and directory moves | 42,452 calls, 8 faults | No impossible errno |
| 70cac8e7 | Random renames and exchanges, each on a user's or root's mount, and repeated on a local file system. Paths start at descriptors of moved directories, and some have `..`, directly or in a symbolic link | 59,551 calls, 1,006 trees, 20 faults | Equal trees and successes. 17 calls failed with another errno |
| eeab78d5 | Changes below `.snapshots` through the Python package, also through symbolic links | 14 checks | Passed |
| 17b31cf4 | Only read | | |

**The other errno.** On a user's mount, another node has just moved `d` into `a`. Then `rename(a, d/file)` gives `ENOTDIR` where Linux gives `EINVAL`, and `rename(d/file, a)` gives `EISDIR` where it gives `ENOTEMPTY`.
A directed script had that in 392 of 400 calls. It had none on d2ea654a, on root's mount, or after a move on the same mount. The probable cause is that 70cac8e7 no longer waits for the dentry's move, so the kernel compares the types without knowing the ancestor.

Both errors apply, and [the manual](../docs/semantics.md) allows any applicable error, so this is no bug. The test still demands Linux's errno, and fails. Its second run also recorded the operands' types, and the returned error applied in all 12 of that run's cases.

## Review of the earlier testers' changes

| Change | As strict? |
|---|---|
| The recorder repeats a `statx` without `AT_STATX_DONT_SYNC` if it gave a placeholder | Yes, for what the manual promises. It uses the same descriptor, and the model checks the number. If that call fails, the result counts as unknown, which did not occur in this run |
| A copy whose `close` fails: the dead mount is evicted before the `stat` | Yes. The assertion is the same |
| A repeated import: a quota instead of an ACL fails the top directory's attributes | Yes. Both precede the marker's removal, and the first run must now fail |
| `rm -r` of a moved directory: the command is stopped between polls | Yes, for its trigger. The rename no longer overlaps a running command |
| A refused write to a shared file may return a short count | Stricter about the size, which must now be exact. It no longer reaches `ENOSPC`; the core check covers refused writes |
| A mount with another PID namespace's `/proc` must refuse to start | Yes. The refusal removes the set-up of the wrong answer |
| Not listed by its author: the growth script ends its wait when the servers' replica counts differ by 2, instead of 1 | **A weaker condition**, but no assertion depends on it. The unchanged script waited its whole 420 s with 9 to 11 replicas per server, and had the same verdict |

This review is by reading. Four of the adapted scripts pass on 613eebc too, so no available build shows that they still detect their bugs.

## Not covered

- The rolling upgrade, which CI runs, and three reproductions at scale: growth, renames onto one name, and failures of 12 servers.
- Other seeds of the two checks, so a rare failure can remain. In particular, the rate under overload varies too much for one run to decide.
- Untraceable callers and `io_uring`, for which names-23 and names-24 are open.
- All that the [core](independent-check-0.3.0-core.md#not-covered) and [feature](independent-check-0.3.0-features.md#not-covered) checks list as not covered, such as separate machines and other kernels.
