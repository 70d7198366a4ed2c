//! The units of an object, as the copies of a stripe compare and exchange them.

use serde::{Deserialize, Serialize};

use crate::{ClientId, DataEpoch, ObjectRange, STRIPE_UNIT_BYTES};

/// Identifies the contents of one unit: copies with equal stamps have equal bytes. The default is
/// that of a hole. Part of the disk format.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UnitStamp {
    /// That of the latest write. `None` for a torn or converted unit, whose `counter` is unique.
    pub epoch: Option<DataEpoch>,
    /// Grows with each write of an epoch, which has one primary in one incarnation.
    pub counter: u64,
    /// The end of the unit's highest write, lowered by truncations.
    pub length: u32,
}

impl UnitStamp {
    /// Returns whether a unit with this stamp includes the primary's unit with `stamp`. Only the
    /// stamps of the current `epoch` are ordered: an earlier one may be from another primary.
    pub fn covers_stamp(self, stamp: Self, epoch: DataEpoch) -> bool {
        self == stamp || (self > stamp && self.epoch == Some(epoch))
    }
}

/// The stamps of one unit before and after a write. They are equal if it was not applied.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StampChange {
    pub previous: UnitStamp,
    pub current: UnitStamp,
}

/// Identifies one of a client's writes to one unit, on any server and in any epoch. The client
/// reuses a slot, with a higher sequence, once it will not send the slot's write again.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WriteId {
    pub slot: u32,
    pub sequence: u64,
}

/// The position of a refused shared write among the overlapping ones, on one incarnation of a primary.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteTicket {
    pub number: u64,
    /// The server's uptime at the refusal, from which it measures the sender's delay.
    pub uptime: std::time::Duration,
}

/// One unit of one copy. Its bytes are the message's payload.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnitImage {
    pub index: u64,
    pub stamp: UnitStamp,
    /// The applied writes that their clients may send again.
    pub write_ids: Vec<(ClientId, WriteId)>,
    /// Sorted and disjoint. They omit holes and bad blocks.
    pub ranges: Vec<ObjectRange>,
    /// The object offset of the first block that is unreadable.
    pub bad_block_offset: Option<u64>,
    /// From [`crate::compute_payload_checksum`].
    pub checksum: u32,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnitSummary {
    pub index: u64,
    pub stamp: UnitStamp,
    /// As far as reads and the scrub have found.
    pub has_bad_blocks: bool,
}

/// Returns the indexes of the units that the sorted, non-empty `ranges` touch, in order.
pub fn list_unit_indexes(ranges: &[ObjectRange]) -> Vec<u64> {
    let list_range = |range: &ObjectRange| {
        range.offset / STRIPE_UNIT_BYTES..range.get_end().div_ceil(STRIPE_UNIT_BYTES)
    };
    let mut indexes: Vec<_> = ranges.iter().flat_map(list_range).collect();
    indexes.dedup();
    indexes
}
