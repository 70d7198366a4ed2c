//! A limit on concurrent work that follows the latency of that work.

use std::time::Duration;

use varve_proto::MonotonicTime;

/// The limit changes once per window. A window also lasts at least the previous median latency.
const MIN_WINDOW: Duration = Duration::from_millis(20);
/// A latency that stays high for this long near the minimum limit is not caused by load.
const UNLOADED_TIME: Duration = Duration::from_secs(10);
/// The limit doubles while each window's rate is at least this multiple of the previous one.
const RATE_GAIN: f64 = 1.1;
/// Otherwise it grows by this factor, to find out whether the rate can rise again.
const PROBE_FACTOR: f64 = 1.1;
/// A limit for which many requests wait gets a larger share of what it has in common with others.
const WAITING_COUNT_PER_INCREMENT: usize = 16;

pub(super) struct AdaptiveLimit {
    value: usize,
    minimum: usize,
    min_target_latency: Duration,
    /// The lowest median of a window.
    unloaded_latency: Option<Duration>,
    /// The median and the completions per second of the previous window.
    median_latency: Duration,
    rate: f64,
    /// Work that started earlier ran under a higher limit, so it says nothing about this one.
    decrease_time: MonotonicTime,
    /// Since when the latency has exceeded the target near the minimum limit, or `NEVER`.
    minimum_time: MonotonicTime,
    window_start: MonotonicTime,
    latencies: Vec<Duration>,
    peak_usage: usize,
    waiting_count: usize,
}

impl AdaptiveLimit {
    pub(super) fn new(value: usize, minimum: usize, min_target_latency: Duration) -> Self {
        assert!((1..=value).contains(&minimum), "minimum {minimum} is not in 1..={value}");
        Self {
            value,
            minimum,
            min_target_latency,
            unloaded_latency: None,
            median_latency: Duration::ZERO,
            rate: 0.0,
            decrease_time: MonotonicTime::default(),
            minimum_time: MonotonicTime::NEVER,
            window_start: MonotonicTime::default(),
            latencies: Vec::new(),
            peak_usage: 0,
            waiting_count: 0,
        }
    }

    #[inline]
    pub(super) fn get_value(&self) -> usize {
        self.value
    }

    pub(super) fn get_median_latency(&self) -> Duration {
        self.median_latency
    }

    /// Returns the median latency above which the limit shrinks.
    pub(super) fn get_target_latency(&self) -> Duration {
        self.min_target_latency.max(self.unloaded_latency.unwrap_or_default() * 2)
    }

    pub(super) fn set_waiting_count(&mut self, client_count: usize) {
        self.waiting_count = client_count;
    }

    #[inline]
    pub(super) fn record_usage(&mut self, usage: usize) {
        self.peak_usage = self.peak_usage.max(usage);
    }

    #[inline]
    pub(super) fn record_completion(&mut self, start_time: MonotonicTime, now: MonotonicTime) {
        if start_time < self.decrease_time {
            self.window_start = now;
            return;
        }
        self.latencies.push(now - start_time);
        let window = self.median_latency.min(self.get_target_latency()).max(MIN_WINDOW);
        if now - self.window_start >= window {
            self.end_window(now);
        }
    }

    fn end_window(&mut self, now: MonotonicTime) {
        let sample_count = self.latencies.len();
        let median = *self.latencies.select_nth_unstable(sample_count / 2).1;
        let rate = sample_count as f64 / (now - self.window_start).as_secs_f64();
        let headroom = self.get_target_latency().div_duration_f64(median);
        let factor =
            headroom.clamp(0.25, if rate >= self.rate * RATE_GAIN { 2.0 } else { PROBE_FACTOR });
        // Limits share links and followers. The increment lets a low limit tolerate more latency
        // than a high one, so the one with the longest path does not starve.
        let increment =
            self.minimum.div_ceil(2).max(self.waiting_count / WAITING_COUNT_PER_INCREMENT);
        let value = (self.value as f64 * factor) as usize + increment;
        if value < self.value {
            (self.value, self.decrease_time) = (value.max(self.minimum), now);
        } else if self.peak_usage >= self.value {
            self.value = value;
        }
        if headroom >= 1.0 {
            self.unloaded_latency = Some(self.unloaded_latency.unwrap_or(median).min(median));
        }
        if headroom >= 1.0 || self.peak_usage > self.minimum * 2 {
            self.minimum_time = MonotonicTime::NEVER;
        } else if now - self.minimum_time >= UNLOADED_TIME {
            self.unloaded_latency = Some(median);
        } else {
            self.minimum_time = self.minimum_time.min(now);
        }
        (self.median_latency, self.rate) = (median, rate);
        (self.window_start, self.peak_usage) = (now, 0);
        self.latencies.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TARGET: Duration = Duration::from_millis(150);

    /// A resource that has `base_latency` until it completes `capacity` requests per second.
    struct Resource {
        limit: AdaptiveLimit,
        now: MonotonicTime,
    }

    impl Resource {
        fn new() -> Self {
            Self { limit: AdaptiveLimit::new(128, 16, TARGET), now: MonotonicTime(0) }
        }

        /// Returns the limit after 60 round trips of at most `demand` requests.
        fn run_load(&mut self, demand: usize, base_milliseconds: u64, capacity: f64) -> usize {
            for _ in 0..60 {
                let (start_time, usage) = (self.now, self.limit.get_value().min(demand));
                let service_time = Duration::from_secs_f64(usage as f64 / capacity);
                self.now = start_time + service_time.max(Duration::from_millis(base_milliseconds));
                for _ in 0..usage {
                    self.limit.record_usage(usage);
                    self.limit.record_completion(start_time, self.now);
                }
            }
            self.limit.get_value()
        }
    }

    #[test]
    fn limit_follows_the_capacity_at_the_target_latency() {
        let mut resource = Resource::new();
        for capacity in [20_000.0, 1000.0, 8000.0] {
            let ratio = resource.run_load(usize::MAX, 20, capacity) as f64
                / (capacity * TARGET.as_secs_f64());
            assert!((0.7..1.3).contains(&ratio), "the ratio is {ratio} at capacity {capacity}");
        }
    }

    #[test]
    fn unused_limit_does_not_grow() {
        assert_eq!(Resource::new().run_load(100, 20, 1e6), 128);
    }

    #[test]
    fn latency_that_load_does_not_cause_raises_the_target() {
        let mut resource = Resource::new();
        resource.run_load(usize::MAX, 20, 2000.0);
        let limit = resource.run_load(usize::MAX, 400, 2000.0);
        assert_eq!(resource.limit.get_target_latency(), Duration::from_millis(800));
        assert!((1100..2100).contains(&limit), "the limit is {limit}");
    }
}
