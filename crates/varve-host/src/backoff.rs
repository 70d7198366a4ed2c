//! Delays between the attempts of something that keeps failing.

use std::time::Duration;

use varve_proto::MonotonicTime;

/// Failures are forgotten after this long without another.
const RESET_INTERVAL: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Default)]
pub(crate) struct Backoff {
    pub(crate) failure_count: u32,
    pub(crate) retry_time: MonotonicTime,
}

impl Backoff {
    /// Doubles the delay from `min_delay` up to `max_delay`, and returns it.
    pub(crate) fn record_failure(
        &mut self,
        now: MonotonicTime,
        min_delay: Duration,
        max_delay: Duration,
    ) -> Duration {
        if now - self.retry_time >= RESET_INTERVAL {
            self.failure_count = 0;
        }
        let delay =
            min_delay.saturating_mul(2u32.saturating_pow(self.failure_count)).min(max_delay);
        self.failure_count += 1;
        self.retry_time = now + delay;
        delay
    }
}
