# File contents in snapshots

The history rows hold a file's size and inline bytes. Its objects are changed in place, so something must keep their old bytes.

## Who clones, and when

| Option | Result |
|---|---|
| Each request carries "clone to that inode", and a data server clones before it serves the epoch | The plan. Rejected: every first lease would copy the file, also for an append; a read would fail on a full disk; one request would block for the whole copy; and the clone's copies would be unknown until the epoch is confirmed |
| Copy each unit on its first overwrite, and let reads fall through to later versions | The least space, but repair, deletion and crash recovery would each span several objects. Not built |
| The clone takes over the objects, and the file gets new ones | No copy for a truncation to 0, but an object's name would no longer lead to its inode, on which fsck's deletions rely |
| The client copies the bytes with reads and writes | No new request, but three transfers through one client's link |
| The inode has a *frozen size*. A client that would change a byte below it first has the data servers clone the objects | Kept |

With the last, appends need no clone. The source cannot change while it is cloned, so the requests are small and can be repeated, and a crash needs no recovery. A full disk refuses the one write that
needs the clone. The clone is an unlinked inode, so repair, drain, scrub and reclaim need no new case.

Reflinks are not used: an overwrite of a shared extent needs space that no grant covers, and a journaled overwrite that lacks space stops the server.

### Partial clones

One overwritten byte used to copy the whole file. A NetCDF writer does that with its header after each append, so each hourly snapshot copied its whole output.

A clone now has a range of units, at the file's own offsets, and is sparse elsewhere. So repair and reclaim still need no new case. The inode lists the ranges that are thawed, and a cut freezes them again.
A reader takes each unit from the oldest clone that covers it and its snapshot, or else from the file. A later clone may thus include units that have changed, because an older one hides them.

| Question | Choice, and why |
|---|---|
| How many | Each clone is an inode, an epoch and a list element that every commit rewrites. So the ninth since a cut, or the 257th in all, takes the whole file. That wastes at most the eight ranges |
| One clone that grows instead | Repair and drain would have to run beside the requests that extend it |
| A cut during a clone | It is dropped if ranges were thawed, because it may have their earlier bytes |
| Two clients want different units | The second finishes the first's clone, and then asks again. Replacing it could starve both |

Through a mount of a default cluster, with a test build at a load of 100, a small overwrite with `fsync` in a file of 256 MiB took 32 to 205 ms in 14 cases, and 964 ms when it needed the ninth clone.
`varve status` counted a clone of 1 MiB only after 140 s, because its queue entry is that of a truncation until the reclaim worker has confirmed it.

## Writers at the cut

A write that has returned may still be buffered, so the snapshot takes the file as of the end of that exclusive lease. A write-shared file has committed its returned writes,
but its writers use their cached epoch without asking, so a barrier must reach the data servers before the snapshot is complete.

| Question | Choice, and why |
|---|---|
| How a shard finds those files | A set in memory, which each checkpoint stores. A queue entry would add a step and a tombstone to each created file. Asking all clients would take a whole open lease term after each failover |
| Who recalls | A worker beside the shard, with the calls of a reader. A barrier needs the data servers anyway |
| Where the size after the flush is kept | In the live inode. A late record covers one epoch, and a lease can span several. Late inline bytes go to an inode of their own, so that the list stays small |

## Bugs that tests found

| Bug | Fix |
|---|---|
| A truncation to 0 clones with hard links. The replay of a second truncation shrank the linked clone | That record unlinks a linked file |
| Repair rewrote an abandoned linked clone, and so its source | Repair skips unfinished clones |
| A retained file that awaited a comparison was never reclaimed | Its queue entry holds both facts |
| Without client traffic, a dead writer held up a snapshot for 11 lease terms | `create` contacts all shards |
| A write-shared file had its size from the cut, but overwrites until the fence: a header counted records beyond the end, in 18 of 20 snapshots | The first commit after the cut raises the fence, and is repeated. Beside appends, the reservation of an overwrite is refused |
| The seal worker recalled a busy writer twice, which made its file write-shared | One recall for each attempt |
| Any user could create a real `/.snapshots`, which later mounts showed instead | Shards refuse the name |

The simulator found the first four. It checks each byte against an interval, so it could not find the fifth. Its 11 seeded bugs each fail within 55 seeds.

## Part of a running shared write

A snapshot had the size of its cut, and the bytes of its fence. A write that changed the last byte and added one in between was half in it, in 25 of 25 snapshots.

