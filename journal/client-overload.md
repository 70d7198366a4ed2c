# Clients under overload

**Problem.** With three replicas, any backlog made clients add load. Lapsed leases turned hits into queries, waiting clients
probed each shard and asked for its leader, and a full queue closed their channels. On separate machines, requests per
cross-server operation rose from 2 to 5, and with 64 shards to 9. The simulator ran neither the production routing nor
limited hardware, so it could not show this.

## The model

`varve-sim overload` gives each server a lossless link of 40,000 packets or 125 MB per second each way, as measured on the
test machines. A client's packet counts 1.75 times, for its bare TCP acknowledgement. An iteration costs 4 µs per packet and
16 ns per received byte, and the production pacer spaces the iterations. With a scale of S, each simulated client stands for S.
Packets between servers are not scaled, because pacing fixes their count. The model has no reclaim, no reads of old files and
no uneven machines. It peaks at 151,000 operations per second with 16 servers, well above the real machines, so use it to compare.

One number explains most results: **one packet for each of 3,000 clients occupies a server's link for 130 ms.**

## Each rule's own gain

6 servers with 24 shards, scale 30, 22,500 offered, seed 1, one run each. Links drop to a quarter of their capacity, and the
figures are of seconds 5 to 10: operations per second, with requests per operation in brackets. With all rules, four seeds gave
16,200 to 18,200 and 10,500 to 10,800, so smaller differences are noise. `seeded-overload-bugs.toml` has the substitutions that a test catches.

| Removed rule | One slow link | All links slow | Also |
|---|---|---|---|
| None | 18,180 (1.6) | 10,638 (2.1) | No recovery or change of the map |
| One renewal for all shards of a server | 3,822 (11.2) | 1,854 (18.3) | 2.6 requests at the usual load, instead of 1.6. Probes renew nothing in this variant |
| Timers and spacing that follow the measured delays | 3,204 (5.9) | 852 (23.9) | Recoveries and changes of the map |
| Lapsed reads share a probe | 4,728 (4.6) | 9,396 (2.4) | |
| Spacing of packets | 9,618 (2.5) | 10,608 (2.1) | |
| The limit on running changes | 11,940 (2.0) | 10,614 (2.0) | |
| Pause while the leader lease is old | 15,624 (1.8) | 10,764 (2.1) | 3,702 against 14,958 with the first, weaker spacing |
| Relayed renewals | 16,638 (1.8) | 10,554 (2.1) | Matters with more servers: see below |
| No probe while others report the map | 17,622 (1.9) | 10,644 (2.1) | 0.30 probes per operation on the slow link, instead of 0.04 |
| Recovery timeout that follows the commit latency | 18,024 (1.6) | 9,768 (2.2) | Recoveries without a fault |
| All of these | **798 (41)** | **372 (72)** | Hundreds of recoveries |

16 servers with 64 shards, scale 30, at the usual 60,000 per second:

| Variant | Completed | Requests / probes per operation | Longest call after a kill |
|---|---|---|---|
| All rules | All | 1.43 / 0.01 | 2.39 s |
| No relayed renewals | All | 1.72 / 0.30 | 3.16 s |
| No renewal by the host | 28,950 | 9.65 / 3.98 | 3.14 s |

The last row matches the measured collapse with 64 shards: 25,000 to 46,000, at 5 to 9 requests.

## Decisions

**Who renews.** A renewal must be ordered with the shard's revocations, and shards run on other threads than the host.

| Option | Result |
|---|---|
| One packet with a request for each shard | Not built: the answers wait in four queues, and leave in up to four packets |
| The shard assumes that every timer runs | Not built: each change would wait for the confirmations of idle and dead clients |
| A timer behind a mutex, shared by the host and the shard | Chosen. Either the revocation sees the new expiry, or the renewal names the revocation |

A replicated shard no longer logs its lease holders, since its next leader waits for all leases anyway. Without replicas, the
host stops renewing a timer whose registration has expired, until a reply of the shard has registered it again.

**Relayed renewals were not planned for 16 servers.** On separate machines, probes were still half of the slowest server's
requests, 5,000 to 6,000 per second. The first guess was the probe timer. But a timer counts from the send time, so a reply that
was queued for 0.8 s renews nothing, and a client has hits on every server all the time. Now a change to another server
asks that one to fetch the renewal during the commit. It is the same renewal as a participant's, so it needs no new
argument for safety and no exchange of clocks. It adds about 2% to the peers' bytes.

