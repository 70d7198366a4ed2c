//! Keeps other clients' truncations from restarting one call without end.

use std::time::Duration;

use varve_proto::{DataEpoch, DataState, FileHold};

use super::home::FileHome;

/// The first deferral. Each further one is twice as long, up to the home's limit.
const MIN_DEFERRAL: Duration = Duration::from_millis(20);
const MAX_DOUBLING_COUNT: u32 = 8;

/// Belongs to one retry loop.
#[derive(Default)]
pub(super) struct StarvationGuard {
    /// The loop is itself a truncation.
    is_truncation: bool,
    /// That of the latest truncation in the previous attempt.
    known_epoch: Option<DataEpoch>,
    interruption_count: u32,
}

impl StarvationGuard {
    pub(super) fn for_truncation() -> Self {
        Self { is_truncation: true, ..Self::default() }
    }

    /// Records an attempt on `data`, and returns whether a truncation has followed the previous one.
    /// From the second such attempt on, the home defers truncations.
    pub(super) async fn record_attempt(&mut self, home: FileHome<'_>, data: &DataState) -> bool {
        let epoch = data.truncations.last().map(|it| it.epoch).unwrap_or_default();
        if self.known_epoch.replace(epoch).is_none_or(|known_epoch| known_epoch == epoch) {
            return false;
        }
        if let Some(doubling_count) = self.interruption_count.checked_sub(1) {
            let duration = MIN_DEFERRAL * (1 << doubling_count.min(MAX_DOUBLING_COUNT));
            let hold = FileHold::DeferTruncations { duration, is_truncation: self.is_truncation };
            // After an error, the attempt merely has no protection.
            let _ = Box::pin(home.hold_file(hold)).await;
        }
        self.interruption_count += 1;
        true
    }
}
