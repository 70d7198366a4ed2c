# One broken link made calls wait without a bound (C1, C3, C4, data-37, links-3)

**Found by** testers and reviewers of 0.3.0, all models.

| Trigger | Effect |
|---|---|
| A node with buffered writes loses only the server of the file's shard (C1) | Other nodes' reads and `stat` waited beyond the term, and `status` was healthy |
| A node's path loses large packets (data-37, C3) | Its calls waited. Its stall reports kept its locks and leases, and stopped that server's reclaim |
| A metadata server loses some clients (C4) | Those waited |
| A metadata server reaches no data server | Snapshots stayed pending |
| Both ends of a link between metadata servers are sole members (links-3) | Changes waited for a full copy |

**Cause.** Each process had one path to each server. Its loss was no failure of either end, so nothing moved.

## Options

| Option | Verdict |
|---|---|
| Relay the holder's commit through another shard, as the triage proposed | It needs sessions, notices and renewals through that shard too, and helps only with leases |
| `EIO` for readers after the term | A clear error, but the writer stays stuck, and its locks expire although it runs |
| Bound the extension by stall reports (C3) | A running node would lose its locks and writes, which was the bug data-37 |
| Hand the shard over when some clients miss its leader | Any other leader may be unreachable for other clients |
| **Another path below TLS** | Chosen. No shard, session or lease rule changes: to both ends, the link has been repaired |

## Fix

A connection has one of three paths: direct, direct with segments of 536 bytes, or a TCP tunnel through a metadata server. A tunnel alone would not help the likeliest case, a node whose own MTU is wrong.
A path is adopted only if it carries 10 KiB both ways within a timeout, and the direct one does not within twice that. The direct one is tested again every few seconds.

| Who | Tests when |
|---|---|
| A client, for a metadata server | The server leads a shard, and 2 to 3 s after an attempt there is no connection, or two connections have ended within 60 s |
| A client, for a data server | Packets are retransmitted, or two connections have ended. Only a metadata server's workers may use a tunnel, because the contents of thousands of nodes would saturate the relays |
| A metadata server with replicas, for a peer | The link has been broken for 2.4 s, and both ends still lead, one has a shard's only copy, or it lacks a quorum. Yielding stays the first choice: it takes a second, and adds no hop to commits |

A relay refuses at once if it does not hear the server, and the client then makes no direct test. So a paused server's queue of connections does not fill.
A tunnel's frames do not count as contact with clients, so a server that no client reaches directly still hands over its shards (R3).
The shard that reaches a holder with buffered writes now lists it in `status`, which covers C1 before `finalize`.

**Mistakes of the first version.** The relay's refusal was `HostUnreachable`, which a dead relay gives too. A client kept a broken tunnel for ever if its only relay had lost the server.

**Checked for the same mistake:** clients' connections to both kinds of server, the workers', and those between peers. Still direct only: administration, the exchange of server lists, a data server's connection to the metadata servers (it tries all of them), and peers without replicas.

**Tests.** `fallback_paths.rs` (`data` suite), on real servers. In the simulator, which models only the tunnels between servers: `sole_members_at_both_ends_of_a_link_need_no_copy`, `four_servers_serve_beside_a_broken_link_and_a_dead_server`,
`broken_link_beside_a_dead_server_leaves_no_shard_with_one_copy`, and `status_names_a_writer_that_only_other_shards_reach_after_the_term`.

**Cost.** Format 6. Each new connection starts one timer. While a leader is down and does not fail over, each client that needs it makes a handshake with another server about every 10 s. A client needs about 11 s to find a tunnel, and up to 25 s with
a wrong MTU, so an open lease term below that can still expire first. `varve clients` may show the relay's address for a node.

**On mounts.** In the tester's script for C1, the read returned all bytes after 11 s, and was blocked before. The same held with all of the writer's packets above 1,400 bytes dropped on arrival.
If the node's own packet filter drops them on output, the flush still waits, probably because TCP then counts no retransmission.

**The choice of the relay.** A model tester removed four of eight servers and switched them off. A client then took 43 to over 100 s for a broken link, because each test drew one relay from all servers.
Two of three tests now prefer a server that leads a shard. The test is `leaders_are_tested_first_and_other_relays_later`.
