//! Simulated time, and the clocks through which each machine observes it.

use std::fmt;
use std::ops::{Add, Sub};
use std::time::Duration;

use varve_proto::{MonotonicTime, Timestamp};

const PARTS_PER_MILLION: u128 = 1_000_000;
/// 2027-01-01, the wall-clock time at which every simulation starts.
const START_WALL_NANOSECONDS: i64 = 1_798_761_600_000_000_000;

/// True nanoseconds since the simulation started. No simulated process can read it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SimulatedTime(pub u64);

impl SimulatedTime {
    pub const NEVER: Self = Self(u64::MAX);
}

impl Add<Duration> for SimulatedTime {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self((MonotonicTime(self.0) + duration).0)
    }
}

impl Sub for SimulatedTime {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

impl fmt::Display for SimulatedTime {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{:06}", self.0 / 1_000_000_000, self.0 / 1000 % 1_000_000)
    }
}

/// One machine's monotonic and wall clocks.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Clock {
    /// The monotonic reading at true time 0.
    offset_nanoseconds: u64,
    /// Clock nanoseconds per million true nanoseconds.
    rate: u64,
    wall_offset_nanoseconds: i64,
}

impl Clock {
    pub(crate) fn new(offset: Duration, drift_ppm: i32) -> Self {
        Self {
            offset_nanoseconds: offset.as_nanos() as u64,
            rate: (PARTS_PER_MILLION as u64).saturating_add_signed(drift_ppm.into()),
            wall_offset_nanoseconds: START_WALL_NANOSECONDS,
        }
    }

    pub(crate) fn get_monotonic_time(&self, now: SimulatedTime) -> MonotonicTime {
        let elapsed = u128::from(now.0) * u128::from(self.rate) / PARTS_PER_MILLION;
        MonotonicTime(self.offset_nanoseconds + elapsed as u64)
    }

    pub(crate) fn get_wall_time(&self, now: SimulatedTime) -> Timestamp {
        Timestamp(self.wall_offset_nanoseconds + now.0 as i64)
    }

    /// Returns the earliest true time at which the monotonic clock reads `deadline` or more.
    pub(crate) fn convert_deadline(&self, deadline: MonotonicTime) -> SimulatedTime {
        if deadline == MonotonicTime::NEVER {
            return SimulatedTime::NEVER;
        }
        let elapsed = u128::from(deadline.0.saturating_sub(self.offset_nanoseconds));
        let time = (elapsed * PARTS_PER_MILLION).div_ceil(u128::from(self.rate));
        SimulatedTime(u64::try_from(time).unwrap_or(u64::MAX))
    }

    pub(crate) fn shift_wall_time(&mut self, nanoseconds: i64) {
        self.wall_offset_nanoseconds += nanoseconds;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn converted_deadline_is_the_first_time_that_reaches_it() {
        for drift_ppm in [-24_000, 0, 7, 24_000] {
            let clock = Clock::new(Duration::from_secs(3), drift_ppm);
            for deadline in [3_000_000_001, 4_123_456_789, 900_000_000_007].map(MonotonicTime) {
                let time = clock.convert_deadline(deadline);
                assert!(clock.get_monotonic_time(time) >= deadline);
                assert!(clock.get_monotonic_time(SimulatedTime(time.0 - 1)) < deadline);
            }
        }
    }
}
