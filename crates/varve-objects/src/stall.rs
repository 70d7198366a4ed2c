//! Notices a journal that has stopped committing, while the server itself still answers.

use std::time::Duration;

/// A saturated disk can exceed this, so the driver ignores a stall while the disk is busy.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct StallDetector {
    /// The position in the latest sample, and the time since which it has not changed.
    last_change: Option<(u64, Duration)>,
}

impl StallDetector {
    /// `durable_position` is the journal's, or `None` while no write is waiting. Returns whether
    /// the disk is stalled.
    pub(crate) fn add_sample(&mut self, durable_position: Option<u64>, now: Duration) -> bool {
        if self.last_change.map(|(known, _)| known) != durable_position {
            self.last_change = durable_position.map(|durable_position| (durable_position, now));
        }
        self.last_change.is_some_and(|(_, time)| now >= time + STALL_TIMEOUT)
    }
}
