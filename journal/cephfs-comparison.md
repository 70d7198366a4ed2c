# CephFS beside Varve

**Problem.** Published figures for other systems come from other hardware and often from settings that are not durable. A
ratio needs one machine, one durability and the same operations. [figures-0.1/performance.md](figures-0.1/performance.md#cephfs) has the
set-up and the ratios. This entry has every run. Varve was at `8971892`, before the later speed work.

## Making the work equal

The first plan was to compare with `varve bench`, but its workloads differ from the CephFS load: `link` and `rename-tree`
have one shared target directory, and none renames only files. So Varve replayed traces with the CephFS load's paths. Caller
`w` has a source directory on server `w mod 16` and a destination on the next, both made with `varve mkdir --servers`.

The first trace linked each file, after its rename, back into the source directory. The report showed 0% cross-server
operations: the inode had never left that server. The links now go from source to destination, before the renames.

CephFS spreads load only when told to, so each of the 16 subtrees was pinned to a rank. Its counters confirm the spread: in
the runs with 128 and 1,024 callers, every rank served 23,000 to 33,000 client requests and 53,000 to 61,000 peer requests.

## Operations per second, rounds 1, 2 and 3

| System | Callers | Clients | Rename of a file | link | mkdir | Rename of a directory | create |
|---|---|---|---|---|---|---|---|
| CephFS | 128 | 16 | 2,931; 3,202; 2,887 | 2,861; 3,124; 2,735 | 10,529; 14,215; 12,200 | 2,086; 2,773; 2,466 | 8,223; 10,534; 7,946 |
| CephFS | 512 | 32 | 3,811; 3,943; 4,193 | 4,257; 4,298; 4,819 | 18,544; 20,025; 20,830 | 3,203; 3,246; 3,458 | 10,463; 15,183; 17,169 |
| CephFS | 1,024 | 64 | 4,241; 4,041; 4,063 | 4,824; 4,672; 4,691 | 21,079; 21,314; 21,671 | 2,654; 2,767; 2,651 | 21,037; 22,760; 22,846 |
| CephFS | 4,096 | 64 | 4,258; 4,442; 4,264 | 4,874; 4,648; 5,102 | 16,198; 18,863; 19,717 | 2,375; 3,362; 3,270 | 18,385; 12,634; 14,207 |
| Varve | 128 | 16 | 57,622; 63,054; 66,211 | 56,927; 59,570; 62,774 | 36,176; 39,441; 40,991 | 34,448; 37,894; 38,683 | 122,680; 129,744; 128,168 |
| Varve | 8,192 | 64 | 815,824; 860,542; 880,201 | 898,075; 909,281; 969,022 | 708,023; 718,356; 783,915 | 471,720; 495,526; 483,441 | 2,010,783; 1,923,387; 2,125,941 |

No operation failed, and each Varve run ended with a clean fsck. CephFS with 128 and 1,024 callers alternated with Varve on
one virtual machine. 512 and 4,096 followed on a second one of the same type, to see whether 1,024 was its best: its rates
are flat from there on. Varve's concurrency was not searched, so its best may be higher.

## What limits the conclusions

- A CephFS phase lasts 3 s, and a Varve phase 0.6 to 2.6 s. Both leave out deferred work, such as compaction, and both
  namespaces are small. These are not sustained rates.
- The host delayed the virtual CPUs by 2% to 8% of the CPU time in CephFS's first three runs, and by at most 0.5% in Varve's. The
  least delayed run was the fastest at 128 callers, by 9% to 35%. Against it, the ratios at 128 callers are 20, 19, 2.8, 14 and 12.
- The smallest ratio is mkdir's at 128 callers. Varve puts a new directory on another server 94% of the time, which takes two
  fsyncs in sequence. CephFS leaves it on its parent's rank.
- Varve's CPU per operation is 5 to 10 times higher with 128 callers than with 8,192, because each wake-up, packet and fsync then
  serves few operations. CephFS's falls by about half at most.
