# The client's CPU cost

All figures are from a 32-core virtual machine that other work kept at a load average of 50 to 110. Counts per operation
were steady between runs; times and rates were not, and varied up to sixfold. They need repeating on an idle machine.

## The library's own code

Goal: about 1 µs per call. `cargo bench -p varve-client` runs 256 callers on cached paths of depth 4 against mock
servers, without sockets, TLS or a task scheduler. Medians of nine, in two runs:

| Call | ns |
|---|---|
| stat | 664, 750 |
| unlink | 689, 781 |
| rename | 995, 1,158 |

The profile is flat: the path walk is about a third, and moving futures and results a tenth. In `varve bench stat` with
one client and 256 processes, the generator's whole user time was 1.4 to 2.3 µs per operation. In `climate` with 16 clients
it was 5 to 7.5 µs, in the same functions, so cache misses are the likely difference. Not tried: storing names inline in the
cache's entries, which would save one miss per path component.

## Frames

Without pacing, the kernel was 44% of the generator's profile in `climate` (4 servers, 16 clients, 1,024 processes).

| Option | Verdict |
|---|---|
| A minimum interval per connection | Rejected unbuilt: delays a second caller on an idle system by a timer tick |
| A budget of frames per thread | Rejected unbuilt: with two calls per connection there is nothing to batch, so it only caps the rate |
| Hold calls until they are a share of the unanswered ones, with a maximum delay | Chosen. It scales with the latency that exists anyway |

`climate`, closed loop, 4 servers, 16 clients, 2,048 processes, two alternating runs:

| Queued : unanswered, maximum delay | Writes per operation | Generator's system time, µs per operation |
|---|---|---|
| No pacing | 0.21, 0.21 | 3.0, 3.5 |
| 1 : 2, 2 ms (chosen) | 0.11, 0.12 | 2.3, 2.4 |
| 1 : 1, 2 ms | 0.10, 0.11 | 2.0, 2.8 |
| 1 : 1, 4 ms | 0.08, 0.09 | 2.3, 2.1 |

The mildest setting gives most of the gain. The cost is latency for a closed loop that has CPU to spare. One client, three
alternating runs, thousands of operations per second:

| Load | No pacing | Paced |
|---|---|---|
| stat, 16 processes | 36, 28, 48 | 34, 32, 26 |
| stat, 256 processes | 219, 181, 211 | 204, 176, 147 |
| climate, 64 processes | 16, 14, 21 | 12, 4, 25 |

Pacing lost seven of these nine pairs, so that cost is probably real, although the noise hides its size. No run showed a
gain in throughput either; the case for pacing is a machine whose cores are all busy with frames (`roofline.md`).
`max_frame_delay` of zero turns it off.

## Handshakes

We assumed that a handshake was cheap, until 1,000 clients took seconds to return to a restarted server. `rcgen` generates
P-384 keys by default, `rustls` prefers P-384 for the key exchange, and `ring` has only generic code for that curve. Both
were changed together, to P-256 and X25519. All clients ran on one thread; three restarts each:

| | P-384 | P-256 and X25519 |
|---|---|---|
| Client CPU per connection, with any timed-out attempts | 5.2 ms | 0.44 ms |
| Server's uptime when the last of 64 clients has an answer | 117, 365, 401 ms | 75, 124, 124 ms |
| The same, 1,000 clients | 6,214, 4,098, 4,215 ms | 386, 532, 412 ms |

1,000 unused clients hold no socket and take 7 MB. With 4,000 idle connections, they took 65 MB and under 3 ms of CPU in 3 s.
