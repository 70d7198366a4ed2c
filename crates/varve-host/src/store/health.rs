//! What this process has learned about the damage of one store. A restart forgets it, so a read
//! error that was transient leaves no trace.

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
