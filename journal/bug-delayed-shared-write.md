# A dead process's write replaced a later one (contents/1)

**Found by** a model tester, with `killed_write_replaces_synced_write.py`. Three nodes write one file. One loses its packets for 2 s, and its writer is killed and reaped.
Another node writes the same range and syncs. The dead process's bytes then replaced those: in 2 of 3 files on 0.3.0 here, and in 16 of 18 for the tester.

**Cause.** A shared write that has left its caller was fenced only by a `RaiseEpoch` from the same mount, which needs the shard, and never comes if the mount has crashed.
The shard keeps no list of shared writers, so the later writer knows of nothing to wait for.

## Options

| Option | Why not |
|---|---|
| End the connection of a cancelled write, with `SO_LINGER` 0 | Bytes in a switch, a proxy or the server's queue still arrive |
| Each writer waits for the others, or holds a lease at the shard | A round trip to all writers per write, or a stall of one term after each crash, for every shared file |
| An expiry in each request | The later write must outlast it, so each overwrite would take as long as the slowest path may |
| Refuse a write if its *unit* has changed | Strided writes and shared logs always conflict |
| Order the late write before the later one, and skip the bytes that this covers | A reader may have seen the later write without the late one's other bytes |
| A plain compare-and-set on the range | Of N writers of one range only one wins per round trip, and a distant one never |

## Fix

The late write is refused, because that costs a *living* writer only a repetition. `varve-objects/src/write_order.rs` has the rules.

- Each request already carries the latest disk version that its sender knows of the object. The primary remembers the ranges of its last 65,536 shared writes, and refuses a
  `FencedWrite` if a later one overlaps it. Writes to disjoint ranges, appends, and overwrites of what the sender has seen pass as before.
- The refusal has a ticket, which only a running call can return. Ticket holders that were refused together all succeed in their second attempt, in order. Later writes wait for them
  for 50 ms, or after a ticket has come back too late, for twice that delay and at most 30 s.
- Copies record mirrored writes and replaced units too. A late write may carry a *newer* epoch, with another primary, than the first attempt of the write that follows it.

The same mistake was in a mount's socket. A library process that died while its mount was paused left its request in the socket, and the mount ran it before it read the end of the stream.
A call that changes contents is now polled only while the peer has the socket open.

**A regression, and an older bug.** The first version doubled the wait up to 800 ms, because a longer request looks like a hung disk. A model tester showed that a node on a slow or busy link then never finished
an overlapping write (`slow_writer_starves.py`, `busy_writer_starves.py`). The term now follows the measured delay, and a request that has waited 800 ms is refused with its own ticket, which keeps its position.
The fast writers must wait for one repetition of the slow one: any write that starts later and is applied first would void its proof. At 8 Mbit/s a write of 1 MiB returned after 9 s (2.2 s on 0.3.0), and the others' slowest took 3.5 s.
The same tester found that a shared write of over 1 s was restarted without end, also on 0.3.0, because its client no longer counted as a writer and each `stat` ended the sharing
(`slow_shared_write_never_ends.py`). A repeated write now reports itself every 250 ms. The tests are `third_attempt_of_a_slow_writer_succeeds_beside_a_fast_one` and `slow_write_ends_although_stats_keep_ending_the_sharing`.

**Also checked.** Exclusive writes (the abort of a lease raises the epoch, and `WriteFence` covers a living holder), late `MirrorWrite` and `ReplaceUnit` (stamps), late commits
(no bytes), late truncations (generation and write time), and the mount's interrupt (the future is dropped before the reply).

**Limits.** A dead process's write can still apply if *no* later write overlaps it, as P8 allows. The fence needs format 6 and an upgraded writer: a 0.3.0 client would turn the refusal into `EIO`.

**Tests.** `delayed_writes.rs` in the simulator, the unit tests of `write_order.rs`, `paused_mount_does_not_apply_the_write_of_a_library_process_that_has_ended`, and the seeded bug
`delayed_write_replaces_a_later_one`. The byte model was too weak: it let a failed write apply at any time. It now forbids replacing a change that began after the write's end or its node's death,
in all seeds. Seeds from 70 billion on delay the packets of dead and cancelled callers. Without the fix 2 of 300 failed; with it 2,400 of 2,400 passed.

**Cost.** No message or byte to speak of for writes that do not overlap, and up to about 10 MiB of memory per data server. A write that overlaps one that its node has not yet seen
sends its payload to the primary twice, which adds one round trip and no `fsync`. Six mounts on one loaded machine, for 5 s, two runs each (development build against the release build of 0.3.0):

| Writes | 0.3.0 | Now |
|---|---|---|
| 4 KiB, disjoint | 4,226 and 2,741 | 2,865 and 3,055 |
| 4 KiB, all to one range | 4,052 and 3,874 | 3,599 and 3,517 |
| 1 MiB, all to one range | 547 and 465 | 628 and 478 |

The noise exceeds most differences. The slowest mount had at least 80% of the fastest one's count.
