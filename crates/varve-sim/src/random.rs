//! Distributions over the seeded generator.

use std::time::Duration;

use fastrand::Rng;

/// Distributions that use integers only, so that a seed replays on any machine.
pub(crate) trait RandomExt {
    /// Returns true once in `period` calls on average.
    fn draw_one_in(&mut self, period: u32) -> bool;

    /// Returns one of `choices`, which must not be empty.
    fn draw_from<T: Copy>(&mut self, choices: &[T]) -> T;

    /// Returns a value from `minimum` to `maximum`, with each power of two equally likely.
    fn draw_log_uniform(&mut self, minimum: u64, maximum: u64) -> u64;

    fn draw_duration(&mut self, minimum: Duration, maximum: Duration) -> Duration {
        let (minimum, maximum) = (minimum.as_nanos() as u64, maximum.as_nanos() as u64);
        Duration::from_nanos(self.draw_log_uniform(minimum, maximum))
    }

    /// Returns a duration from `minimum` to twice `minimum`.
    fn add_jitter(&mut self, minimum: Duration) -> Duration;
}

impl RandomExt for Rng {
    fn draw_one_in(&mut self, period: u32) -> bool {
        self.u32(..period) == 0
    }

    fn draw_from<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.u32(..choices.len() as u32) as usize]
    }

    fn draw_log_uniform(&mut self, minimum: u64, maximum: u64) -> u64 {
        let exponent = self.u32(minimum.max(1).ilog2()..=maximum.max(1).ilog2());
        let lower_bound = 1 << exponent;
        self.u64(minimum.max(lower_bound).min(maximum)..=maximum.min(2 * lower_bound - 1))
    }

    fn add_jitter(&mut self, minimum: Duration) -> Duration {
        minimum + Duration::from_nanos(self.u64(..=minimum.as_nanos() as u64))
    }
}
