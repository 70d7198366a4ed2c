# shards-10: slow links stop commits, and cause recoveries and changes of the map

**Found by** the simulator's overload scenarios: [admission.md](admission.md) has the runs.

**Causes,** from the queues and the use of each link in steps of 250 ms:

1. The event loop sent each peer a packet every 4 ms, however little it committed. That took 25% to 30% of a link with a quarter of its capacity.
2. A client trusts a long round trip only after several samples, because a pause gives one too. It has one sample per reply, and a congested shard
   withholds its replies. So the incoming queues of the root's servers reached 860 ms before clients slowed down.
3. A client that had learned of the congestion still sent its next packet at once.

**Fix.** The period follows the link's delay. The server reports that delay, without waiting for a reply, and the report starts the client's pause.
Servers with few clients report nothing: their delay may be that of their peers' links.

| Variant, seed 1 | `slow-network`: rate of each half; recoveries | One link at an eighth: the same; map changes |
|---|---|---|
| Before | 5,400 and 12,000; 3 | |
| Clients trust each sample | 11,000 and 11,800; 0 | |
| The longer period | 11,000 and 15,800; 0 | |
| That, and a report with each reply | 14,800 and 15,800; 0 | 4,100 and 7,700; 136; 8 |
| That, and a report at once | | 5,200 and 11,100; 1; 8 |
| That, and it starts a pause | | 7,500 and 10,600; 0; 0, but 1 to 5 in three other seeds |
| That, and pauses of up to 2 s from the report alone | 15,600 and 15,900; 0 | 11,100 and 9,600; 0; 0 |

**Tests.** `slow_network_costs_only_waiting_at_the_default_size`, with three seeds, and `very_slow_link_costs_only_waiting`.

**Still open.** At an eighth, 2 of 17 runs changed the map. In the one that was traced, the slow server lagged by over 800 ms and left two
in-sync sets. The test allows that as an expected failure. The longest call of `restarted-server` takes 0.5 to 0.6 s:
`restarted_server_fails_no_call` allows that, and requires the scenario's other conditions. Two ignored tests search for both failures, and found them at seeds 19 and 4.
One of the first 19 seeds also had only 97.7% of the usual rate after the slow link, instead of 98%. The flood of 300,000 processes was not attempted.

**Regression of the fix,** found by a tester, a model. In a cluster of two, a server took its peer's congested link for its own, and slowed its 600 clients to 1,400 creates per second.
A link delay now needs three connected peers. Test: `round_trip_to_few_peers_is_no_link_delay`.
