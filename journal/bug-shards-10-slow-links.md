# shards-10: slow links stop commits, and cause recoveries and changes of the map

**Found by** the simulator's overload scenarios: [admission.md](admission.md) has the runs.

**Open, with no new attempt.** Nothing is lost, and no answer is wrong.

**Expected failure.** `slow_network_costs_only_waiting_at_the_default_size`. It has the mark of a race, because any change of timing gives its one seed another history.
