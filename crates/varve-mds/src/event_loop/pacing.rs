//! Pacing: under load, iterations are spaced so that each packet and each fsync carries more.

use std::time::Duration;

/// An iteration with this many socket reads and writes, or fewer, is never followed by a pause.
const UNPACED_SYSTEM_CALL_COUNT: u32 = 8;
/// Several times the cost of a socket call. Pauses grow until calls are at most this frequent.
const PERIOD_PER_SYSTEM_CALL: Duration = Duration::from_micros(25);
/// A cross-server operation waits for about four iterations.
const MAX_PERIOD: Duration = Duration::from_micros(1000);
/// The limit grows by `MAX_PERIOD` per this many peers, or packets would grow with the cluster.
/// `journal/scale.md` has the measurements.
const PEERS_PER_MAX_PERIOD: usize = 16;

/// Returns the minimum time from the start of an iteration to the start of the next.
pub(super) fn get_minimum_period(system_call_count: u32, peer_count: usize) -> Duration {
    let paced_count = system_call_count.saturating_sub(UNPACED_SYSTEM_CALL_COUNT);
    let max_period = MAX_PERIOD * (peer_count / PEERS_PER_MAX_PERIOD + 1) as u32;
    max_period.min(PERIOD_PER_SYSTEM_CALL * paced_count)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn maximum_period_grows_with_the_peer_count() {
        let periods = [0, 15, 31, 63].map(|peer_count| get_minimum_period(1000, peer_count));
        assert_eq!(periods, [1, 1, 2, 4].map(Duration::from_millis));
        assert_eq!(get_minimum_period(UNPACED_SYSTEM_CALL_COUNT, 63), Duration::ZERO);
    }
}
