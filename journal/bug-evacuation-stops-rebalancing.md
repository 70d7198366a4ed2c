# An added server stayed empty while a slow one was evacuated

**Found by** a tester of the latency work, a model.

**Symptom.** With the domains a, a, b, b, c and the last server evacuated, an added server had 1 of 63 copies after 690 s.

**Cause.** The search for a better placement ran only while every target of every shard was an eligible member.

**Fix.** An evacuated follower, and a standby beside a full set, count as settled. The search balances the state after the server's return: it counts that server's load, and not its substitutes'. So an evacuation alone moves nothing, and its end undoes nothing.

**Not moved:** a shard with a standby. The leader counts only targets as replacements, so the slow server would rejoin for the whole copy. Those shards move after its return or release, which takes at most 10 minutes.

**Checked for the same mistake.** A dead or flapping server also stops the search, but only until its copies are rebuilt, which is more urgent.

**A related lead, confirmed.** At a broken link between an evacuated server and a healthy one with a higher index, the healthy one yielded, and so two servers were out of use. The evacuated end now yields.

**Tests.** `added_server_gets_its_share_during_an_evacuation` and `evacuated_end_of_a_broken_link_yields` (`varve-replica`).

**Cost.** None.
