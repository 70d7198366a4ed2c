//! Backoff under congestion. Probes, retries and reconnections grow with latency, so thousands of
//! clients could keep a saturated network saturated, and the shards' own links unusable.
//! See `journal/scale.md`.

use std::time::Duration;

use varve_proto::MonotonicTime;

/// A probe needs no disk and no peer, so a longer round trip shows a queue or a lost packet.
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(100);
const MAX_DELAY: Duration = Duration::from_secs(4);
/// Each level doubles the delay.
const MAX_LEVEL: u32 = 5;
/// The level falls by one per this time without a round trip.
const DECAY_INTERVAL: Duration = Duration::from_secs(8);
/// While the level is above 0, frames carry a probe at this interval.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// The delay is at most this fraction of `unreachable_timeout`, so that a call gets several attempts.
const DELAYS_PER_TIMEOUT: u32 = 4;

/// One per shard, so that a slow shard delays no call to another.
#[derive(Default)]
pub(super) struct Congestion {
    level: u32,
    /// When `level` was last set.
    update_time: MonotonicTime,
}

impl Congestion {
    fn get_level(&self, now: MonotonicTime) -> u32 {
        let decay = (now - self.update_time).as_secs() / DECAY_INTERVAL.as_secs();
        self.level.saturating_sub(decay as u32)
    }

    pub(super) fn record_round_trip(&mut self, send_time: MonotonicTime, now: MonotonicTime) {
        let level = self.get_level(send_time);
        let is_slow = now - send_time >= SLOW_ROUND_TRIP;
        self.level = if is_slow { MAX_LEVEL.min(level + 1) } else { level.saturating_sub(1) };
        self.update_time = now;
    }

    #[inline]
    pub(super) fn is_probe_due(&self, now: MonotonicTime) -> bool {
        self.level > 0 && now >= self.update_time + PROBE_INTERVAL
    }

    /// Returns the time to add before a probe, a retry or a reconnection.
    #[inline]
    pub(super) fn get_delay(
        &self,
        unreachable_timeout: Option<Duration>,
        now: MonotonicTime,
    ) -> Duration {
        match self.get_level(now) {
            // A pause or a restart of the shard gives one slow round trip.
            0 | 1 => Duration::ZERO,
            level => {
                let timeout = unreachable_timeout.unwrap_or(Duration::MAX);
                (MAX_DELAY / (1 << (MAX_LEVEL - level))).min(timeout / DELAYS_PER_TIMEOUT)
            }
        }
    }
}
