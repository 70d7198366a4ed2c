# Quotas

**Counters.** Each shard counts, per user, group and project, the inodes that it owns and their sizes. `apply_action` updates them and the checkpoint stores them, so they are exact after any crash.
They are 128 bits wide, because a million sparse files of 15 TiB exceed 64.

| Where to store them | Verdict |
|---|---|
| One key per ID, written when dirty | A follower would scan all keys at each checkpoint, and a damaged table that hides some needs a checksum and a recount per replica |
| One record in the checkpoint's state | Chosen. It is about 12 bytes per ID and checkpoint, and is never partly lost |

**Existing files.** The plan was to count changes from a checkpoint on, scan that checkpoint, and log the base. No coordination is needed: any snapshot of the store holds both the inodes and
the counters of its checkpoint, and their difference stays true afterwards. One action adds that difference, unless another correction came first. fsck's repair is the same action.

**Limits have no owner.** The plan had shard 0 log them, so nobody could raise a limit while it was down, and its lost disk would lose them. Each limit is a register in which the highest version wins.
The command chooses the version, so a delayed request replaces nothing. Every shard logs all limits, and peers compare a digest when their link opens.

**Shards pull, and hold budgets.** The plan had each shard push its counters every second and after a growth of Q. That allows an overshoot of shards × Q, or of shards times the largest
`ftruncate`, and it refuses a write for up to a second after an `rm` has made room. Instead a shard admits growth up to a *ceiling*, and raises that by asking all peers for their levels and unspent budgets.
Of two concurrent rounds, the later counts the earlier one's claim, so they never grant the same remainder. I first used logical clocks for that order, but a new leader's clock starts at 0. The links' order and the shard index suffice. A shard refuses only after a round that began after the request, and first revokes the others' budgets.
An ID without a limit causes no message, and neither does one that stays below its ceiling.

**The allowance is a query, not a field of the lease.** Replies of changes are stored types with a dozen producers, and shared writes have no lease. A writer asks for the file size up to which it may write in the present generation.
Clients ask only after a shard has told them that a byte limit exists, so a cluster without limits sends no further request, and a lease holder still writes while its shard is down.

**The project ID is a virtual extended attribute.** A new kind of change would have needed its own saved form, proxy call and mount interface. It is not listed, so `cp -a` does not carry it into another project.

## Cost

Instructions of `state_machine climate 150000` under cachegrind, which needs the feature `rustix/use-libc-auxv`:

| Build | Whole process | Functions of the shards' crates |
|---|---|---|
| Before quotas | 27.28 G | 10.37 G |
| With counters | 27.46 G (+0.7%) | 10.52 G (+1.4%) |
| With byte and inode limits on the user and the group | 27.61 G (+1.2%) | 10.60 G (+2.2%) |

The log's bytes per change are the same.

With a debug build at a load of 200 on 32 cores, 4 shards and 30,000 IDs: `quota show` lists all in 3.0 s and one in 31 ms, and `project set` changes 15,000 files in 0.5 s.
A mount wrote 256 MiB in 0.6 to 1.0 s without a byte limit, and in 0.8 to 0.9 s with one. 1,000 small files took 11 to 16 s and 15 to 27 s. That is noisy, but each has one more round trip,
for its allowance. The create's reply now has the first 64 KiB, in a variant of its own, if half the budget covers that. It starts no round, so no create waits or fails for bytes. In the simulator, the first write then takes no time. The recount was not timed on a large store.

## Precision at 184bbd76

Without failures, usage does not pass a limit, except by the `mkdir` and directory `chown` calls and the creates in `/` that are running when it is reached.
One writer with a limit of 1 GiB stores exactly 1 GiB.

| Event | Largest deviation |
|---|---|
| Several files are being written near the limit | `EDQUOT` comes early by their unused allowances. Each is at most the file's size (but 64 KiB for a smaller or new file), 64 MiB, and half its shard's budget. It returns at `close`, or about 6 s after the last write. That of a write-shared file returns at its removal, or within 10 s of the last write |
| A removal on another shard | It makes room once that shard has applied it, which is at most one message later than its return. After 64 refusals in a row, that can take 20 ms |
| A first byte limit, or a lower one | Buffered writes and allowances stay valid |
| A failover | The limit can be exceeded by the failed shards' allowances and budgets |
| A shard stays down or is cut off | The others continue after at most 2 s, and use the last usage that they know of it. That is 0 if they have not asked since their start. Each side of a partition [can use the whole remainder](bug-quota-partition.md) |

## Two bugs of allowances

**A write-shared file kept its allowance.** A reservation ended with the file's generation, or with the open lease of its holder. A write-shared file has no holder, and its generation outlasts
the last `close`. So after two nodes had appended to a file and removed it, `quota show` gave 0 and writes gave `EDQUOT` for over 80 s. The shard keeps no list of shared writers, so `close` cannot end it.
Now the removal drops it, and so does a sweep that finds it unrequested since the previous one. Clients use such an allowance for only 1 s. Every shared write commits its size, so nothing else is lost with it.
The simulator's final check had missed this, because it runs after the files are reclaimed.

**An append starved on a nearly full disk.** There an append takes the exclusive lease even if others use the file, and they recall it at once. The query for the allowance added a round trip in which the recall always won: seed 5,100,000,000,079
took the lease 10,000 times in 30 s. A recall now waits up to 500 ms for such an append. An allowance that survives generations would also have done, but then nothing would return it.
