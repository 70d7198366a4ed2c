# The metadata server's threads and connections

**Problem.** A server has about 10 µs per client operation at the target rate. One small socket
write and read cost 8 to 10 µs, and waking another core can cost more. Nothing may be paid per operation.

## One thread for the state machine and its sockets

| Option | Verdict |
|---|---|
| A tokio task per connection, with channels to the state machine | Not built: two wake-ups per frame |
| All on one tokio thread | Not built: 3,000 TLS handshakes after a restart would run between requests |
| `mio` for established sockets, tokio on other threads for handshakes | Chosen. A finished connection moves over with its TLS state |

Under load, an iteration is followed by a sleep of up to 1 ms, in proportion to its socket calls. A
sleeping thread, unlike one in `epoll_wait`, costs senders no wake-up. The first constants were
estimated from the cost of a socket call. An attempt to tune them failed: with the machine at a load
average of 55 to 85, one setting gave 69 and then 200 µs of CPU per operation.

A profile on that machine put a third of the servers' samples in the log thread, mostly in context
switches inside `fdatasync`. `crossbeam-channel` also called `sched_yield` before each sleep (2% of
samples), so the log thread now uses the standard channel. `O_DIRECT` took 48 to 125 µs of CPU per
commit against 64 to 133 µs, and won five of six pairs. It was not adopted: the gain is about 2% of a
core, and not every file system supports it.

## Who dials

A restarted server must be connected within milliseconds, so both sides have to act. If both dial,
two connections cross, and each side may keep the one that the other closes. A tie-break by index
converges, but still breaks a working connection, which sends its transactions into recovery. So only
the higher index dials, which also lets an added server connect before the others know of it. The
lower one asks it to, with a handshake that it closes at once.

In a restart with 1,000 clients, the server then still waited its whole 250 ms for silent peers. Their
handshakes shared a queue with the clients', which is the likely cause. Peers now offer an ALPN name,
which the server sees in the first packet, and all other handshakes run on separate threads.

## Restart time

Replay reads each key that it modifies from the store, one after another. Sixteen threads now decode
the log ahead of it and fetch those keys in batches. One server, 1.5 million files, cold page cache,
the same disk image for both versions, run alternately at a load average of about 80 on 32 cores:

| Log | Sequential reads | With prefetch |
|---|---|---|
| 41 MB, mostly creates | 1.13, 0.96 s | 1.09, 1.07 s |
| 50 MB, unlinks of stored files | 8.2, 6.5, 5.7 s | 6.4, 5.5, 2.5 s |

The guess that reads dominate was only half right. With creates, replay is bound by CPU, and 37% of
its samples were the kernel zeroing new pages. The figures are inflated by the load, but a full 48 MiB
log was not shown to replay within 1 s. The time between checkpoints therefore went from 20 s to 4 s,
which at 60,000 cross-server operations per second should leave about 12 MB. A lower byte limit would
bound replay at peak load too, at the price of more compaction exactly when CPU is scarce.

Small batches are padded to 4 KiB, so a lightly loaded server could fill hundreds of megabytes of
segments with few record bytes. The runtime requests a checkpoint after 64 MiB of segment space.

One run of `varve fault-run restart` at a load average above 100, before peers' handshakes had their
own threads: 5,406 transactions in doubt, 3.1 MB replayed in 292 ms, first answer after 0.64 s, and
90% of the rate after 2.83 s. The machine sustained only 23,000 of the offered 60,000 operations per second.
