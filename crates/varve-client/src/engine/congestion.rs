//! Backoff under congestion. Probes, retries and reconnections grow with latency, so thousands of
//! clients could keep a saturated network saturated, and the servers' own links unusable.
//! See `journal/scale.md`.

use std::time::Duration;

use varve_proto::{MonotonicTime, ServerId};

use super::State;

/// A renewal needs no disk and no peer, so a longer round trip shows a queue or a lost packet.
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(100);
const MAX_DELAY: Duration = Duration::from_secs(4);
/// Each level doubles the delay.
const MAX_LEVEL: u32 = 5;
/// The level falls by one per this time without a round trip.
const DECAY_INTERVAL: Duration = Duration::from_secs(8);
/// The delay is at most this fraction of `unreachable_timeout`, so that a call gets several attempts.
const DELAYS_PER_TIMEOUT: u32 = 4;

/// One per server, so that a slow server delays no call to another.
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
}

impl State {
    /// Returns the time to add before a probe, a retry or a reconnection to `id`.
    #[inline]
    pub(super) fn get_congestion_delay(&self, id: ServerId, now: MonotonicTime) -> Duration {
        let server = self.servers.get(id.to_index());
        match server.map_or(0, |server| server.congestion.get_level(now)) {
            // A pause or a restart of the server gives one slow round trip.
            0 | 1 => Duration::ZERO,
            level => {
                let timeout = self.config.options.unreachable_timeout.unwrap_or(Duration::MAX);
                (MAX_DELAY / (1 << (MAX_LEVEL - level))).min(timeout / DELAYS_PER_TIMEOUT)
            }
        }
    }

    /// Returns when the connection to `id` is replaced if a probe sent `now` has no answer.
    pub(super) fn get_disconnect_time(&self, id: ServerId, now: MonotonicTime) -> MonotonicTime {
        now + self.config.options.silence_timeout + 2 * self.get_congestion_delay(id, now)
    }
}
