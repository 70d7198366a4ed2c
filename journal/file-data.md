# File data: protocol and data server

**Problem.** Half of the files are under 16 KiB, and the others should move at the disk's speed. What a sync confirms
must survive power loss, and the metadata hot path must not pay for any of it.

## Protocol decisions

These were reasoned and then tested end to end; the simulator does not cover them.

| Question | Choice | Rejected, and why |
|---|---|---|
| Who picks a layout? | The client, in the create or at the first open | The metadata server: its state machine would need connections to data servers |
| Where are disk identities? | In each layout, 5 bytes per stripe | One table per server: a replaced disk would need a generation in each inode anyway |
| How is a restart noticed? | Writes and their sync share one connection; a broken one repeats the batch | Comparing an incarnation in each reply says the same, and misses a second hazard: a delayed write from the old connection can overwrite a newer one. So `Attach` fences old connections |
| When may a buffer go? | After the size commit | After the data sync: the commit can still be refused for an old epoch |
| Does an open leave state on the server? | No. The reclaim worker waits one term, and only renewals are recorded | A hold per open: most files close long before their first renewal |
| Is the start of reclamation logged? | Yes, before any object is deleted | A mark in memory: after a restart, a lapsed client could revalidate a half-deleted file and read zeros |
| Does an extension start an epoch? | Yes, with a cut at the old size | Skipping it exposes the bytes that a crashed writer left past the size |
| Is an append repeated after a truncation? | No, it is cut | Repeating it at its old offset overwrites a newer reservation; reserving again can duplicate it |
| How does a lock wait? | By polling with a read | A queue at the server is fairer, but needs recovery and cancellation |

A client that had a file open before another client's write knew only the older disk version. After a restore of the disk
it read old bytes, and its own write replaced the version that reveals the loss. It now rereads the inode if the data
server's uptime is shorter than the age of its copy. Checking the incarnation per open would cost every small file a
round trip. A commit that is in flight across the restore can still lose to a later version; refusing that needs the
previous version in `CommitSize`, which changes the wire format.

The first version read a missing object as a hole. One byte in the inode now records which stripes have been written, so
that is an error, and fsck can name the files on a lost disk.

## Small files

A new object needs an `fsync` of the file and of its directory. Writes of up to 256 KiB go through a journal instead,
which concurrent requests commit together; a `syncfs` retires it. Mixing this with unjournaled large writes has one trap:
replaying an old small write or cut would undo a later large one. A `Synced` record marks the earlier records obsolete.

At first each request's thread waited for the commit. 256 callers then made 260 threads per server, and a profile showed
19% of the server's time in page faults of their heaps, and 12% in futexes. Now one thread commits and sends all replies.

Alternating, with 256 callers writing 8 KiB files at a load of about 30, the rate went from 10,497, 6,551 and 10,363 files/s
to 11,134, 11,435 and 11,787. A server's user time fell by a third, but its system time rose, from 3.5 to 6.5 s up to 7.0
to 9.5 s; the cause was not examined. It still had 85 to 123 threads, against 155 to 170.

In that profile 44% was ext4's `recently_deleted`, which a file system without a journal runs for each new inode after
many removals. Packing small objects into shared files would avoid it, and the inode per object. That is not built.

## Large files

One client wrote 2 GiB to four data servers on one virtual disk, with the variants alternating. Other work kept the 32
cores at a load of 55 to 70, so only large differences mean anything. The figures are MB/s; the second series came later.

| Variant | First series | Second series |
|---|---|---|
| Page cache and `sync_file_range`, 1 MiB requests | 631, 422, 372 | |
| Direct I/O, 1 MiB | 1224, 758, 685 | |
| Direct I/O, 4 MiB | 974, 835, 1010 | 2193, 1855, 1994, 2308, 2089 |
| Direct I/O, 1 MiB, batch allocated first | 978, 735, 1430 | 1879, 2163, 1612, 2076, 1719 |
| **Direct I/O, 4 MiB, batch allocated first** | 1778, 512, 1689 | 1990, 2217, 2541, 2456, 1220 |

Direct I/O about doubles the rate. A frame is received so that it ends on a block boundary, which aligns its payload
without a copy. Allocation is within the noise here. It stays because ext4 runs a file's extending direct writes one at a time.

A file has one batch in flight, so the disk idles during each sync and commit. Doubling the batch to 128 MiB should have
halved that, but gave 1,312, 1,414 and 1,398 MB/s against 1,454, 1,294 and 1,413, and was dropped. The target is 70% of the
disk. One writer reached 50 to 65% in runs of 3 and 4 GiB, and more only in some 2 GiB runs. Overlapping batches is untried.

