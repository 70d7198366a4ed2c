# Holes and `fallocate`

## Allocation

| Option | Verdict |
|---|---|
| Only set the size | Programs call `posix_fallocate` so that later writes cannot give `ENOSPC`. This would end that promise silently |
| Write zeros to the holes | Chosen. Quotas, repair and snapshots need nothing new. Unlike glibc's fallback, it cannot overwrite a concurrent write. It doubles the I/O of programs that call `fallocate` only as a hint |
| `DataRequest::Allocate` | Neither the grants of space nor repair know of allocated ranges. It needs durable reservations on the data servers, which is the next step |

During a FALLOCATE that extends the file, the kernel discards new attributes, so the mount may be unable to confirm another node's change. Two such calls could wait for each other.
So 0.3.0 refused mode 0 while another node had the file open, which [lost data](bug-fallocate-emulation.md).

## Punching

A punch is a write of zeros under the exclusive lease, with a flag that lets the data server turn zero blocks into holes. So fencing, mirroring, snapshots and retries treat it as a write.
A request without a payload would be faster, but each of those would need a second path.

Both calls first list extents, and then write only if the lease's generation, its last write and the size are still the same.

## `st_blocks`

| Option | Verdict |
|---|---|
| Ask the data servers at each `stat` | Exact, but `ls -l` would then depend on them |
| A list of holes in the inode | Its size has no bound, and shared writers would have to commit before each write |
| A lower bound on the holes, which each exclusive commit updates | Chosen. It is exact for a file that is written once or punched, and takes no space in an inode without holes. A wrong count can only hide holes, since `SEEK_HOLE` asks the data servers if the count is not 0 |

A `stat` on the writer's own mount now subtracts the blocks of its buffered writes from the holes (`holes::blocks_include_the_mounts_buffered_writes_into_holes`). Two cases stay too low:

| Case | Why |
|---|---|
| Another node's buffered writes, for about a second | Its report has no count of blocks. Showing no holes meanwhile would turn an error of a few MiB into one of the file's whole size |
| An append into a last block that is a hole, by 4 KiB | The client does not know whether it is one. Counting it each time would use up a sparse log's count of holes, and `SEEK_HOLE` would then find none |

The next step is for write replies to say how many holes they filled, which would make overwrites exact.

## The rules at 184bbd76

| Call | Rule |
|---|---|
| `SEEK_DATA`, `SEEK_HOLE` | They work in blocks of 4 KiB, and never report data as a hole. They report no holes in a snapshot, while another node writes, or if `st_blocks` shows none |
| `st_blocks` | It counts one copy, and can be too high: an overwrite or a truncation counts as if it had removed holes. After writes from several nodes at once, or a lost lease, all existing holes count as data. It can be too low for buffered writes into holes, and for an append into a last block that is a hole |
| `FALLOC_FL_PUNCH_HOLE` | It frees the whole blocks of the range, and is durable when it returns. It sends zeros for the data in the range, so it takes as long as a write, and is no more atomic |
| `fallocate` with mode 0 | It writes zeros to the holes in the range, and gives `ENOSPC` or `EDQUOT` like a write. After an error the file can be partly extended. If another node has the file open it gives `EOPNOTSUPP`, after which glibc's `posix_fallocate` writes each block |
| Other modes of `fallocate` | `EOPNOTSUPP` |

## Bugs

- A punch on small disks freed only one copy. Wrong guesses were a new journal segment and the repair of another file. In fact the data servers validated `CheckSpace` like a shared write,
  which has one unit. So each larger write without a grant lost its other copies until the repair. That bug was older than these calls.
- xfstests' `generic/263` hung in a FALLOCATE that ended between two mapped pages. Its exclusion had an empty range, which overlaps a set of pages but removes none.

## Checks

The byte-level model treats a punch like a truncation's zeros, in a range and without a size. Simulator runs from `PUNCH_SEED_OFFSETS` punch under all the faults of file contents, and the audit's editors punch through the library and through mounts.
The first generator also drew empty ranges. Seed 2080000000194 then failed, because such a call succeeds on a node that has lost its lock. It changes nothing, and `fallocate` refuses a length of 0, so the ranges now have at least one byte.
