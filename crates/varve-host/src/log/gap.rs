//! Decides which shards have lost no record in the damaged batches of the physical log.

use std::collections::BTreeMap;

use varve_proto::{LogPosition, ShardId};
use varve_txn::coverage::record_mark;

/// The latest damaged part of the physical log, and what the later entries prove about it.
pub(super) struct LogGap {
    pub(super) position: LogPosition,
    /// For each shard, the logical position from which its log is certainly unaffected.
    intact_positions: BTreeMap<ShardId, LogPosition>,
    /// The same for all earlier gaps together. `None` if this is the first.
    earlier_positions: Option<BTreeMap<ShardId, LogPosition>>,
}

impl LogGap {
    pub(super) fn new(position: LogPosition, previous: Option<Self>) -> Self {
        record_mark("log_gap_skipped");
        let earlier_positions = previous.map(|gap| gap.intact_positions);
        Self { position, intact_positions: BTreeMap::new(), earlier_positions }
    }

    /// Returns whether the log of `shard` is certainly complete from `checkpoint` on.
    pub(super) fn is_log_intact(&self, shard: ShardId, checkpoint: LogPosition) -> bool {
        self.intact_positions.get(&shard).is_some_and(|&position| position <= checkpoint)
    }

    /// `is_continuation` states that the entry at `position` extends the shard's log within an epoch.
    pub(super) fn record_entry(
        &mut self,
        shard: ShardId,
        position: LogPosition,
        is_continuation: bool,
    ) {
        // If the first entry after the gap is a continuation, the gap held no record of the shard.
        let earlier = self.earlier_positions.as_ref();
        let inherited = earlier.map_or(Some(LogPosition(0)), |it| it.get(&shard).copied());
        let first_position = inherited.filter(|_| is_continuation).unwrap_or(position);
        let intact_position = self.intact_positions.entry(shard).or_insert(first_position);
        *intact_position = position.min(*intact_position);
    }
}
