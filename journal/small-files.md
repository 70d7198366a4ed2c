# Small files

## Problem

`tar -x` on a mount took 11 ms per file, where one commit takes 1.5 ms. The shards' counters, per file of a tree with one
directory per 10 files (`scripts/measure-small-files programs`, 100 files):

| | Commits | Queries | Durable writes on data servers, in sequence |
|---|---|---|---|
| `tar -x` as root, before | 6.5 | 6.5 | 2 |
| With writes buffered across attribute changes | 5.5 | 0.5 | 2 |
| With inline contents too | 5.5 | 0.5 | 0 up to the limit |
| `git checkout`, before; after both | 2.1; 2.1 | 0.2; 0.0 | 2; 0 up to the limit |
| A `climate` result's calls: create, close, rename, link, two unlinks | 6.0 | 0 to 0.9 | 0 up to the limit |

The last column follows from the protocol, with two copies. `tar` needs create, `utimens`, `chown`, `chmod` and `close`. Each is
an acknowledged change, at least of the change time, so none can go. Its sixth commit stored the size before `utimens`, only to
order the times. `DataChange::SetAttributes` now carries the latest write's time, and the home sets `time_floor` above it. Using the
home's clock alone would be wrong if the writer's is ahead. The release of an empty file's lease is a commit too, but
no caller waits for it.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| Layout of an inline file | Chosen at create, as before | None until the move: every large file would need one more commit |
| Who moves it | The lease holder, with an ordinary batch and commit | A separate change, with its own fencing and retries |
| Write-sharing | `AcquireLease` returns `LeasedForMove` | Refusing contents of a contended file: a lease that is recalled before its first write commits nothing, and a repeated shared write has no buffer |
| Location | A field of the inode | A separate key. It would spare `chmod` and checkpoints the bytes, but add a store read to a cold `open`. Not measured |
| Leases | Only the grant for `GetFileState` has the contents | In every grant: `ls -l`, `link` and `rename` would ship them |

**Space.** The design has shards grant space. They grant none here, and the promise still holds: a buffered write reserves
the data servers' space for itself and the inline bytes, and a shard below its reserve answers `ContentsRefused`. That
reservation is needed anyway, because one appended byte can move the whole file. The refusal raises the epoch, or a delayed copy of
the refused commit could release the lease while the client writes objects.

**Repeated commits** used to be harmless, because sizes and versions only grow. Contents needed a revision, in the home and in the client's cache.

## The limit

3,000 files of random bytes, with log-normal sizes (median 4 KB, mean 10.6 KB), copied to one metadata server:

| `inline_file_bytes` | 0 | 4,096 | 16,384 | 65,536 |
|---|---|---|---|---|
| Inline files | 0% | 51% | 85% | 98% |
| Store per file and replica, in bytes | 80 | 1,060 | 3,862 | 7,944 |

Timings on an idle 32-core machine with one disk, 16 metadata servers and 500 files: the median and range of three runs, which alternated with the
earlier code (4.3 core-hours). The limits always ran in increasing order.

| Milliseconds per file | Before | 0 | 4,096 | 16,384 | 65,536 |
|---|---|---|---|---|---|
| `tar -x` | 8.9 (7.3–9.1) | 8.4 (6.2–8.6) | 6.5 (5.5–7.0) | 5.4 (5.4–6.3) | 5.6 (5.2–5.7) |
| `git checkout` | 5.1 (3.6–5.3) | 4.7 (3.7–5.0) | 3.5 (3.4–4.0) | 3.0 (2.9–3.0) | 2.8 (2.7–2.9) |
| Cold `diff -r` | 1.5 (1.4–1.5) | 1.4 (1.3–1.5) | 1.3 (1.3–1.5) | 1.4 (1.4–1.5) | 1.3 (1.2–1.6) |

Buffering across attribute changes gains no more than the noise by itself; the commit that it saves was one that no caller waited for. It
does make `tar` log inline contents once, not five times. Reads gain nothing, since a query replaces the data server's reply. Five
sequential commits keep `tar` above the target of 3.3 ms per file.

| `climate --file-size`, at 4,000 per second for 2 s | 0 | 4,096 | 16,384 | 65,536 |
|---|---|---|---|---|
| Cross-server p99 in ms, on data servers | 7.9 (7.4–8.4) | 10.8 (7.6–15.0) | 16.2 (10.2–27.4) | 34.0 (33.8–41.7) |
| Inline | | 9.6 (7.7–13.2) | 9.5 (8.9–14.3) | 11.2 (10.9–12.5) |

All servers share the disk here, which favors inline files. The runs are too short for compactions, and the lab's rate was not measured.
16 KiB is the default: 64 KiB doubles the space for 7% in `git` and nothing in `tar`.

## Checks

3,000 seeds each from 2e12, 3e12 and 4e12 passed. In the last range, 2,396 seeds committed contents, 1,710 moved a file, 1,395 asked
for a move for write-sharing, 163 met a full shard, 592 a silent holder, and only 8 repeated a commit. Of 11 seeded bugs, the seeds catch 6 within 83 seeds,
and scripted tests the others. The seeds did not report the two that need a silent holder (at most 500 seeds or 130 s), and were not run on the other three.

## The rules at 184bbd76

A file of up to 16 KiB is *inline*: its inode holds its bytes. One metadata commit stores them with the size, and `open` fetches them.
`inline_file_bytes` in the clients' cluster file sets the limit, from 0 to 65536. It applies to later writes.

| Subject | Rule |
|---|---|
| Moving | A file moves to its data servers, atomically, when it is written beyond the limit, becomes write-shared, or grows while its shard is full. It can be inline again after a truncation to 0 |
| Copies | Inline bytes have the replicas of their shard, whatever the count of data copies is. They need no data server |
| Space | They take their size on each of those replicas' disks, which `df` does not show. If these disks are sized for inodes alone, lower the limit |
| Links and renames | They neither send nor log the bytes. Other changes of the inode, such as `chmod`, log them again |

`scripts/measure-small-files programs climate --files 500 --duration 2` compares values of `inline_file_bytes`. Medians of three runs
on an idle 32-core virtual machine with 16 metadata servers, for files with a median size of 4 KB:

| Milliseconds per file on a mount | 0 | 4096 | 16384 | 65536 |
|---|---|---|---|---|
| `tar -x` | 8.4 | 6.5 | 5.4 | 5.6 |
| `git checkout` | 4.7 | 3.5 | 3.0 | 2.8 |

At 4,000 cross-server operations per second, their p99 in `climate` is 7.9 ms with empty files. With files of 16 KiB, it is
9.5 ms if they are inline, and 16 ms otherwise.

## Left alone

The reply to `GetFileState` and its grant each carry the contents. An inline file whose layout lacks a copy counts as degraded until it is repaired.
