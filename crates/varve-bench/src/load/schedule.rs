//! The offered rate of an open loop, which may change during the timed window.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::arguments::{parse_duration, parse_rate};

const MAX_PHASE_COUNT: usize = 1000;

/// A part of the timed window with one rate.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Phase {
    pub(crate) rate: f64,
    pub(crate) seconds: f64,
    /// Operations that are overdue at its end are never sent.
    pub(crate) drops_backlog: bool,
}

#[derive(Debug, Clone, PartialEq)]
pub(crate) struct Schedule {
    /// Operations per second over the whole timed window.
    pub(crate) mean_rate: f64,
    /// Empty if the rate is constant. The warm-up has the rate of the first.
    pub(crate) phases: Vec<Phase>,
}

fn parse_phase(text: &str) -> Result<Phase, String> {
    let (rate, seconds, drops_backlog) = match Vec::from_iter(text.split(':'))[..] {
        [rate, seconds] => (rate, seconds, false),
        [rate, seconds, "drop"] => (rate, seconds, true),
        _ => return Err(format!("expected RATE:SECONDS or RATE:SECONDS:drop, but got {text:?}")),
    };
    Ok(Phase {
        rate: parse_rate(rate)?,
        seconds: parse_duration(seconds)?.as_secs_f64(),
        drops_backlog,
    })
}

impl Schedule {
    pub(crate) fn from_rate(rate: f64) -> Self {
        Self { mean_rate: rate, phases: Vec::new() }
    }

    /// Accepts one rate, or phases with commas between them.
    pub(crate) fn parse_text(text: &str) -> Result<Self, String> {
        if !text.contains([':', ',']) {
            return parse_rate(text).map(Self::from_rate);
        }
        let phases: Vec<_> = text.split(',').map(parse_phase).collect::<Result<_, _>>()?;
        if phases.len() > MAX_PHASE_COUNT {
            return Err(format!("expected at most {MAX_PHASE_COUNT} phases"));
        }
        let operation_count: f64 = phases.iter().map(|phase| phase.rate * phase.seconds).sum();
        let seconds: f64 = phases.iter().map(|phase| phase.seconds).sum();
        Ok(Self { mean_rate: operation_count / seconds, phases })
    }

    /// Returns `None` if the rate is constant.
    pub(crate) fn get_duration(&self) -> Option<Duration> {
        let seconds =
            self.phases.iter().map(|phase| phase.seconds).reduce(|sum, seconds| sum + seconds);
        seconds.map(Duration::from_secs_f64)
    }

    /// Returns each phase with its length, which for the first includes `warm_up`.
    fn iterate_lengths(&self, warm_up: f64) -> impl Iterator<Item = (&Phase, f64)> {
        let added_lengths = std::iter::once(warm_up).chain(std::iter::repeat(0.0));
        self.phases
            .iter()
            .zip(added_lengths)
            .map(|(phase, added)| (phase, phase.seconds * 1e9 + added))
    }

    /// Returns when the operation is due that `mean_rate` would make due at `even_time`. All times
    /// are nanoseconds from the start of the warm-up.
    #[inline]
    pub(super) fn compute_due_time(&self, mut even_time: f64, warm_up: f64) -> f64 {
        let mut start_time = 0.0;
        for (phase, length) in self.iterate_lengths(warm_up) {
            let relative_rate = phase.rate / self.mean_rate;
            if even_time < length * relative_rate {
                return start_time + even_time / relative_rate;
            }
            even_time -= length * relative_rate;
            start_time += length;
        }
        start_time + even_time
    }

    /// Returns the `even_time` below which operations have been dropped at the time `now`.
    pub(super) fn compute_drop_limit(&self, now: f64, warm_up: f64) -> f64 {
        let (mut end_time, mut even_time, mut limit) = (0.0, 0.0, 0.0);
        for (phase, length) in self.iterate_lengths(warm_up) {
            end_time += length;
            even_time += length * phase.rate / self.mean_rate;
            if phase.drops_backlog && now >= end_time {
                limit = even_time;
            }
        }
        limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn operations_are_due_at_the_rate_of_their_phase() {
        let schedule = Schedule::parse_text("10:1,40:1:drop,10:1").unwrap();
        assert_eq!(
            (schedule.mean_rate, schedule.get_duration()),
            (20.0, Some(Duration::from_secs(3)))
        );
        let due_times =
            [10.0, 20.0, 40.0, 65.0].map(|index| schedule.compute_due_time(index * 5e7, 1e9));
        assert_eq!(due_times, [1e9, 2e9, 2.5e9, 3.5e9]);
        assert_eq!(
            [2.9e9, 3e9].map(|now| schedule.compute_drop_limit(now, 1e9)),
            [0.0, 60.0 * 5e7]
        );
    }

    #[test]
    fn malformed_phases_are_refused() {
        for text in ["10,20", "10:1,", "0:1", "10:0", "10:1:keep", ""] {
            assert!(Schedule::parse_text(text).is_err(), "{text}");
        }
    }
}
