# A mount's requests per operation

**Problem.** A mount sent 2.4 requests per cross-server operation of `climate`. The job's changes and its cold reads need 1.46, and the target is 1.8.

**Result: about 2.15, and the target is missed.** That is the measured 1.88 below plus the 0.27 of creates without a lease, which [are reverted](#why-creates-take-the-lease-again). The last column includes them.

The counts are the servers' own, with 16 servers, and 15 mounts with 200 processes at the lab's rate per mount: 300 per second, 5 reads and 0.1 old reads per update, 40 s after a warm-up of 100 s.
Each is from one run on a loaded machine. Shorter warm-ups overstate lookups, and a starved machine adds probes: one run at a load of 245 had 0.27 of them.

| Per cross-server operation | 0.3.0 | With the fixes of 0.3.1 | With these changes and path hints |
|---|---|---|---|
| The job's changes | 1.32 | 1.34 | 1.34 |
| Release of an empty file's lease | 0.26 | 0.27 | 0 |
| Lookups | 0.60 | 0.60 | 0.47 |
| Promotions | 0.05 | 0.05 | 0.004 |
| Other queries | 0.10 | 0.08 | 0.045 |
| Confirmations of revocations | 0.04 | 0.04 | 0.015 |
| **All requests** | **2.38** | **2.37** | **1.88** |
| All requests with `--reads-per-update 0` | | 2.33 | 1.92, with a backlog |
| All requests with `--file-size 4096` | 4.00 | 4.05 | 3.68, with a backlog |

Even with them, the target was missed by 0.08. What stands in the way are the lookups of absent names: about 0.20 for `stat`, and 0.13 for the targets of changes.
The fixes added no request. Each request is one packet, and so is its reply: the clients sent 2.36 packets with data before, and 1.90 after.

## The release of an empty file's lease

A create takes the exclusive lease, so that the first write needs no request. If no write follows, the release is a commit that only tells the shard so.

| Option | Verdict |
|---|---|
| Send the release with the next packet to its server | Saves a packet, but no request and no commit |
| Let the file's rename carry the release | Not built. The lab's processes rename after half a second. Until then, another node's `stat` needs a report from the holder, and waits for the open lease term if that has died |
| Create without a lease | **The wrong guess.** The lease also stands in for the [subscription](cheap-subscriptions.md) that keeps the kernel's size current. A mount would need one request to add that, and one to end it |
| No subscription, but a pinned lease on the inode until the close | Not built: a stalled mount is then awaited for 1.1 s only, which breaks P6 |
| Create with a subscription that only expires | Not built: writers of all files of the last two minutes would wait for a dead node, and checkpoints would hold those subscriptions |
| **Create with a subscription, which the client's next change on that shard ends** | Built in a1c58d99, and reverted. A rename, an unlink or the directory's next create goes to that shard. Without one, a query follows after 1 to 1.5 s |

The client omits the lease after eight new files in a row have stayed empty. A file that is written all the same needs a commit and a query before its first write returns.
It multiplies that count by four, up to 512. The library has no subscription, so it simply creates the file without a lease, and its `close` sends nothing.

The subscription's record precedes the create's in the shard's log. The client relies on it only if the create had one participant and took under half the open lease term.
Another handle of the same client can open and close the file before the create's reply arrives, so no subscription ends while an older create on its shard is running.

**What it costs.** Other nodes' `stat` and `open` no longer wait for the creator at all. But if the creator's node dies within 1.5 s after the close, and has sent no further change to that shard,
writes to that empty file wait for the open lease term. Before, that took a failure within milliseconds of the close. While the creator lives, a write in that time waits for one notice.

### Why creates take the lease again

A model tester broke a1c58d99 in three ways within 15 minutes, each on real mounts, and none on 0.3.0. The causes are from reading.

| Effect | Promise | Cause |
|---|---|---|
| Another node's `write` returned while a mapping had the old bytes, in 12 of 12 rounds | P6 | A change that is sent again after a restart still ends the subscription of a file that has been opened again, because the restored subscriber has sequence 0 |
| Two nodes run `> log` at once, and the winner stops. The other's directory stays locked for 70 s | A10 | `create_file` avoided an unresponsive creator by the provisional state of its file, which needs the lease |
| The same wait, if another node writes the file during the create and then stops | A10 | Without the lease, the create reads the attributes under the kernel's directory lock |

Each has a likely fix: ignore a change's unsubscription for a restored subscriber, answer such a create with `ESTALE`, and reply with the create's own attributes. But the lease stands in for more than was known,
and the gain is almost only for empty files, which the benchmark has and the lab's results are not. So the commit is reverted, with the end of subscriptions by changes that the next section mentions.

## Files with contents

A result of 4 KiB is written, and later read by the same mount. Before these changes, its queries were per operation:

| Request | Count | Why |
|---|---|---|
| `SetSubscriptions` | 0.80 | The end after the writer's close, the start at the reader's open, and the end of that one's retention |
| `RenewOpenLeases` | 0.37 | One per shard in 3 s, while a subscription is retained there |
| `GetFileState` | 0.25 | The reader's open |
| `ReportUses` | 0.24 | For purge. A mount reads too few files per shard and second to share one |

In a1c58d99, a change also carried the end of any subscription on its shard that is due within a second. That covers a program that renames a file directly after its close, or creates the next one.
The benchmark's processes pause for half a second in between, so they gain little. Delaying that end as for empty files would save up to 0.26 more, but would make
writers of every new file wait for a node that died a second after its close. Not built either: a report of the use and a renewal inside the reader's subscription.

## Promotions

A mount asked for a lease on all attributes of a directory after 32 permission checks, because each check otherwise [reads the caller's stack](mount-speed.md). Every job did so for its project's directories, and the next job on another node had to revoke them.
A first threshold of 256 or 512 removes those, but makes the first hundreds of calls of `ls -lR` or a `stat` loop read a stack for each ancestor.
So the first promotion is now skipped only if its 32 checks took over 100 ms. The next one comes at 256 checks, as before. A fast caller sees no change.
