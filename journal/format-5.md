# Format 5

**Requests.** `Change` has one `Link`, `Remove` and `Rename`. Saved requests, their signatures and the digests in stored replies all covered the old encoding, so
`saved_change.rs` keeps that encoding as a form of its own, and appends what it cannot express. The client computes the digest: a shard would have to encode
each request again, and would depend on the wire form of `DataChange`. It costs 8 bytes per request. An image of version 4 checks 45 requests.

**Versions.** An appended variant was unsafe: an old replica took it for damage. `LogRecord::ActiveVersion` now precedes any such record, and the map and the checkpoint
start with their version. Nothing raises it above 5 yet. Transaction records stay one type for peers and logs, because a participant logs the bytes that it receives.

**Replay** loads the old value of each inode, stripe and entry that it replaces. A key that a damaged table hides loads as absent, so `put_value` still writes its removal.

**A marginal test.** `slow_network_costs_only_waiting_at_the_default_size` had a margin of 0.5% for seed 3 (3,194 bytes per operation against 3,210), and the step of names-19 made that
3,217 against 3,187. Its 3-second reference varies from 2,460 to 2,970 bytes with the phase of the checkpoints. Bytes by message type showed up to 240 KB/s of ballots in the slow window,
of 2,500 KB/s: each server rewrites the map 11 s after its start, and each promise carried the whole map. A promise now omits a vote that the proposer has.
The test passes again with its limits and seeds; its reference still depends on that phase.
A table of the members' incarnations was a wrong guess: each replica has its own.
