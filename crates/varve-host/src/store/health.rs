//! What this process has learned about the damage of one store. A restart forgets it, so a read
//! error that was transient leaves no trace.
//!
//! A damaged store stays in use and in the in-sync set, until a copy replaces it. Replicas that are
//! damaged in different key ranges repair each other. A bad block hides its key range in all tables of
//! that store. A damaged index or footer, or a missing or truncated file, hides the range of the whole
//! table. A read error counts as a bad block.
//!
//! The tables of the latest checkpoints span all keys, and are equal on the replicas until they are
//! compacted. A server fetches such a file from a replica that has it intact, verifies it in
//! `store/table-check/`, and overwrites its own. If the ID near the end of the damaged file is gone, it
//! asks for a file of the same size and first key. RocksDB reads no block of a wrong one. A store whose
//! newest table is unreadable at a start writes no checkpoint, and supplies no keys, until that table
//! is restored.
//!
//! | Damage | With replicas | Without |
//! |---|---|---|
//! | A table file | The shard moves to an intact copy. If all are damaged, calls that need the block wait up to 5 s for a repair, and then fail with `EIO` until one is done | Calls that need the block fail with `EIO`. The store is no longer compacted, so its reads slow down over time |
//! | The checkpoint's state, or a key that a transaction in doubt needs | Another replica leads, and the server's other shards go on | The server exits |
//! | Another key that the log's replay needs | The same. If it is corrupt on all, it gives `EIO` | It gives `EIO`. After a read error, the server exits |
//! | RocksDB's manifest: wrong bytes, zeros before later records, a read error or a missing file | The server moves its stores to `store/damaged-N/` and copies all its replicas. Delete that directory once `varve status --check` succeeds | The server exits |
//! | Batches or segments of the log, or read errors in up to 256 of its blocks | The server erases unreadable blocks, skips the batches, and copies each replica that may have had records in them | The server exits |
//! | The log's `header` | The server restores it from `identity.toml` | The same |
//! | Both blocks of `start`, more read errors in the log, or `identity.toml` | The server exits. Empty its directory, run `varve format` and start it | The server exits |
//!
//! The server has replicas only if both its cluster file and the latest readable cluster map in its log
//! say so. It erases no block unless it can read such a map.

use varve_proto::MonotonicTime;
use varve_replica::StoreCondition;

#[derive(Default)]
pub(crate) struct StoreHealth {
    /// When a read of the store first failed.
    pub(crate) damage_time: Option<MonotonicTime>,
    pub(crate) has_lost_ranges: bool,
    /// The latest `GroupEntry::pending_verification` since which the whole store has been read.
    pub(crate) verified_version: Option<u64>,
    /// The latest `ReplicationRequest::VerifyStore` since which it has.
    pub(crate) verified_request: Option<u64>,
    /// The latest repair found keys that no member can read.
    pub(crate) is_beyond_repair: bool,
    /// The checkpoint's state was unreadable at the start. Until its table is restored, the store gets
    /// no further checkpoint, and is no source of a copy.
    pub(crate) is_position_unverified: bool,
    /// The replica counts as empty until a copy replaces it. The store gets no further checkpoint.
    pub(crate) is_unusable: bool,
}

impl StoreHealth {
    pub(crate) fn lacks_keys(&self) -> bool {
        self.damage_time.is_some() || self.has_lost_ranges
    }

    /// Returns whether the store is known to hold the checkpoint at its replica's base.
    pub(crate) fn has_known_position(&self) -> bool {
        !self.is_unusable && !self.is_position_unverified
    }

    pub(crate) fn get_condition(&self) -> StoreCondition {
        if self.damage_time.is_some() || self.is_unusable {
            StoreCondition::Damaged
        } else if self.has_lost_ranges {
            StoreCondition::Incomplete
        } else {
            StoreCondition::Intact
        }
    }
}
