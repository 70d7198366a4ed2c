//! Backoff under congestion. Probes and retries grow with latency, so thousands of clients could
//! keep a saturated network saturated, and the servers' own links unusable. See `journal/scale.md`.

use std::time::Duration;

use varve_proto::MonotonicTime;

/// A server answers a lease renewal at once, so a longer round trip shows a queue or a lost packet.
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(100);
const MAX_DELAY: Duration = Duration::from_secs(4);
/// Each level halves or doubles the delay.
const MAX_LEVEL: u32 = 6;
/// The level falls by one per this time without a slow round trip.
const DECAY_INTERVAL: Duration = Duration::from_secs(2);

/// One per client, because its connections share a network.
#[derive(Default)]
pub(super) struct Congestion {
    level: u32,
    /// When `level` was last set.
    update_time: MonotonicTime,
}

impl Congestion {
    fn get_level(&self, now: MonotonicTime) -> u32 {
        let decay = (now - self.update_time).as_millis() / DECAY_INTERVAL.as_millis();
        self.level.saturating_sub(decay as u32)
    }

    /// Round trips that overlap count once, since they have one cause.
    pub(super) fn record_round_trip(&mut self, send_time: MonotonicTime, now: MonotonicTime) {
        if now - send_time >= SLOW_ROUND_TRIP && send_time >= self.update_time {
            self.level = MAX_LEVEL.min(self.get_level(send_time) + 1);
            self.update_time = now;
        }
    }

    /// Returns the time to add before a probe or a retry. One pause or restart of servers adds none.
    #[inline]
    pub(super) fn get_delay(&self, now: MonotonicTime) -> Duration {
        match self.get_level(now) {
            0 | 1 => Duration::ZERO,
            level => MAX_DELAY / (1 << (MAX_LEVEL - level)),
        }
    }
}
