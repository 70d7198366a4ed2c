//! Whether polling costs less CPU time than the wake-ups that it saves.

use std::time::Duration;

/// What a blocked reader and its wake-up cost.
const WAKE_UP_COST: Duration = Duration::from_micros(25);
/// Each omitted poll repays this much, which bounds the cost of finding out that polls are short again.
const REPAYMENT: Duration = Duration::from_micros(2);
/// Polling continues until its excess cost reaches this.
const MAX_TOLERATED_DEBT: Duration = Duration::from_micros(400);
/// A single preemption must not end polling for long.
const MAX_DEBT: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct PollBudget {
    /// The time of recent polls beyond `WAKE_UP_COST` each.
    debt: Duration,
}

impl PollBudget {
    /// Returns whether to poll now.
    pub(super) fn try_start_poll(&mut self) -> bool {
        let is_allowed = self.debt <= MAX_TOLERATED_DEBT;
        if !is_allowed {
            self.debt -= REPAYMENT;
        }
        is_allowed
    }

    pub(super) fn record_poll(&mut self, duration: Duration) {
        self.debt = (self.debt + duration).saturating_sub(WAKE_UP_COST).min(MAX_DEBT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_polls_become_rare_and_short_ones_resume() {
        let mut budget = PollBudget::default();
        let mut count_polls = |microseconds| {
            let duration = Duration::from_micros(microseconds);
            let mut try_poll = || budget.try_start_poll().then(|| budget.record_poll(duration));
            (0..1000).filter_map(|_| try_poll()).count()
        };
        assert_eq!([15, 100, 4000, 15, 15].map(&mut count_polls), [1000, 32, 4, 764, 1000]);
    }
}
