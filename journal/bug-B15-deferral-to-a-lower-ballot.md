# B15: two proposers deferred to each other after a restart

**Found by** a review of recovery, a model. It was never seen in a run.

**Cause.** A shard sent a ballot and restarted before it had logged its own promise. It then deferred to a lower ballot, whose proposer deferred to the lost one.
The transaction kept its locks for up to 12 s.

**Fix.** A deferring shard polls its peers. If a rejection names its own, higher ballot, the deferral ends.

**Test.** `deferral_ends_when_a_peer_reports_a_higher_ballot_of_an_earlier_incarnation`.
