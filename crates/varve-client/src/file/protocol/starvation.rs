//! Keeps other clients' truncations from restarting one call without end.

use std::time::Duration;

use varve_proto::{DataEpoch, DataState, FileGeneration, FileHold, MonotonicTime};

use super::owner_shard::OwnerShard;

/// Belongs to one retry loop.
#[derive(Default)]
pub struct StarvationGuard {
    /// The loop is itself a truncation.
    is_truncation: bool,
    /// The time of the first attempt, and the epoch of the latest truncation in the previous one.
    history: Option<(MonotonicTime, DataEpoch)>,
    was_interrupted: bool,
    /// The loop is a repair, which also needs one epoch while leases start theirs.
    is_repair: bool,
    previous_state: Option<(FileGeneration, DataEpoch)>,
}

impl StarvationGuard {
    pub(crate) fn for_truncation() -> Self {
        Self { is_truncation: true, ..Self::default() }
    }

    pub fn for_repair() -> Self {
        Self { is_repair: true, ..Self::default() }
    }

    /// Lets a truncation that others have interrupted pass a deferral of its own client. The steps
    /// between its attempts may have asked for that, and it would otherwise be outdated at its end.
    pub(crate) async fn claim_deferral(&self, owner_shard: OwnerShard<'_>) {
        if self.was_interrupted {
            let hold = FileHold::DeferTruncations { duration: Duration::ZERO, is_truncation: true };
            let _ = Box::pin(owner_shard.hold_file(hold)).await;
        }
    }

    /// Records an attempt on `data`, and returns whether a truncation has followed the previous one.
    /// For a repair, a new lease with a new epoch counts as one.
    /// From the second such attempt on, the owner shard defers truncations for twice the loop's age.
    pub async fn record_attempt(&mut self, owner_shard: OwnerShard<'_>, data: &DataState) -> bool {
        let epoch = data.fencing.truncations.last().map(|it| it.epoch).unwrap_or_default();
        let get_time = || owner_shard.engine.get_time();
        let (start_time, known_epoch) = self.history.get_or_insert_with(|| (get_time(), epoch));
        let previous_state =
            self.previous_state.replace((data.lease.generation, data.fencing.epoch));
        let has_new_lease = self.is_repair
            && previous_state.is_some_and(|(generation, epoch)| {
                generation != data.lease.generation && epoch != data.fencing.epoch
            });
        if std::mem::replace(known_epoch, epoch) == epoch && !has_new_lease {
            return false;
        }
        if std::mem::replace(&mut self.was_interrupted, true) {
            let duration = 2 * (get_time() - *start_time);
            let hold = FileHold::DeferTruncations { duration, is_truncation: self.is_truncation };
            // After an error, the attempt merely has no protection.
            let _ = Box::pin(owner_shard.hold_file(hold)).await;
        }
        true
    }
}
