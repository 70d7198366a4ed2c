//! Pacing: under load, iterations are spaced so that each packet and each fsync carries more.
//! `journal/scale.md` has the measurements behind the constants.

use std::time::Duration;

use varve_proto::MonotonicTime;

use crate::system::read_monotonic_time;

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

const LOG_POLL_INTERVAL: Duration = Duration::from_micros(250);

#[derive(Default)]
pub(super) struct Pacer {
    /// The minimum time from the start of the previous iteration to the start of this one.
    period: Duration,
    mean_busy_time: Duration,
    /// The time that this iteration has spent in [`Pacer::wait_for_log`].
    log_wait_time: Duration,
}

impl Pacer {
    /// Sleeps briefly and returns true, if the iteration that began at `start_time` should delay
    /// its packets for the fsync in progress. What waits for that fsync then saves a whole period.
    pub(super) fn wait_for_log(&mut self, start_time: MonotonicTime) -> bool {
        if self.period <= MAX_PERIOD {
            return false;
        }
        let now = read_monotonic_time();
        if now + LOG_POLL_INTERVAL > start_time + self.period {
            return false;
        }
        std::thread::sleep(LOG_POLL_INTERVAL);
        self.log_wait_time += read_monotonic_time() - now;
        true
    }

    /// Ends an iteration that took `elapsed_time`. Returns its busy time and the pause after it.
    pub(super) fn end_iteration(
        &mut self,
        elapsed_time: Duration,
        system_call_count: u32,
        peer_count: usize,
    ) -> (Duration, Duration) {
        let busy_time = elapsed_time.saturating_sub(std::mem::take(&mut self.log_wait_time));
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
        (busy_time, self.period.saturating_sub(elapsed_time))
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
    fn wait_for_the_log_needs_a_long_period_and_is_not_busy_time() {
        let start_time = read_monotonic_time() + Duration::from_secs(60);
        assert!(!run_iterations(20, 1000, 15).wait_for_log(start_time));
        let mut pacer = run_iterations(20, 1000, 63);
        assert!(!pacer.wait_for_log(MonotonicTime(0)));
        assert!(pacer.wait_for_log(start_time));
        assert_eq!(pacer.end_iteration(LOG_POLL_INTERVAL, 1000, 63).0, Duration::ZERO);
    }
}
