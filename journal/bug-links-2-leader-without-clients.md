# links-2: a leader that no client reached kept its shards

**Found by** a tester of the core, a model. Creates waited for the whole fault of 30 s, or failed with `EAGAIN`.

**Cause.** Only the links between servers decided a failover.

**Fix.** A client names an unreachable leader in its probes to other servers, which forward that. A server that two clients have named, and that has had no
frame from any client for 2 s, hands over its shards. It keeps its copies, so clients cannot reduce redundancy. Its shards return after a backoff,
because no client connects to a server that leads nothing.

**Limit.** A server that some client still reaches keeps its shards, since any other leader may be unreachable for that client. The others wait, as in any partition.

**Result.** The longest call of the tester's case took 3.3 s. No call failed.

**Test.** `leader_that_no_client_reaches_hands_over_and_keeps_its_copy`.
