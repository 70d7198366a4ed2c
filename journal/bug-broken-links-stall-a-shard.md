# Two broken links stalled a shard, and so did a loss of large packets beside a dead server

**Found by** a tester of the core, a model.

**How it showed.** With two of the links between six servers broken, a mkdir on all shards failed after 660 s. With one server dead and another losing packets over 1,400 bytes, shards with two copies
had no leader, and `status` suggested `varve recover`.

## Method

The simulator drew two failures: a link, in one or both directions, that loses all packets or large ones; such a loss on all links into or out of one server; or a dead server. They were 0, 0.4 or 10 s apart.
Before the fix, 33 of 500 cases on six servers with 24 shards stalled for over 30 s.

## Causes and fixes

The tests are in `broken_links.rs`. Their cases failed with only that fix removed, except that this was not tried for the backoff, and for the padding only with its triggers removed. None changes a format, so all work before `varve upgrade finalize`.

| Cause | Fix | Test |
|---|---|---|
| A leader removes the follower that it has lost, before it is known who yields. Then it and its last follower both yield, and there is no successor | It hands over to that follower, if the follower has a link to the absent target. The target rejoins there, and takes over | `leader_hands_over_through_a_yielding_member` |
| That follower had freed the log which the target lacked, because a checkpoint reached it before the map did. The target then needed a full copy | A replica frees its log 0.25 s after a checkpoint | The same |
| A target that had failed repeatedly could not rejoin, although nobody else could lead | A yielding leader ignores the backoff | `yielding_leader_hands_over_to_a_flapping_server` |
| A server at a broken link sees fewer servers, and chose another end. All choices count, so both ends yielded | A server announces no choice if another hears more, and is heard as widely | `shards_serve_beside_a_chain_of_broken_links` |
| The chosen server was a shard's only member | The choice searches up to 32 alternatives for one that leaves each shard a leader without a copy | `sole_member_of_a_shard_does_not_yield` |
| With no such choice, nothing replaced the members, because all targets counted as healthy | Placement adds a substitute that the leader reaches | `shard_whose_members_must_all_yield_gets_a_substitute` |
| Padding stalled only the connection for heartbeats. Small commit frames still counted as contact, so nobody deposed a leader whose lease from the voters had lapsed | A test of the links pads both connections, in both directions. It also starts when a peer sends frames but no heartbeats; that trigger has no test of its own | `server_that_loses_large_packets_beside_a_dead_one_is_replaced` |
| A server that loses large packets lost its links one at a time, 3 s apart. In between, it removed healthy followers, and so took the last in-sync copy with it | It tests all its links when a follower has not responded for 0.25 s although its heartbeats arrive, or when it loses a peer that others still hear | `server_that_loses_large_packets_removes_no_healthy_follower` |

**Wrong guesses.** The first fix passed all cases, but only because a simulated copy takes milliseconds. The tests now slow copies down, which showed the freed log. The first search counted a substitute as a possible leader, for the same reason.
Padding both connections at first made two failures worse, because it completed the failure of a server that had just removed a healthy follower.

**Not chosen:** to remove no running follower until it is known who yields. That would lengthen the pause of a single broken link from 0.55 s to over 1 s, and a later failure can lead to the same sets.

**Checked for the same mistake,** which is to count a server as healthy although it cannot serve: the choice of a successor, the join, the takeover's timeout, substitutes and the trimming of targets, the three triggers of the padding, and the choice of voters.
The voters are unchanged: a server that the map proposer cannot hear stops being one. Two failures tolerate that, but three on six servers may not.

## Result

With slow copies, all shards served within 10 s in 100 of 100 random cases on four servers, 399 of 400 on six, and 120 of 120 on 16. The one exception is links-3. These are samples, not every pair.
Both of the tester's scripts fail on 0.3.0 and pass now, the first also with a chain of three links.

## What remains before format 6

[Tunnels](bug-missing-paths.md) end the first two.

- **links-3.** A link breaks, and each end removes the other from a shard. If the third member of both shards fails within about a second of that, each end is a sole member. One of them serves with the others only after a full copy. We saw that only where the third member stopped receiving, not where it died.
- Four servers survive two broken links, but not a broken link beside a failed server: no three of them reach each other.
- A last follower that receives nothing, but still sends heartbeats, is removed only after 5 s.

## Cost

A test of the links sends 18 KiB each way on each link of one server, at most every 2 s for stalls. A healthy cluster makes none. The log stays in memory for 0.25 s longer.

## A pausing end

A later tester, a model, stopped one end of a broken link for 350 ms every 2 s. Nobody yielded, because each pause restarted the 3 s after which an observer considers a server's links.
Only a new connection, or a silence of 1.2 s, restarts them now. Test: `end_of_a_broken_link_yields_although_one_end_keeps_pausing`.

## The sweep

`broken_links/sweep.rs` lists every combination of the given kinds of failure. A link loses all or large packets, in one direction or both. Copies are slow, and each combination gets one drawn order, delay and load.
All shards must serve within 10 s, and broken links alone must leave each with two copies. These runs are in format 6, with a model of the tunnels.

| Failures | 4 servers | 6 servers | 16 servers |
|---|---|---|---|
| Two links | All 630 | 2973 of 4,005 | 125 of 258,840 |
| A link and a dead server | All 144 | All 540 | 31 of 11,520 |
| Two links and a dead server | 104 of 2,520 | 101 of 24,030 | 104 of 4 million |
| A link, and all links of one server or its death | | 108 of 2,700 | |
| A link and an evacuated server | 48 of 144 | 54 of 540 | |
| A link and a pausing server | | 45 of 540 | |

Two cases on four servers failed at first: a one-way loss beside a dead server, where only the end with the lower index lacked a quorum. That now starts a tunnel too. Of the table, only the dead servers on four servers and
a part of the 16 ran again after that fix. Cases without a connected majority are skipped. The rest of the cells did not fit the time: a case takes 1 to 4 s.
Before the tunnels, 2,109 cases of the first two rows with a fully linked majority had passed too.
