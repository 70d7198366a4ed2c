//! Pacing: under load, iterations are spaced so that each packet and each fsync carries more.
//! `journal/scale.md` has the measurements behind the constants.

use std::time::Duration;

/// An iteration with this many socket reads and writes, or fewer, is never followed by a pause.
const UNPACED_SYSTEM_CALL_COUNT: u32 = 8;
/// Several times the cost of a socket call. Pauses grow until calls are at most this frequent.
const PERIOD_PER_SYSTEM_CALL: Duration = Duration::from_micros(25);
/// A cross-server operation waits for about four iterations.
const MAX_PERIOD: Duration = Duration::from_micros(1000);
/// The limit grows by `MAX_PERIOD` per this many peers, or packets would grow with the cluster.
const PEERS_PER_MAX_PERIOD: usize = 16;

/// In a cluster of more than `PEERS_PER_MAX_PERIOD` servers, a busy server stretches its period to
/// this multiple of its busy time. Its requests are queueing anyway, and fewer packets free the CPU
/// of the slowest server, which sets the rate of all.
const BUSY_TIME_FACTOR: u32 = 2;
/// The stretched period is limited per further peer, and per system call that it can save.
const STRETCH_PER_PEER: Duration = Duration::from_micros(500);
const STRETCH_PER_SYSTEM_CALL: Duration = Duration::from_micros(150);
/// The count of iterations over which the busy time is averaged.
const BUSY_TIME_WINDOW: u32 = 8;

#[derive(Default)]
pub struct Pacer {
    /// The minimum time from the start of the previous iteration to the start of this one.
    period: Duration,
    mean_busy_time: Duration,
}

impl Pacer {
    /// Returns the period of the previous iteration, which predicts that of the current one.
    pub fn get_period(&self) -> Duration {
        self.period
    }

    /// Returns how long after its start an iteration should delay its packets for the fsync in
    /// progress. What waits for that fsync then saves a whole period.
    pub fn get_log_timeout(&self) -> Duration {
        if self.period > MAX_PERIOD { self.period } else { Duration::ZERO }
    }

    /// Ends an iteration, and returns the minimum time from its start to the start of the next.
    pub fn end_iteration(
        &mut self,
        busy_time: Duration,
        system_call_count: u32,
        peer_count: usize,
    ) -> Duration {
        let paced_count = system_call_count.saturating_sub(UNPACED_SYSTEM_CALL_COUNT);
        let max_period = MAX_PERIOD * (peer_count / PEERS_PER_MAX_PERIOD + 1) as u32;
        let max_stretch =
            STRETCH_PER_PEER * (peer_count + 1).saturating_sub(PEERS_PER_MAX_PERIOD) as u32;
        // The limit on the sample keeps one stall from slowing many iterations.
        self.mean_busy_time = (self.mean_busy_time * (BUSY_TIME_WINDOW - 1)
            + busy_time.min(max_stretch))
            / BUSY_TIME_WINDOW;
        let stretched_period = (self.mean_busy_time * BUSY_TIME_FACTOR)
            .min(max_stretch)
            .min(STRETCH_PER_SYSTEM_CALL * paced_count);
        self.period = max_period.min(PERIOD_PER_SYSTEM_CALL * paced_count).max(stretched_period);
        self.period
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a pacer after many equal iterations.
    fn run_iterations(busy_milliseconds: u64, system_call_count: u32, peer_count: usize) -> Pacer {
        let (mut pacer, busy_time) = (Pacer::default(), Duration::from_millis(busy_milliseconds));
        for _ in 0..200 {
            pacer.end_iteration(busy_time, system_call_count, peer_count);
        }
        pacer
    }

    #[test]
    fn maximum_period_grows_with_the_peer_count() {
        let periods = [0, 15, 31, 63].map(|peer_count| run_iterations(0, 1000, peer_count).period);
        assert_eq!(periods, [1, 1, 2, 4].map(Duration::from_millis));
        assert_eq!(run_iterations(20, UNPACED_SYSTEM_CALL_COUNT, 63).period, Duration::ZERO);
    }

    #[test]
    fn busy_time_stretches_the_period_only_beyond_16_servers() {
        let periods = [15, 31, 63].map(|peer_count| run_iterations(20, 1000, peer_count).period);
        assert_eq!(periods, [1, 8, 24].map(Duration::from_millis));
        let period = run_iterations(5, 1000, 63).period;
        assert!(period.abs_diff(Duration::from_millis(10)) < Duration::from_micros(1));
    }

    #[test]
    fn wait_for_the_log_needs_a_long_period() {
        assert_eq!(run_iterations(20, 1000, 15).get_log_timeout(), Duration::ZERO);
        assert_eq!(run_iterations(20, 1000, 63).get_log_timeout(), Duration::from_millis(24));
    }
}
