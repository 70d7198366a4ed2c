# What limits 16 writers of one file?

## Problem

On separate machines, large writes reached 58–73% of half the network's limit (target 80%), 1 MiB blocks of one file 16% of the rate of
separate files (50%), and small shared writes took 2.8 times as long as at `d7b9d99` (2).

All runs below had 4 metadata servers, 8 data servers and 16 mounts, each on a virtual machine with 4 cores, and a user-space tunnel
with a round trip of 2 to 3 ms. The slowest mount determines a rate, and it took up to twice as long as the fastest.

## Profile

Temporary timers in the client gave these means, in ms. "TCP" is the same transfer between Python programs, with no TLS or disk.

| Step of a shared write | Round trips | Serial fsyncs | 4 KiB | 1 MiB |
|---|---|---|---|---|
| Payload to the primary, and its stamps back | 1 | 0 | 3.3 | 14.2 |
| Payload to the other copy, and its disk. The primary's disk overlaps this | 1 | 1, or 2 above 256 KiB | 5.0 | 20.2 |
| Transfers of whole units | 0 | 0 | 0.0 | 0.0 |
| One commit at the inode, with its replication | 2 | 1 | 7.3 | 6.7 |
| The whole call | 4 | 2 or 3 | 16.3 | 44.8 |
| TCP: both payloads in series; in parallel | 2; 1 | | 4.9 | 26.9; 17.6 |
| The whole call at `d7b9d99` | 1 | | 6.1 | 22.0 |

The round trips and fsyncs are counted from the code.

**Wrong guess: that something serializes the writers.** The commit takes about as long at 700 commits per second as at 250, so they do
not queue at the inode. A copy's disk takes 1.2 ms for 4 KiB and 5.4 ms for 1 MiB. Each writer simply has one write in flight, and waits
for the network, while a sole writer has up to 128 MiB in flight.

**The benchmark made two writes per call.** A 1 MiB buffer that is not page-aligned covers 257 pages, and FUSE sends at most 256. The
remaining bytes are a second shared write with its own commit: 67.6 ms instead of 44.8. Python's buffers are like that.

## Options

| Option | Verdict |
|---|---|
| Send the payload to all copies at once, and only the stamps afterwards | Chosen. The other copy holds it in memory, and executes the same `MirrorWrite` as before, so no rule changes |
| The primary stamps a write before its payload arrives | It would hold the unit's lock during a client's transfer |
| Commit while the copies write | The inode would name disk versions that a power loss can still remove, and both copies would then count as old disks |
| Raise `fs.fuse.max_pages_limit` | Works, but is a setting of the whole machine. Documented |
| Reserve the range at the inode, as an append does, return, and write in the background; or lease ranges | Not built: a shared write must be committed before it returns (rule 6), and is documented as durable. It is the only option that could meet both targets |

A server drops a staged payload rather than wait for memory. The client then resends it, and stages nothing on that server for 10 s.
Before the timing, 3,000 mirrored seeds passed: 2,036 used a staged payload, and 250 found one missing. Two seeded bugs cover it.

## Each change's gain

Three alternating runs, in MB/s, with the mean call in ms:

| Blocks of one file | Before | Staged | `d7b9d99` |
|---|---|---|---|
| 1 MiB | 238, 270, 238 (46, 48, 49) | 355, 339, 317 (37, 40, 40) | 349, 353, 429 (24, 23, 22) |
| 1 MiB, unaligned buffer | 190, 194, 167 (70, 69, 71) | 198, 215, 211 (64, 60, 59) | |
| 47,008 bytes | 28, 29, 29 (22, 20, 21) | 31, 30, 29 (21, 19, 22) | 67, 71, 85 (8.2, 7.5, 7.1) |
| 4 KiB, which is not staged | | (21, 20, 20) | (5.7, 5.5, 5.3) |
| TCP, 1 MiB to two servers | 352, 329, 337 in series | 583, 588, 569 in parallel | |

In a later series, `max_pages_limit=512` raised the unaligned case from 170, 187, 173 to 239, 280, 277 MB/s.

Without network latency, staging gains nothing and may cost something. With everything on one 8-core machine,
`scripts/measure-shared-writes` gave 239, 283, 395 MB/s before and 234, 269, 288 after for interleaved 1 MiB blocks, and 42, 67, 72 and
54, 70, 67 for 47,008 bytes.

## Targets

| Target | Result |
|---|---|
| Large writes at 80% of half the network's limit | Met, with no change: 1,300, 1,211, 1,207 MB/s, against 2,699, 2,743, 2,594 for TCP: 96%, 88%, 93%. This limit was measured alternately, with the same bytes over the same 128 pairs of machines. The earlier cluster's was 3,600 MB/s; whether its network or its method differed is not known |
| One file at half the rate of separate files | Missed: 28%, from 20%. TCP alone reaches only 48% if each writer waits for its own transfers |
| Small shared writes in twice the time of `d7b9d99` | Missed: 3.6 times at 4 KiB (2.7 in the profiled cluster), and 2.8 at 47,008 bytes. Rules 4 and 6 need four round trips in series, where it had one |

Three clusters used 25.6 core-hours: 9.3 for the profile and the first [fault run](hung-data-disks.md#on-separate-machines), 15.7 for the
comparison and the second, and 0.6 for the one-machine runs.

## IOR hard on one machine

Each write also waits for the other mounts' [notices](cheap-subscriptions.md#notices), whose reads of the attributes made 10 of its 13 requests, and each waited for the log. What remains in series is one durable write
to both copies, one commit, and one publication. The data servers and the shard both commit concurrent writes together.

| Option for the commit | Why it was not built |
|---|---|
| Reply before the commit is durable, and recover sizes and times by a barrier after a failover | Every read of the inode on a new leader would have to wait for that barrier, and so for the data servers. `fsync` would need its own proof of the disk versions. It is the next step |
| Commit the size while the bytes are written | A reader would see zeros, and a refused write would leave them |
| Give each writer the exclusive lease in turn | One node's bandwidth is then the limit, and ranks that write in steps would pay three commits for each write |

Timers in a release build gave these medians for 47,008 bytes, in three runs on an idle machine. The kernel's lock admits one write per mount, so the target of 4 times 613eebc needs 2 ms per write on four mounts.

| Step | µs |
|---|---|
| Both copies | 2,242, 2,315, 2,386 |
| The commit | 1,039, 1,104, 1,163 |
| The publication | 437, 411, 480 |
| A bare write and `fdatasync` of 48 KiB, for comparison | 324, 204, 256 |

**Wrong guess: that the commit dominates.** Without it a write would still take 2.8 ms, or 2.6 times the rate of 613eebc at best. Only a buffered write meets the target, which needs leases of byte ranges that a strided writer does not
have to request for each write. Two cheaper designs were estimated from these figures, and not built:

| Option | Estimate |
|---|---|
| Send the notices when the shard applies the commit, before it is durable | At most 10%. A failover could then take a size back that `FIONREAD` has shown |
| After 16 shared writes, a writer takes the exclusive lease for up to 0.2 s | 2.5 times faster on four nodes, no gain on nine, and slower on more. It would tune this benchmark, not a parallel job |
