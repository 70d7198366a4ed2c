# shards-7: a hung store volume caused no failover, and a handover without a quorum stopped a shard

**Found by** a tester of the metadata servers, a model.

**How it showed.** With `--log-dir` and a frozen store volume, a server kept its shards, received further ones, and calls failed while
`status` was healthy. With three of six servers down, a shard whose members were all up lost its leader.

**Cause.** Only the log's writes were timed. And a leader stopped for its successor without checking that the map could change.

**Fix.** If the stores have their own volume, the server syncs one byte there twice per second. While that takes over 2 s, it counts as
slow, so it hands over and leaves its sets. A leader chooses a successor only while both hear a quorum of connected voters. A quorum that is
lost during the few milliseconds of the handover itself still leaves the shard waiting for it: the leader cannot resume, because the
successor's proposal may yet be chosen.

**Test.** `server_whose_store_volume_hangs_beside_a_working_log_gives_up_its_shards` (`failover`) and
`leader_without_a_quorum_of_voters_does_not_hand_over` (`varve-replica`).

**A regression,** found by `server_that_is_cut_off_from_some_peers_yields_and_fails_no_call`: a leader that heard no quorum itself kept its shard, and could
record no watermark. Such a leader now hands over to a member that hears a quorum (`leader_of_a_set_of_two_that_reaches_no_recorder_hands_over`).
