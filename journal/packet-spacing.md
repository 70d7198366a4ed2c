# When clients space their packets

**Problem.** At full size, calls took up to 7.9 s without a fault, and a client machine's p99 followed the CPU time that its host took. On one machine, 15 mounts at a round trip of 200 ms
completed 111 of 300 offered operations per second, with calls of 5 s. A client paused each connection for six times its round trip's excess over 20 ms, whatever caused that excess.
A pause helps only if the clients' own packets fill a server's link. Otherwise each request of a call waits for up to a second more, lease timers lapse, and the probes for those wait too.

**Rule.** The spacing is six times the excess of the link delay that the *server* reports, and at most two lease terms. A renewal that another server relays has crossed that link
in both directions, so its round trip bounds the delay. It shortens a running pause, and costs the congested link no packet from the client.

## Options

`varve-sim overload --servers 6 --scale 30`, at 22,500 per second. *Brief* gives one link an eighth of its capacity for 100, 200, 400 and 800 ms. *Lasting* is `very-slow-link`: the same for 10 s, with the range of one to four seeds.

| Variant | Brief: longest call, s | Lasting: per second in the first 5 s; in the next | Lasting: changes of the map |
|---|---|---|---|
| Before | 0.7, 1.3, 2.0, 2.3 | 10,500 to 11,600; 11,700 to 13,400 | 0 to 7 |
| Only after a report, by the client's round trip | 0.8, 1.1, 1.9, 2.0 | 9,700 to 11,900; 10,600 to 14,200 | 0 to 1 |
| That, for at most half a term | 0.5, 0.4, 0.8, 1.6 | **4,800; 4,400** | 8, and a recovery |
| That, for at most 250 ms plus the duration of the congestion | 0.2, 0.6, 1.1 | **6,300**; 12,100 | 8 |
| Only by the reported delay | 1.1, 1.3, 1.9, 2.0 | 9,900 to 10,500; 11,900 to 13,300 | 0 to 2 |
| That, beyond half a term only twice the excess | Not run | **6,100 to 7,100; 7,500 to 8,000** | 6 to 8 |
| The same with three times | Not run | **7,800 to 8,400**; 10,600 to 12,700 | 0 to 5 |
| **By the reported delay, which relayed renewals lower (chosen)** | 0.5, 0.8, 1.1, 1.6 | 10,900 to 11,700; 11,300 to 12,100 | 0 |

**The wrong guess was a cap that keeps every lease valid.** One packet from each of 3,000 clients occupies such a link for 1.05 s, so no shorter spacing can drain it. The queue then grows until the leases lapse in it,
and the server's peers remove its copies. A slow start of the spacing fails for the same reason: the first second decides whether the peers' packets get through. So the spacing still exceeds a lease term
while a link's queue is over 190 ms. The relayed renewals keep the timers of a client that also uses other servers. What made calls long was that the pause outlasted the queue, because a client that sends nothing learns nothing.

**What it costs.** A server reports only with over 512 clients and three peers. Smaller clusters no longer space their packets.

## 16 servers

`--servers 16 --scale 30` stands for 3,000 clients that offer 60,000 per second. The ranges are of two seeds before and three after, and of six each for `slow-link`. The last four rows have one seed.

