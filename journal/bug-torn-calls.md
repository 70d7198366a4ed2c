# Overlapping calls can mix (open)

**Found by** model testers. A read of an `O_RDONLY` descriptor returned a part of another node's write (150 of 3,592 reads beside an extending write). Overlapping writes of two nodes can mix if they cross a 1 MiB boundary or exceed 256 pages.

## Reads

The kernel copies a cached read page by page, without a lock or a request. ext4 does the same: beside 64 KiB overwrites, 1,478 of 25,001 reads were torn. Between two mounts, 0 of 415 were, with `O_RDONLY` as with `O_RDWR`.

| Option, by reading | Problem |
|---|---|
| Direct handles | The kernel then permits no shared mapping, or writable ones too ([bytes-6](bug-bytes-6-last-page-and-pinned-pages.md)) |
| A notice waits for the running reads | It comes too late. A read can combine cached pages with a READ that already has the new bytes |
| A notice before each write, which holds the readers until the one after it | Two rounds for each write. A dead writer would block cached reads for the term, and the mount sees the end of a read only by polling its thread |

## Writes

A call of several requests is atomic only if its node excludes the others from its range throughout. Both ways to do so already exist in another form, and were measured in that form: four mounts each wrote 16 disjoint blocks of 2 MiB to one file.
The machine had a load of over 100, and the runs alternated.

| Exclusion | Stand-in | MiB/s in three runs |
|---|---|---|
| None, as today | `pwrite` | 136, 174, 131 |
| A range lock for each call | `fcntl` around `pwrite` | 134, 145, 126 |
| The exclusive lease for each call | An append, which keeps it | 95, 88, 89 |

The lease admits one node at a time, whatever their count. A range lock costs little with four nodes, but each call then makes two commits under the inode's lock, which all ranks of a parallel output share.
The mount also learns a call's length only from `/proc`, and its end only from the file's lock. So an untraceable caller would have to lock the rest of the file, and a dead node would block its range for the term. Neither was built.
