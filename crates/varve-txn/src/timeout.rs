//! The age at which a transaction counts as failed although its participants are reachable.

use std::time::Duration;

use varve_proto::MonotonicTime;

/// The timeout is at least this multiple of the recent commit latency, so load starts no recovery.
const LATENCY_FACTOR: u32 = 10;

pub(crate) struct DecisionTimeout {
    minimum: Duration,
    previous_mean_latency: Duration,
    /// The commits since `window_start`. A window lasts a quarter of the timeout.
    window_start: MonotonicTime,
    latency_sum: Duration,
    commit_count: u32,
}

impl DecisionTimeout {
    pub(crate) fn new(minimum: Duration) -> Self {
        Self {
            minimum,
            previous_mean_latency: Duration::ZERO,
            window_start: MonotonicTime::default(),
            latency_sum: Duration::ZERO,
            commit_count: 0,
        }
    }

    /// `latency` must not include a recovery, or each timeout would raise the next.
    #[inline]
    pub(crate) fn record_commit(&mut self, latency: Duration) {
        self.latency_sum += latency;
        self.commit_count += 1;
    }

    fn get_mean_latency(&self) -> Duration {
        self.latency_sum / self.commit_count.max(1)
    }

    pub(crate) fn get_value(&self) -> Duration {
        self.minimum.max(self.get_mean_latency().max(self.previous_mean_latency) * LATENCY_FACTOR)
    }

    pub(crate) fn advance_window(&mut self, now: MonotonicTime) {
        let (age, window) = (now - self.window_start, self.get_value() / 4);
        if age >= window {
            let is_recent = age < window * 2;
            let previous_mean_latency =
                if is_recent { self.get_mean_latency() } else { Duration::ZERO };
            *self = Self { previous_mean_latency, window_start: now, ..Self::new(self.minimum) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeout_follows_the_recent_commit_latency() {
        let mut timeout = DecisionTimeout::new(Duration::from_secs(1));
        let mut now = MonotonicTime::default();
        let values = [Some(20), Some(400), None].map(|latency| {
            for _ in 0..100 {
                now = now + Duration::from_millis(40);
                timeout.advance_window(now);
                latency.into_iter().for_each(|it| timeout.record_commit(Duration::from_millis(it)));
            }
            timeout.get_value()
        });
        assert_eq!(values, [1, 4, 1].map(Duration::from_secs));
    }
}
