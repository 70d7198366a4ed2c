# Running at full size

**Problem.** Every earlier figure came from one machine. `docs/scale.md` has the hardware and the results on 230. The
binaries included Reno congestion control, hash tables for transactions and a fixed-width rank in handles.

## What did not break

We expected to miss 55 bytes per file and planned a shorter hash and larger blocks. The first populate gave 46, so the format
stayed. We also expected cold filters, compaction stalls, reconnecting clients and fsck to fail at 2 billion files. None needed
a change. During the 30-minute run's first 9 minutes, no log write took over 64 ms. During the populate, with log and store on one
device, they took up to 200 ms.

## Packets, not requests, were the limit

With 3,000 clients on 60 machines, a 4-core server moved 47,000 packets per second; its event loop used 0.4 cores and the
network's tunnel 1.65. From 100 machines, such servers gave one generator a cross-server p99 of 24, 78 and 618 ms at 5,000,
10,000 and 20,000 per second. The 30-minute run therefore took most of its rate from 12 clients that batch.

Its p99 of 198 ms is not fully explained. A bare round trip had a p99 of 16.5 ms, and an operation takes several. One slow machine had
533 iterations above 16 ms, against at most 32 on the others. Fsck was not the main cause: later windows still had 81 to 180 ms.

## 64 servers were no faster than 32

Each server exchanged 50,000 to 85,000 packets per second, because the pause between iterations was limited to 1 ms whatever
the count of peers. We changed the pacing during one run, for 8 s each. Not all generators had left set-up, so only the order counts.

| Period per system call | Limit | Cross-server operations per second |
|---|---|---|
| 25 µs | 1 ms | 418,000 and 440,000 |
| 25 µs | 8 ms | 537,000 |
| 50 µs | 8 ms | 594,000 and 593,000 |
| 100 µs | 16 ms | 503,000 |
| 200 µs | 24 ms | 400,000 |

Longer pauses hurt small clusters: on 16 servers at low load, 2 ms between iterations and 4 ms between client writes made a
stat take 7.8 ms on a 1.5 ms network. So the limit is now 1 ms per 16 servers, and the period per call is unchanged.

| Servers | 4 | 16 | 32 | 64 |
|---|---|---|---|---|
| Limit of 1 ms | 99,000 | 293,000 | 414,000 | 417,000 |
| 1 ms per 16 servers | 85,000 | 266,000 | 454,000 | 520,000 |

The change does not affect 4 and 16 servers, so those columns show the noise: 10 to 15%. The second 64-server run also replaced one
machine with 9% steal time, so the sweep is the better evidence. 50 µs per call may gain 10% more; it was not tried on small clusters.

## Wrong guesses and mistakes

- A pacing sweep on 16 servers showed the same rate for every setting, and we looked for a lock. The generators were not running
  together: set-up waits for its longest job, which has up to 1,000 results and takes a minute at 20 ms per change. Give `--start-at`
  100 s.
- Latencies at a fixed rate were inflated until the generator spaced its operations evenly (`load-generator.md`). The stat latencies
  at the three sizes predate that fix.
- We reformatted 48 of 64 servers while the others ran. Each refused to start, because a peer remembered its earlier disk.
- The first fsck was ended by a power loss test, and exited with the cause. It does not resume.

## Left alone

Zeroing fresh pages took 11% of a server's CPU during the populate, probably because the allocator returns each evicted cache
generation to the kernel. Fsck scans with one thread per server.