| Option | Result |
|---|---|
| Each shared write reserves its range at the owner shard | One more round trip for each write, also without snapshots |
| Freeze only at the fence, as for an exclusive lease | Appends are always pending on a busy file, and a truncation after the cut would enter the snapshot |
| Freeze at the cut, and take the size again when the fence is confirmed | Kept. The barrier commits the size of each write that the objects have, and no client writes until it is confirmed |

Appends survive a barrier, and write their ranges without a look at the frozen size. So the snapshot ends at the first pending one. That would cut a reserved write that also overwrites.
The fence therefore waits for all ranges that were reserved at the cut, and until then the owner shard reserves only appends. The first commit after a cut no longer needs to raise the fence.
A write that crosses a multiple of 1 MiB can still end there, as it can for a reader.

Reading the code also showed that a cut directly after `BeginClone` let a client clone bytes whose writers were not fenced yet. The client now checks that in the state that it clones.

## An abandoned linked clone

A linked clone shares its source's file until the truncation. If a write comes first, the clone is abandoned, and the write changes bytes that the clone's checksums cover. A scrub before its reclamation
counted it as damaged: seed 5000000002531 at d600bdd5. That seed passed at 8318f3ed, where the bug was still present, so a test of the object store reproduces it.

| Option | Result |
|---|---|
| The scrub skips files with two names | It would skip the source too, and a later truncation leaves the clone with one name |
| A write to the source deletes the clone | A repair writes to the source without abandoning the clone |
| The clone's row has a mark, which its next epoch clears. The adoption starts that epoch | Kept |

## `access` with `W_OK`

With `default_permissions` the kernel sends no ACCESS, and only a whole mount can be read-only.

| Option | Result |
|---|---|
| Clear the write bits | `cp -a` would restore wrong modes, and root still passes |
| A read-only bind mount on `.snapshots` | `umount` of the mount would give `EBUSY` |
| Refuse the lookup of the snapshot's name | Wrong for `ENOENT`, and for links that leave the snapshot |
| The kernel keeps no attributes, and GETATTR gives `EROFS` to a caller that waits in such a call | Kept. It costs one request for each path component and `stat`, which the mount answers from memory. A read-only mount does not pay it |

## Mounts and backups

Snapshots have an adapter of their own behind a router, because nothing in them changes, and the live adapter is mostly coherence.

A backup keeps one hard link per source inode, and one fact: whether `current` equals the base. If not, a run compares all names, so a kill, a failed file and a lost base need no log of steps.
Modified files are replaced and not rewritten, which costs a scan for their names, so that a run never destroys the only copy.

## Timings

One run of a test build (`opt-level = 1`), with 3 metadata and 3 data servers on one machine whose load average was about 100. Only the ratios mean much.

| Operation | Small | 20,000 files of 2 kB | 1 GiB |
|---|---|---|---|
| First overwrite of one byte, with `fsync` | 55 ms for 1 MiB | | 1.9 s; the second, 34 ms |
| Reading through a mount: snapshot, and live | | `tar` 16.6 and 5.1 s; `find -size` 9.0 and 1.3 s | 3.5 and 2.3 s |
| `varve restore` | 0.17 s | 2.7 s | 2.8 s |
| `varve backup` | | 12.4 s; after one append and one rename, 0.34 s | 2.8 s |

## Costs at 184bbd76

A snapshot keeps the old version of each entry, inode and directory stripe that changes after it. `varve status` shows their size.
After a deletion, each shard frees up to 200,000 of them per second.

| First change of a file after a snapshot | Cost |
|---|---|
| Appending, renaming, changing attributes | None |
| Removing, replacing, truncating to 0 | Nothing is copied. The old contents keep their space |
| Overwriting | The call waits while the data servers copy each MiB that it touches into a *clone*. A write of over half the file, or one that needs a ninth clone since the last snapshot or a 257th in all, copies the whole file |
| Other truncations | The call waits for a clone of **the whole file** |

`varve status` shows the size of these old contents, counting one copy and including holes; its JSON key is `snapshot_content_bytes`. They are added within three minutes. None count toward a quota.
Their space returns within three minutes of the deletion of the last snapshot that has them.

## Next steps

- Clone only the cut bytes for a truncation above 0, and let sequential overwrites clone growing ranges.
- Prefetch attributes in snapshots, as the live mount does for `find` and `tar`.
- Let the simulator check that a file in a snapshot is a prefix of its writes.
- Move retained files out of the reclaim queue, which the repair worker counts twice per second.
- A backup copies a file again after a `chmod`, and nothing stops the deletion of its base.
