# Format 2 of stored values

## Problem

Format 1 is the declaration order of Rust types. Coherent files change `DataState`, and data groups, inline contents,
checksums, project IDs, ACLs and per-directory replica counts will each add a field. An inode is also embedded in log
records and in the unsettled transactions of a checkpoint, and a killed server has all three.

## Options

| Option | Cost | Chosen |
|---|---|---|
| Rewrite the store at the upgrade | A pass over 125 million files per server, with twice the space, and the log still needs the old types | No |
| A version byte before each value and record | Frozen copies of `LogRecord`, `Step`, `Action` and `Repair`. A reader that calls `decode_value` directly still compiles, and misreads | No |
| Fixed fields for every planned feature | Fields that no code reads, with guessed types, and a byte each in 2 billion inodes | No |
| A third value of an existing tag, followed by a list of optional fields | One frozen type, `DataState` | Yes |

An inode's `Option` tag and a stripe's `bool` are 0 or 1 in format 1. The value 2 introduces the list. Because this is
in the types' own `Deserialize`, the log, the checkpoint, fsck and `varve log dump` read both formats with no change.
An inode without optional fields has the same bytes as before.

| Planned feature | Where it goes |
|---|---|
| Inline contents, their checksum, a file's project ID and ACL | Variants of `InodeField` |
| A directory's project ID, ACLs, replica count and data stripe count | Variants of `StripeField`, set by a new `Action` beside `CreateDirectory` |
| Data groups | `DataStripe`, whose format 1 meaning is frozen in `schema/format1.rs` |

All other stored enums are append-only. `varve-core/tests/format1.rs` decodes 43 records that the format 1 encoder
wrote, one for each variant.

## Sessions

Format 1 cloned every session into each checkpoint, on the event loop. Each now has its own key, written only if it
changed. A format 1 checkpoint's sessions are loaded as changed, so the next checkpoint moves them atomically.

## Damaged records

A record that decoded but could not be applied aborted every start. Replay now checks what `apply_action` asserts, and
fails with the position and the transaction. With overflow checks on, a stripe whose stored `entry_count` was too low
would have made a valid unlink such a record, so validation refuses it with `EIO` first.

`compute_state_digest` hashes a checkpoint's logical state. With replicas, the simulator compares it between replicas,
and with the result of replaying the log from the previous checkpoint.
