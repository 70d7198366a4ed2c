//! Recognizes a client that keeps writing at the end of a file, as to a log. It affects only speed.

use std::time::Duration;

use varve_proto::MonotonicTime;

/// A longer pause ends a streak.
const MAX_WRITE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct AppendStreak {
    length: u32,
    last_write_time: MonotonicTime,
}

impl AppendStreak {
    pub(crate) fn get_length(&self, now: MonotonicTime) -> u32 {
        if now - self.last_write_time < MAX_WRITE_INTERVAL { self.length } else { 0 }
    }

    pub(crate) fn record_write(&mut self, is_append: bool, now: MonotonicTime) {
        self.length = if is_append { self.get_length(now).saturating_add(1) } else { 0 };
        self.last_write_time = now;
    }
}
