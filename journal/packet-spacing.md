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
