# Scale of 0.1

This was a page of the manual at 5b4a1df, which had no replicas. [Performance](../../docs/performance.md) has the current figures.

Varve has held 2 billion files on 16 machines, under load from 3,000 clients on 100 others.

| Target | Result |
|---|---|
| At most 55 bytes of disk per file, and 6 GiB of memory per server | Met: 46 bytes, 2.4 GiB |
| 60,000 cross-server operations per second for 30 minutes, with flat memory | Met, but only 5,000 of them came from the 3,000 clients |
| A p99 of 20 ms under that load | **Missed**: 198 ms. [The network alone](#hardware) exceeds 20 ms at the lab's packet rate |
| Serving within 1 s of a start after power loss | Met for one server of 8 cores, also while a second was dead: 0.24 to 0.90 s. For all 16, met in one run and **missed** in the other: up to 1.8 s |
| 90% of the rate within 2 s | Met in each case, but the rate **dipped again later** in some |
| `varve fsck` within 20 minutes, under load | Met: 7 min 25 s |
| 1,000,000 cross-server operations per second on 16 machines of 4 cores, p99 20 ms | **Missed**: peak 257,000, or 341,000 on an empty namespace; no rate kept that p99 |
| 64 servers 3 times as fast as 16 | 3.02 times on 4 cores each, in one run and within the noise. **Missed** on 2 cores: 2.9 times |

## Hardware

All machines were virtual, with AMD EPYC cores and 4 GiB per core. Each figure is from one run, unless several
are listed. Equal machines differed in speed by up to a factor of 2, some lost most of a core to other guests, and the slowest server sets the rate.

The network was a tunnel in user space, much slower than Ethernet. An idle round trip took 1.5 ms. A packet cost about
35 µs of CPU outside Varve, and a machine moved at most 60,000 to 85,000 per second. Varve has not been measured at this size
on a physical network.

As a control, 3,008 clients on 16 machines exchanged bare TCP echoes with 4 servers of 8 cores:

| Requests per second and server | 1,000 | 2,000 | 5,000 | 10,000 | 20,000 | 31,000 (the lab's load) |
|---|---|---|---|---|---|---|
| p99 of one round trip, ms | 5.6 | 5.5 | 7.3 | 8.8 | 13 | 73 |

A cross-server operation needs two round trips and two fsyncs in sequence. The runs with 2 billion files and those under
[Throughput](#throughput) predate the `write` threads. All runs on separate machines predate the clients' backoff under [congestion](#congestion).

## 2 billion files

16 servers of 8 cores. 40 generators each ran this with N = 500,000, 4,500,000 and 45,000,000; one added
`--large-directory 10000000` to its last run.

```sh
varve bench populate --files N --threads 1 --clients 1 --processes 2048
```

| Files reached | 20 million | 200 million | 2 billion |
|---|---|---|---|
| Creates per second | 1,560,000 | 1,660,000 | 1,650,000 |
| Store bytes per file, directories included | 44 | 46 | 46 |
| Peak memory of a server | 0.6 GiB | 1.3 GiB | 2.4 GiB |
| Stat of a random file by path, p50 | 6.6 ms | 14.5 ms | 17.7 ms |
| The same, p99 | 20 ms | 573 ms | 54 ms |

The stats are those of `climate --rate 500 --old-reads-per-update 5`, for 5 s soon after each step. They include a round
trip for each uncached directory of the path, and the generator sent them in bursts, so they bound the store's latency from above.
The cause of the 573 ms is unknown.

## 30 minutes of load

On that namespace, with `--reads-per-update 5 --old-reads-per-update 0.1 --duration 1800` and:

```sh
varve bench climate --clients 30 --processes 400 --rate 50      # on each of 100 machines of 2 cores
varve bench climate --clients 1 --processes 1024 --rate 4584    # on each of 12 machines
```

A client with few processes needs three packets per request, so the network could not carry the whole rate from 3,000 clients.
The 12 busy clients, which batch, supplied the rest. One small machine was lost with its report; the figures cover the others.

| Figure | Result |
|---|---|
| Operations per second | 59,950 cross-server, 495,000 in all, no wrong answer |
| Cross-server p99 | 198 ms; 169 ms for the 3,000 clients |
| All operations, in 2-minute windows | p50 16 to 20 ms, p99 81 to 311 ms, without a trend |
| Round trip of a bare UDP packet to a server meanwhile | p50 7.0 ms, p99 16.5 ms |
| Memory of the largest server after 9, 16 and 30 minutes | 1,713, 1,799 and 1,818 MiB |
| Update log | 88 MiB throughout |
| `varve fsck`, from minute 6 | Clean: 2,002,296,049 files and 99,031,581 directories in 445 s |

Afterwards, `varve bench job-start` with 39,600 processes on 2,970 clients took 0.52 s.

**The highest rate within 20 ms** was not measured on 16 servers. On the control's 4 servers, with 3,008 clients, 5 reads per update and an
unpopulated namespace, only one rate kept it:

| Cross-server operations per second | 331 | 1,600 | 4,000 | 8,000 |
|---|---|---|---|---|
| Their p99, ms | 32 | 17 | 24 | 37 |

[Performance](performance.md#3000-clients-on-4-servers) has the same load on one machine, without the tunnel.

## Power loss

The same clients, with 21,288 processes, offered 30,000 per second. Power loss discarded the log's unsynced writes. The store was
on a volume that could not lose power, and its page cache was dropped before each start.

![Rate during power losses: this run above, the fault run below](images/power-loss.svg)

| Restart | From start to `serving` in the log | To 90% of the rate, in 0.5 s windows |
|---|---|---|
| One server | 0.24 s | 1.0 s |
| One, while a second is dead | 0.55 s | See [below](#while-a-second-server-is-dead) |
| That second one | 0.36 s | 1.3 s |
| All 16 | 0.42 to 0.55 s | 2.0 s after the last start; three later windows fell to 72 to 86% |

`varve chaos --external-faults` ran beside this load, and its 98,171 operations were linearizable.

A second test put logs, stores and file data on volumes that lose power: 5 machines with a metadata server each, 3 of them
with a data server too. In 175 s it had 10 power losses (3 of one machine, 2 of several, 5 of all) and 4 partitions, one of them
one-way. The 329,016 recorded operations were linearizable, and fsck was clean. All 2,666 files of up to 3 MB that `varve cp`
closed meanwhile had the right SHA-256 afterwards.

### While a second server is dead

This is a [fault run](../../docs/benchmarks.md#fault-runs) on 16 servers of 8 cores. **Only servers 0 to 3 were populated**, with 125 million files each.
Its 3,000 clients and 40,000 processes ran on 100 machines, most of one core and 96% busy. Logs lost power, and the page cache was dropped before each start.

```sh
varve bench climate --clients 30 --processes 400 --rate 300 --faulty-servers 1 --duration 84   # on each machine
```

The rates are those of the 93% of operations that avoid server 1. Times count from the start of the process, or of the last one.

| Power loss | Server 2 | Server 0, with 1 dead | Server 3, with 1 dead | All 16 |
|---|---|---|---|---|
| Lowest completed share of the offered rate while it was down | 81% | 0% | 64% | 0% |
| To `serving` in the log | 0.51 s | 0.42 s | 0.90 s | 0.81 to **1.82 s**; eight over 1 s |
| To 90% of the offered rate, in 0.5 s windows | Already above | 1.3 s | 0.8 s | 1.3 s |
| Later dips | | To 65%, 7 s after the start | | To 80%, 10 s after the start |

Servers 0 and 1 hold the two copies of the root, so without both, every path waits. The generators completed 28,700 of the
30,000 cross-server operations per second offered, and no answer was wrong. The 29,064 operations of `varve chaos` beside them were
linearizable. The fsck afterwards was stopped at 380 s, **without a result**.

On servers of 4 cores, an earlier version needed up to **1.26 s** to serve while a second server was dead. That was not repeated.

## Throughput

`climate` for 12 s on 16 servers of 4 cores with 20 million files, from 64 clients on 16 machines of 3 cores:

| Offered cross-server operations per second | 2,500 | 10,000 | 20,000 | 40,000 | 60,000 | 100,000 |
|---|---|---|---|---|---|---|
| p50 of a rename | 6 ms | 8 ms | 11 ms | 18 ms | 25 ms | 30 ms |
| Cross-server p99 | 25 ms | 29 ms | 41 ms | 60 ms | 406 ms | 83 ms |

A closed loop of 32,768 processes reached 257,000, 256,000 and 250,000, with a p99 of 162 to 187 ms. The limit is each server's one
event loop thread, which was busy 96% of the time. [The journal](../scale.md#what-limits-16-servers-of-4-cores) has the profile.

## Scaling out

Each server had its own machine, and each pair had a generator machine of 3 cores. The same machines formed several small
clusters, or one large one. The namespace was not populated.

```sh
varve bench climate --threads 2 --clients 2 --processes 12288 --warm-up 3 --duration 20 --start-at TIME   # on each generator
```

| Thousands of cross-server operations per second | 4 servers | 16 | 32 | 64 | 64 against 16 |
|---|---|---|---|---|---|
| 2 cores each | 75 to 97 in eight runs | 242, 243, 251, 227 | 404 | 696 | 2.9 times |
| 4 cores each | | 327, 341, 324, 334 | | 1,001 | 3.02 times |

![Rate against the count of servers](images/scaling.svg)

These are closed loops: on 4 cores the p99 was 483 to 737 ms. With more than 16 servers, `--project-stripe-count` gave the
32 busiest projects' directories a stripe on every server. **With the default of 16 stripes, 64 servers of 2 cores reached 613,000, or 2.5 times.**
That run and the one on 32 servers predate the spreading of single directories, which did not change the rate of 64.

A job costs the same work at every size, because its own directories have at most 16 stripes. But a server of 64 has four times the
connections, and the slowest machine sets the rate. Beyond 16 servers, a busy server therefore pauses longer between
iterations, up to 24 ms with 64, and new stripes avoid servers for which many transactions wait.

## Congestion

Servers and clients share a network, so a burst that saturates it also breaks the servers' links, and transactions abort. Clients
then [back off](../client-overload.md#the-timers-at-184bbd76). On one machine, nine generators started 120,000 jobs at once from 9,000 clients,
three times the lab's count, with `tc tbf` limiting all packets together:

```sh
varve bench job-start --clients 1000 --processes 13333 --threads 1 --start-at TIME   # each generator
```

| Packets per second | Seconds until the last job had started |
|---|---|
| Unlimited | 13 |
| 200,000, with a queue of 100 ms | 54, 66, 63 |
| 100,000, or 11 per client | **Not within 90 s** |

The network must carry the clients' TLS handshakes, because an attempt that times out causes no backoff. Below that, the cluster
commits almost nothing until callers give up.

## Sizing

| Resource of a metadata server | Allow |
|---|---|
| Store | 46 bytes per empty file with the generator's names, which compress well. Allow 150 for other names and compaction (an estimate) |
| Log | 1 GiB with the reserve, on a device with a fast `fdatasync` |
| Memory | 1.5 GiB plus `--store-cache-mib`. The default suited 125 million files; see `varve mds --help` |
| Cores | 4. One thread serves requests, so faster cores help more than further ones |
| Rate | About 100,000 creates, or 16,000 cross-server operations of `climate`, per second at saturation |
| Open files | One per client and peer, plus one per 32 MiB of store |

## Towards 256 servers and 30,000 clients

This section is extrapolated.

- **The format** allows 128 metadata servers. 256 need a wider server set and inode number.
- **Peer packets.** Every pair of servers has a connection, so at a fixed rate per server each packet carries a 17th of what it does
  with 16. A saturated server would pause up to 120 ms between iterations, and a cross-server operation waits for about
  two. Keeping a job's directories within one group of servers would avoid this; Varve does not.
- **Client packets.** 30,000 clients cannot batch. The whole 30-minute load from such clients is about 31,000 requests, or 93,000 packets, per
  second and server. That saturates the measured network, but not Ethernet.
- **Leases.** A server tracks 250,000 cached entries, or 8 per client. Beyond that, path walks cost more round trips.
- **Restarts.** A restarted server must complete 30,000 TLS handshakes, ten times as many as measured, through a listen backlog of
  8,192. Expect the 2 s target to be missed.
- **Hot directories.** A single directory stays on one server, and the default striped one on 16.
