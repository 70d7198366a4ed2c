# The latency changes together, against 0.3.0

fd55b8f8 against 88debb8e with the [divided period](commit-packets.md), alternately on one machine of 32 cores. The latter still had the [creates without a lease](requests-per-operation.md) and an outdated profile.
**The host was contended,** so only the counts and the rows for 200 ms compare reliably. Each cell has the three runs in order.

The delays come from a relay between network namespaces: 16 servers with 50,000 files, and 15 mounts with 200 processes that offer 300 per second with the lab run's reads, for 20 s per round trip. No call failed, and no answer was wrong. fsck did not run.

| | 0.3.0 | With the changes | Target |
|---|---|---|---|
| The virtual CPUs' wait for their host, s | 72, 501, 610 | 902, 415, 19 | |
| Clients' round trip of 200 ms: per second | 116, 115, 115 | **298, 299, 299** | 300 |
| The longest call, s | 5.1, 5.2, 5.5 | 2.4, **1.4, 1.6** | 2 |
| All round trips 5.4 ms: median rename, ms | 17.0, 19.3, 18.4 | Over 46, 18.7, 16.9 | 20 |
| The p99 of changes, ms | 45, 61, 70 | 442, 59, 37 | 40 |
| Median `mkdir`, ms | 36, 40, 39 | Over 38, 32, 30 | |
| Library, 16 servers, `climate=closed`, thousands per second | 191, 240, 123 | 102, 124, 213 | No loss |
| Its p99 at 100,000 offered, ms | 48, 1,270, 508 | 174, 281, 18 | No loss |
| `striped-mkdir=closed`, thousands per second | 59, 39, 65 | 48, 40, 70 | No loss |
| `climate` on 16 mounts, thousands per second | 11.7, 5.7, 4.2 | 7.1, 11.5, 10.6 | No loss |
| Warm `stat` loop; ten `ls -lR`, s, each in its quietest run | 3.1; 1.2 | 3.3; 1.7 | No loss |

At this low rate, 0.3.0 has no period of 4 ms and already meets the target for a rename. So the rows for 5.4 ms do not test the divided period, whose runs on separate machines missed both targets.

**These runs do not show that nothing else got worse.** The last five rows follow the host's load, `ls -lR` may be slower, and failover was not timed on real processes.
