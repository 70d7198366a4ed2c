//! Pacing: under load, iterations are spaced so that each packet and each fsync carries more.

use std::time::Duration;

/// An iteration with this many socket reads and writes, or fewer, is never followed by a pause.
const UNPACED_SYSTEM_CALL_COUNT: u32 = 8;
/// Several times the cost of a socket call. Pauses grow until calls are at most this frequent.
const PERIOD_PER_SYSTEM_CALL: Duration = Duration::from_micros(25);
/// A cross-server operation waits for about four iterations.
const MAX_PERIOD: Duration = Duration::from_micros(1000);

/// Returns the minimum time from the start of an iteration to the start of the next.
pub(super) fn get_minimum_period(system_call_count: u32) -> Duration {
    let paced_count = system_call_count.saturating_sub(UNPACED_SYSTEM_CALL_COUNT);
    MAX_PERIOD.min(PERIOD_PER_SYSTEM_CALL * paced_count)
}
