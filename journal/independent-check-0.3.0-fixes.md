# Independent check of the last fixes of 0.3.0

A tester (a model) that wrote none of the code read the changes from 184bbd76 to 72ab40f4, and tested them for 30 minutes on unchanged programs.
It found no lost data. It found one regression, which is fixed, and one older wrong errno, which is open.

## Method

Each cluster had four metadata servers and two or three data servers, with default settings, on one overloaded machine with Linux 7.3. Each node had a network namespace, and each server a loop device.
Server faults were kills, pauses, cuts and power losses. The programs were release builds of 962905ff (A) and 2aa4054d (B), and debug builds of 23185e41 (C) and 7e188cd6 (D).
D has the product code of 72ab40f4. The scripts are not in the repository.

## Finds

| | Trigger | Effect | Control | 184bbd76 | State |
|---|---|---|---|---|---|
| 1 | Fill `/run`, and kill root's mount after a buffered write | The copy of the crash table gives `ENOSPC`. Calls give `ENOTCONN` until `/run` has space | Passes with free space | Passes | Fixed in 3eb023f6, and checked on D |
| 2 | On an ordinary user's mount, repeat `open(e, O_RDONLY)` while another mount repeats `RENAME_EXCHANGE` of the directory `e` and a file. Six such pairs, for 40 s | `ESTALE` in 8 of 4,495 calls on B, and 6 of 13,740 on D | 0 of 50,402 without exchanges, and 0 of 93,580 on root's mount | 3 of 31,566 | Open, without a test |

The FUSE trace suggests the cause of find 2: lookups that meet two types give an alias, OPEN of a file's alias gives `ESTALE`, and the kernel repeats an `open` only once.
The first run of 184bbd76 had no failure, so the tester wrongly reported a regression and suspected 686509e3. The second run had three. The rates vary too much to say whether that commit has raised them.

If `/run` has no free inode, no crashed mount is replaced either, because `/run/varve-mount.lock` cannot be created. The log says so, and 184bbd76 does the same.

## What was tried

| Change | Test | Builds | Count | Wrong results |
|---|---|---|---|---|
| Crash table | Kills under appends, half of them during a restart, and half with a full `/run`. A file that lacks a returned write must fail `fsync`, and have all confirmed writes | B, D | 28 kills, 496 files. 128 lost writes, and 21 complete ones gave `EIO` too | 0. On 184bbd76, 68 of 252 files lost writes silently |
| | Two crashes and a restart, then one of 17 actions, such as a lock, `chmod` or an `O_DSYNC` write, then `fsync` | A | 68 files | 0. As documented, another descriptor's `fsync` consumes the error for later opens |
| Hidden writes | Buffered and `O_DSYNC` overwrites and appends. Reads, `stat` and `lseek` on two mounts must keep real-time order, and `O_RDWR` reads be atomic | A, D | 869,128 calls, 12 server faults, 12 periods with full disks, 6 restarts of the mount, snapshots | 0 |
| | Readers beside continuous writes that give `ENOSPC`, with one or both copies full | A, B | 39 cases of 2 s | 0. On 184bbd76, 8 of 12 cases fail |
| Page cache, `SEEK_END` locks, `st_blocks` | Writes, truncations, punches and allocations on two mounts against a model, read by `read`, `sendfile` and mappings. One run had `--writable-mappings` | A, B, D | 283,140 checks, 28 faults, 17 restarts, snapshots | 0. Also 0 on 184bbd76, so this shows only that nothing has regressed |
| Deadlock timeout of reads | The same calls without any order, on small files | B, C | 8,950 changes, 64,806 reads, 12 faults | No error or hang |
| Adjacent lookups, rename ancestors | Two system calls on a name that another mount changes in between, compared with a local file system | A, C | 784 cases each | 0 |
| | 14 calls on names that change their type, and directory moves, on a user's and on root's mount | C, D | 37,934 calls, 7 server faults | Find 2, once. A and 184bbd76 show the errors that 686509e3 fixes |
| Open status files | `setgroups` with up to 1,001 groups between calls, with 1,024 and 4,096 descriptors | B, C | 5,760 processes | 0. The mount had up to 964 descriptors open, against 488 on 184bbd76 |
| Repair, clones | Overwrites under snapshots while data servers fail, also during repairs. After each repair, one disk is lost | C | 35 faults, 840 reads of whole files | 0 |
| `stat` of a file with a writer | `varve stat`, with credentials and through mounts, during 2,686 replacements | D | 100,500 calls | 0 |

Each run that ended with `varve fsck` was clean. The first two runs of the real-time order test are void: the script had freed and reused its shared counters.
Nine further cases of the `ENOSPC` test are void too, because their writes succeeded in whole or in part.

## Changed tests

| Test or check | Change | Less strict? |
|---|---|---|
| Final snapshot of simulator runs with full disks | It waits two report intervals first, by default 200 ms | **Yes, slightly.** The timing changed after a seed had failed. A snapshot may now give `ENOSPC` just after space has returned. That is a clear error, and the other assertions are unchanged |
| `fsck_lists_a_file_whose_copies_are_all_from_before_its_truncation_to_zero` | One finding instead of two, as fsck now reports | **Yes, slightly.** It no longer shows that both servers are reported. `comparison_reports_a_unit_that_no_copy_can_read` now checks that for damage |
| `check_modify_times` | A punch may change the time, and need not | No for existing runs, which have no punch. It does not check that a punch of data changes the time |
| Seeds at offsets from 40 and from 80 billion | They have temporary files, without attribute filters, or punches | No. No earlier test names such a seed |
| The audit's edits | A sixth are punches, and half the files are temporary ones with one write | No. The checks are the same or more, on a different mixture |
| `EIO` in snapshot reads; the log audit; recorded snapshot reads | Only for damaged inodes; it checks epochs; they include paths | No, stricter |
| The page cache's model | A new option, off by default, with an expected failure | No |
| Messages of `mkdir`, `layout`, `recover`, `replace-disk`, `fsck --repair`, `top` and data servers | New or further texts | No |
| Shared setup functions | The same settings | No |

## Not covered

- Only read: the end of a closed client's connections, the longer wait for a closing lock holder, the supervisor's abort, SELinux labels, aliases in the Python package, and the commands' messages.
- The pause below the failure timeout was among the faults, but leader changes were not counted.
- Stores through writable mappings, file contents on an ordinary user's mount, upgrades from earlier versions, other kernels, and several machines.
