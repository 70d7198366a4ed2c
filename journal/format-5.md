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

**Snapshot epochs** follow the value of an entry, inode or stripe, and live in the cache's slot. A field among `ReservedFields` was the first plan: it would have cost an allocation
per inode once a snapshot exists, would have travelled in `PutInode`, and entries had no room for it. Epoch 0 takes no byte, so nothing migrates.

**Converters and live types.** Copying the leaf types into the converters protects little: formats 3 to 5 store the same `Sharing`, `Truncation` or `Permissions` without
any converter, in values that may never be written again. So the converters got their own forms of the leaves that quotas and ACLs may change, inodes and stripes got
`StoredPermissions`, and the real guard is `disk_schema.rs`. It asks each stored type's decoder for its structure, through every enum variant, and refuses to drop a saved line even
with `VARVE_SAVE_FIXTURE`. Goldens of chosen values had missed 2 of format 4's 17 actions, 8 of 13 outputs and most `DataField`s, and those of format 5 are regenerated freely.
The same test on 613eebc differs only by appended variants, the map's version, equal encodings under new names, and `TimeOffsets` (16 to 32 bits, both varints).
`serde-reflection` was rejected from its documentation: it needs a call per enum, and ours are private.

**Transaction records and `ChangeOutput` stay one type** for disks and messages, pinned as disk types. The coordinator encodes a record once for its log and all participants, which log the
received bytes; a wire form would add an encoding on each of them. A second `ChangeOutput` would copy 13 variants and two conversions, for a type that can gain variants as it is.
The price: a new field needs a new variant.