**A wrong baseline.** Varve seemed to beat the bare disk, on which `dd` and `fio` reached 1,100 to 1,500 MB/s. The disk
takes 254 segments per request, and their buffers were 4 KiB pages, while mimalloc uses huge pages. With huge pages `fio`
reached 2,544 MB/s for writes and 3,010 for reads, and the benchmark now runs it that way.

**Two more attempts at one writer's rate**, on 18 reserved cores with a shared disk: 4 GiB, alternating, in MB/s.

| Variant | Varve | Unchanged, in the same rounds | `fio` |
|---|---|---|---|
| Batches of 192 MiB, not 64 | 2381, 2439, 2939 | 2634, 2796, 2221 | 4014, 4025, 2873 |
| Two files at once, as a bound on what overlapping batches could gain | 2374, 3621, 2389 | 2217, 2161, 2256 | 3831, 3751, 3712 |

Larger batches gain nothing. Overlap gained under 10% in two rounds of three, and needs a sync that covers one batch of
several on a connection, so it was not built. Over these and three further rounds, one writer reached 53 to 100% of
`fio`, with a median of 66%.

## Limits and failures at 184bbd76

| Item | Limit |
|---|---|
| File size | 15 TiB, then `EFBIG` |
| Stripes | 1 MiB units over up to 8 data servers in each of up to 16 segments |
| Ranges that one process locks in one file | 4,096, then `ENOLCK`. Any number of processes may lock a file |
| Truncations to increasing sizes while one of the file's data servers is down, or an append is unfinished | 16; the next waits for it |
| A client's buffered writes | 256 MiB per file. Above 512 MiB in all, about 1 MiB per file whose servers are up. 1 GiB in all |
| A client's cache of bytes that it has read | 128 MiB. It outlasts `close`, and omits sequential reads of files above 32 MiB |
| A client's read-ahead | 32 MiB per reader, 256 MiB in all |

With two copies, calls continue on the other one. This table applies to a stripe that has no other.

| Event | Effect |
|---|---|
| A data server is down | Reads of its stripes and syncs of writes to them wait until it returns. So do writes beyond the client's grant, and the truncation of a write-shared file. With a timeout they then fail (`EIO`; exit status 75). Buffered writes are kept in either case. New files avoid the server |
| A node is cut off from it for over `hold_term_seconds`, while others reach it | That node's append to a write-shared file can lose its range, and then gives `EIO` |
| Its disk is nearly full | New files avoid it. So does the further growth of existing files, except while they are write-shared |
| Its disk is full | A write to a range that it holds gives `ENOSPC`. Earlier writes have their space |
| Another program takes the space of buffered writes | Until there is space for them, syncs and truncations of their file give `ENOSPC`, as the writer's reads may, other nodes' reads of it wait, and removing it frees nothing. That is a known issue |
| `fsync` fails on its disk | It acknowledges nothing more, and exits with the cause |
| A read or write fails on its disk | The call gives `EIO` |
| An object is missing, truncated or corrupt, or the disk was reformatted | Reads and writes of that stripe give `EIO`, never zeros |
| The disk is an older copy, such as a restored snapshot | Stripes that were written or truncated since give `EIO`, and `varve fsck` reports them. Other files are unaffected |

## Figures before 0.3.0

The figures for mounts are from before they stopped keeping a closed file's pages, and have not been measured since.

`scripts/measure-data-speed` times large and small files on a one-machine cluster, alternately with the bare disk.
`scripts/measure-shared-writes` times 16 mounts that write one file, alternately with a file for each.

Medians of three runs on a 32-core virtual machine with 4 data servers on one disk, which writes 3,100 to 4,200 MB/s:

| | One copy | Two copies |
|---|---|---|
| A file of 2 GiB through the library: write; read from disk | 2,360; 2,950 MB/s | 1,420; 2,850 MB/s |
| The same through a mount | 1,730; 1,660 MB/s | 1,270; 1,630 MB/s |
| New files of 8 KiB, with `inline_file_bytes = 0`: one caller; 256 callers | 290; 16,700 per second | 210; 12,000 per second |
| 16 mounts write 1 MiB blocks: a file each; one file | 2,530; 1,120 MB/s | 1,300; 720 MB/s |
| 16 mounts write 4 KiB blocks of one file | 23 MB/s | 17 MB/s |

## Other programs while servers are killed

Two mounts with `--timeout 120` ran the programs below, while a random one of four metadata and four data servers was
killed with SIGKILL and restarted 21 times in about 2 minutes. Afterwards both mounts showed the same tree and contents, and
`varve fsck` was clean.

| Program | Result |
|---|---|
| IOR `-w -r -W -R -C -e`, one rank per mount: a shared file with 47,008-byte transfers, and a 128 MiB file per rank | Three runs each, no data error |
| mdtest `-n 2000 -N 1`, one rank per mount | No error |
| fsstress `-n 4000 -p 4` on each mount, in one directory | Ended normally |