| Scenario | Before | After |
|---|---|---|
| `overload`: per second; longest call, s | 146,000 to 147,200; 0.85 to 0.88 | 146,600 to 148,300; 0.54 to 0.60 |
| `overload-with-lost-server`: the same, during the failover | 93,600 to 102,300; 1.9 to 2.6 | 101,800 to 105,000; 1.9 to 2.1 |
| Killed, paused or isolated server, or hung disk: longest call, s; in the third second | 1.5 to 1.8; 0.5 to 0.7 | 1.5 to 1.7; 0.1 to 0.5 |
| `slow-link`: per second in the second half | 17,500 to 25,900; mean 21,500 | 11,200 to 31,400; mean 20,800 |
| `slow-network`: the same | 8,200 to 11,500 | 7,400 to 11,600 |
| `very-slow-link`: the same | 600 to 1,100 | 800 to 1,000 |
| Round trips of 50, 100, 200 and 300 ms, 42,000 offered: per second | 40,900, 39,000, 34,400, 27,800 | 41,600, 41,100, 40,100, 40,100 |
| The same: longest call, s | 0.7, 1.7, 2.4, 2.8 | 0.3, 0.5, 1.0, 1.6 |
| A tenth of the clients stall for 200 of every 300 ms: longest call, s | 0.8 | 0.3 |
| An eighth of one link's capacity for 100, 200, 400 and 800 ms: longest call, s | 1.2, 1.9, 2.4, 4.0 | 0.4, 0.8, 2.0, 3.8 |

`flood`, `slow-server` and `power-loss` meet their expectations in both versions, and `restarted-server` misses its known limit in both.
**The three scenarios with lasting slow links fail at this size in both versions,** with calls of 9 s and changes of the map. One packet from each client then takes half a second or more, so the queue exceeds the failure timeout before the first report arrives.

## Mounts at a round trip of 200 ms

15 mounts with 200 processes offer 300 per second to 16 servers, through a relay that delays their packets. The machine was overloaded by other work, and these are debug builds.

| Run | Load average on 32 cores | Per second | Longest call, s |
|---|---|---|---|
| Before, on a quieter machine | | 111 | 5.0 |
| Spacing only after a report, directly after the set-up | 60 | 287 | 3.3 |
| With path hints and [fewer requests](requests-per-operation.md) | 150, with repeated failovers | 218 | 5.2 |
| The same | 110 to 130 | 306 | 3.6 while the warm-up's backlog lasted, and 1.7 in the last 10 s |

**The rate is met, and the limit of 2 s is not shown.** The longest calls were `unlink`, `link` and the run's move, which hold a directory's lock. A backlog makes all of a mount's processes call at once.
Real mounts under loss, stalls and the other round trips were not measured: those runs missed their start on that machine.

## Other waits of a second without a fault

| Wait | What we saw | State |
|---|---|---|
| A change waits for a stalled holder of a lease | A tenth of the clients stall for 1.2 s: the longest call took 1.25 s | Bounded by the lease term. `stalled-clients` tests it |
| Cold start | All clients lose their connections and caches at once: 1.0 s with 6 servers, and **2.4 s** with 16 (2.5 s before). The simulator has no TLS handshakes | Open. Each call needs several round trips, and a round of 3,000 clients' packets occupies a link for 130 ms. Path hints came after this run |
| One server's packets all take 250 ms longer | With 6 servers, calls take **4 to 7 s**, and a quarter of the rate remains. The server's leader lease is that much older, so its clients' leases lapse early, and they probe. Without `CongestionPause`, calls still take 3.6 to 7 s | Open until that server's shards are moved away, after about 10 s |
| A server stalls for 300 of every 400 ms | Calls take 1.5 to **4 s**, and 1.2 to 1.4 s without `CongestionPause`, which takes the stall for a congested link. Shortening its limit to 1 s changed nothing. Removing it lets `very-slow-link` change the map in two of three seeds | Open. Untried: not counting the time in which the shard did not run |
| Callers queue for a directory's lock in the kernel | At a round trip of 200 ms, no request took over 0.75 s, but one `unlink` took 3.3 s. `unlink` and `link` hold the lock for a lookup and a commit, and a mount's processes share the busiest project's index. We infer this from the trace, and did not sample the lock | Open. The kernel takes that lock before it sends any request |
| A mount that suspects one shard asks all for their status | 64 queries, at most once per second and mount. It also opens a new mount's connections in parallel | Unchanged: it delays no call |

A cold connection takes five round trips until its first reply: TCP, TLS, the hello, the channel, and the request. A shard's first change takes one more, for its session.