**A new leader does not announce itself.** It first sent the map to all clients when it began to serve. That packet, the
separate `Open`, and a probe each 250 ms during the takeover filled its link when it needed it most. Without the three, the
longest call fell from 3.3 to 2.9 s, and the rate of the third second rose from 59,000 to 72,000.

**Congested links.** Once a link's queue takes half a lease term, leases end before they arrive, and the replies to all those
reads keep the link full. Admission cannot help, because it limits only changes. With one slow link, 3,400 of about 17,000 remained.

| Attempt | Per second |
|---|---|
| Calls wait for twice the round trip above 125 ms | 3,200 |
| No grant in a packet of its own while the leader lease is short | 3,200 to 4,300 |
| Both, and a pause of the shard for at most 0.5 or 1 s | 3,100 to 3,900 |
| Both, and a pause for at most 3 s | 7,100 to 15,000 |
| That, but lapsed reads are sent instead of probing | 7,300 to 8,900 |
| That pause, and spacing of all packets, probes too, from 20 ms on | 16,200 to 18,200 |

The pause first held all of a client's frames in the host. That would also have held recall reports while their timer ran, so it
now uses the shard's queues, which let reports and confirmations pass. Its price: a lasting delay of over 300 ms to a follower
stops the shard's new requests once, for up to 3 s.

**Replaced servers.** An idle client knew only removed addresses. It now keeps one connection, on which servers announce added
ones, and reads its cluster file again before it connects. Either suffices. A client with an old file that is cut off during
the whole replacement is still lost.

**A watchdog bounds the wait for a confirmed shard.** In one audit, a rename by path failed after 120 s as not applied, with a
timeout and no suspect shard. All shards had been serving for its last 44 s. **The cause is unknown.** All servers restarted
during the call, which ends every channel, so client state is a likelier cause than a server's queue. Reading the engine found no path
that loses a call. `engine/watchdog.rs` now dispatches a stalled call again and replaces its channel. Its warning says whether
the call was queued, sent or neither. A [later search](intermittent-failures.md#the-call-that-stalled-for-120-s) did not find the cause either.

## The timers at 184bbd76

| Event | Reaction |
|---|---|
| A connection fails | Its cached entries are dropped. Reconnection starts within 5 ms, and backs off to 200 ms |
| A server that owes a reply is unresponsive for 250 ms | It gets one probe for all its shards. The client waits for up to 2 s instead while other servers report that the shard has not moved |
| The answer states a valid leader lease for the shard | The request is queued. The client resends it only after 10 to 15 s plus four times the reported queue delay, or a change after 60 to 65 s plus the same |
| No such answer arrives in 100 ms | The shard counts as unreachable, and the client asks other servers for its leader |
| A server's queue is full | The request is sent again at the time that the server names. Only `timeout` ends the call |
| A read of the root, or of a striped directory's permissions, has no reply for 20 ms | It also goes to another replica or stripe |
| A coordinator refuses a change | Retries back off from 1 ms to 200 ms, or to 1 s while the blocking server is unreachable |
| A server reports a queueing delay, or its round trip grows | Both lengthen these times. The first probe comes after at most 1 s, or 4 s while other servers answer. On a congested link, the client also spaces its packets |
| A session has no free slot (65,536 changes in progress on one shard) | Another session is opened |

Queues and sessions are per shard, so calls that wait for one shard delay no others. With replicas, a client that loses its
last connection tries each other server once, so that it still learns of new ones. An idle client that has
opened no file has no timer. After its first open, it wakes every 500 ms, renews its open files and space grants, and keeps its
connections to data servers alive.

## What misses its target

After a lost server, the longest call should take 2 s. It takes 1.6 to 2.1 s with 6 servers (up to 2.25 s for a hung disk), and
2.4 s with 16. The takeover takes 1.1 s, by which time most processes wait for four successors. Each of those has to answer all
3,000 clients, and the lookups for their lost leases, while it also acknowledges other shards' logs on the same link.
Untried: sending `Opened` and `Attached` only with the first reply, and admitting the oldest calls first.
