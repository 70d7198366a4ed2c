# Direct acknowledgements

## Problem

With three replicas, a rename took eight hops. Twice, a leader waited for its followers' acknowledgements and only then sent the record or the vote.
Each hop also waits for the receiver's next iteration, so it costs milliseconds under load.

## Options

| Option | Result |
|---|---|
| Participants act on a record before it is durable | An earlier experiment on separate machines lowered the median of changes from 66 to 45 ms. One change of leader then gave 53 of 100 generators a wrong answer: recovery infers from a participant's record that the coordinator has it. Rules that repair this keep keys locked while the coordinator's shard is down |
| Replicas report to the receiver, which holds the message | **Chosen.** The same six hops, and no change to recovery. It costs three reports per batch and receiving server |

[`direct_ack.rs`](../crates/varve-host/src/direct_ack.rs) has the rules. A receiver evaluates the condition that the leader would, on the same
acknowledgements. A follower that starts to join after the stamp must acknowledge the whole log up to then, so the stamp cannot miss a later member.

- A follower learns the receivers from a request that shares the packet of its batch. An idle shard sends no report.
- The leader's announcement is needed only if a report is lost. It waits up to 10 ms for another frame. Because it keeps its position in the
  connection's queue, it also orders the later frames.
- Each frame carries its whole stamp, about 40 bytes. Sending the members only when they change would need state per link, and was not tried.
- A shard without followers sends nothing early, because that saves no hop.
- Recovery messages and confirmations still wait on the sender. A record or vote may now overtake them, as outcomes always could.

## Evidence of correctness

The simulator's audit counted a record as durable when its leader did. A receiver now knows that earlier, so the audit also extends a shard's
durable log at each delivery, and every later leader must have those records. 4,500 seeds with replicas, 750 with administration and 1,500
with storage faults passed, and so did the unchanged overload and failover tests. No seed found a bug in this change.

Each of the eight bugs in `seeded-direct-ack-bugs.toml` fails a test. Those for another epoch and for the order of held frames have only unit
tests of the receiver: a new leader usually ends the link before such a report can arrive. Whether random seeds catch the eight was not measured.

The first test of the hop count divided a rename's time by an added latency, and got 6 instead of 4. The simulator draws each latency from one to
two times its setting, so the test was wrong. Its replacements block a follower's acknowledgements to its leader.

## One machine

16 servers with 64 shards and the generator on 32 virtual cores, with an empty namespace. Three alternating runs of the change and its parent, in the order shown.
Other guests took about four cores during the first pair. No answer was wrong, and fsck was clean. The benchmark took about 6 core-hours.

| Workload | Figure | 8 hops | 6 hops |
|---|---|---|---|
| `link`, one caller | p50, ms | 2.00, 1.91, 1.82 | 1.86, 1.54, 1.70 |
| `climate` at 60,000 per second | p50 of rename, ms | 19.6, 10.8, 10.2 | 17.3, 9.2, 8.4 |
| | p99, ms | 44.8, 20.6, 16.5 | 34.8, 17.5, 12.7 |
| | TCP segments, millions | 6.75, 7.15, 7.34 | 6.88, 7.26, 7.34 |
| `climate`, closed loop of 4,096 processes | Thousands per second | 117, 160, 163 | 116, 161, 159 |
| The same with 12,288 | Thousands per second | 152, 206, 181 | 182, 191, 210 |
| | p99, ms | 118, 90, 96 | 91, 81, 81 |

The median falls by 11% for one caller and by 15% at the fixed rate. Under load, the reports add under 2% to the packets. The peak rate does not change
beyond the spread, although it had seemed to be limited by latency: here the event loops are short of CPU time.

## Separate machines

Both versions were built with `opt-level=2` and no LTO, and each run had a new cluster. The network is tunnelled, with a round trip of about 2 ms,
and the machines' speeds vary. The two set-ups took just under 30 core-hours.

**Six servers of 2 cores**, and one generator with 24 clients and 1,024 processes. Three alternating runs. No answer was wrong, and no call failed.

| Workload | Figure | 8 hops | 6 hops |
|---|---|---|---|
| `link`, one caller | p50, ms | 12.5, 14.5, 15.7 | 11.9, 11.3, 15.0 |
| `climate` at 8,000 per second | p50 of rename, ms | 39.7, 41.5, 40.7 | 34.0, 33.8, 35.8 |
| | p99, ms | 86, 87, 86 | 81, 76, 79 |

The median under load falls by 16%, not by the 25% that the hop count suggests. The ranges for one caller overlap. A closed loop
gave no report with either version, probably because it outlasted the script's timeout.

**16 servers of 4 cores**, and 40 generators. Most generators' reports were lost, because the machines were released before the copy
of the results was checked. The rest supports no claim about latency at this load.

| Workload | Figure | 8 hops | 6 hops |
|---|---|---|---|
| `link`, one caller | p50, ms | 14.5, 16.5 (beside other generators' set-up), 21.0 | 10.8 |
| `climate` at 60,000 per second, 3,000 clients | p50 of rename / p99 of the median generator, ms | Lost | 65 / 145 |
| | A server's CPU time, % of a core | 100, 96, 99 | 105, 102, 103 |
| | Its machine's TCP segments, with the tunnel's, thousands per second | 103, 90, 105 | 111, 105, 107 |
| Closed loop of 16,000 processes | Thousands per second | 122 | 121 |
| | p50 of rename / p99, ms | 92 / 174 | 84 / 182 |
| | A server's CPU time, % of a core | 125, 134, 132 | 138, 142, 140 |

## Decision

Kept: about 15% less median latency at a fixed rate and the same peak rate, for 4 to 6% more CPU time on separate servers.
