# Subscriptions that cost no commit

**Problem.** [Logging each subscription](bug-bytes-9-growing-file.md) took an `open` and `close` from 0.2 to 1.2 ms, and gave each create two more log records and requests.
With one idle reader, each write cost 10 requests. `scripts/measure-file-contents` counts these.

## Opens

| Option | Result |
|---|---|
| Subscribe when the inode's lease is revoked | Rejected: a stalled mount would then be awaited for 1.1 s only, while `sendfile` and mappings still use its kernel |
| Subscribe at the first page READ | Rejected: `sendfile` uses the size before any READ, and nearly every open reads |
| Log only that a client has subscriptions, or their range of inode numbers | Rejected: if a rack with a server and a client fails, writes to files that the client never opened wait for 66 s. All new files share a range |
| Return from `open` while the request is on its way | Rejected: a partition at that moment leaves a kernel that no writer waits for |
| **Keep the subscription after the close** | Built. A file that was unchanged for a time T is likely to stay so for another T. So that is the retention, from 1 s to half the open lease term |

Retention has a price: if a node dies, writers of the files that it read in its last 30 s wait for the rest of its open lease term. They already did for the files that it had open. A file that has
a writer, or gets a notice, is not retained, and a notice ends a retention. At most 4,096 are kept per mount, so that 3,000 mounts cost a server under 100 MB. For that, the shard's table became
one map, and a subscriber's notice state is allocated only at its first notice.

The first open of a file still waits for one log write.

## Creates

While the creator has the exclusive lease, nobody else can write, and others wait for that lease as long as they would for a subscriber. So it sends nothing. `close` releases the lease while a duplicate
descriptor may remain, so that commit carries the subscription, whose record the shard appends first. A separate query beside the commit would not do: a failover can lose one and keep the other.
A `chown` needs no lease, so its publication subscribes the holder of generation 0.

## Notices

A subscriber read the attributes for each notice, twice, at three requests each. A publication now has the size that its writer knows, with the epoch. If that is the inode's epoch and that of the
subscriber's previous notice, nothing was truncated in between, and the notice passes the size on. The subscriber still has to compare the epoch, because its own truncations cause no notice.

A subscriber without pages says so in its confirmation. Writes within the confirmed size then cause no notice, until it asks for bytes. Writes that extend the file still wait: `sendfile`,
`copy_file_range`, a fault, an append and a `SEEK_END` lock use the kernel's size without a request.

**Test.** `subscribed_caches` gives three simulated clients a kernel's cache, and compares each with the file after random calls and faults.

**A late size.** A raise must not follow a truncation that the mount has already shown, or an `lseek` between its reply and its use of the size would go back. So the shard checks the epoch again when it sends the notice,
and the mount raises without a read only if it has applied no attributes since its previous notice (`inode_state/extension.rs`).

## Gains

For one operation, with four metadata servers and three replicas. A log write is one replica's.

| | Requests before, after | Log writes before, after |
|---|---|---|
| Create and close an empty file | 4.6, 3.1 | 14.7, 10.2 |
| Create, write and close | 4.8, 3.8 | 16.8, 14.0 |
| `tar -x`, per file | 7.6, 6.8 | 21.6, 18.7 |
| First open and read on a node | 3.2, 2.8 | 4.1, 3.2 |
| Second open and read | 1.3, 0 | 3.7, 0 |
| One of eight processes' interleaved writes on four mounts, with the size in the notice | 13.1, 3.1 | 2.6, 2.8 |

On an idle machine, the second open and read took 325 µs, against 808 µs at 613eebc. The first took 1,664 µs against 1,271 µs, which is its log write.

**Not built for `tar`.** Its five commits per file are in series. Flushing at `utimens` would let `close` return at once, but leaves the release as a sixth commit, and logs an inline file's bytes with `chown` and `chmod` too.
**Not built for first opens:** subscribing to a directory's other files in one request, once a process has opened several. It would make writers of files that a dead node never opened wait for it.
