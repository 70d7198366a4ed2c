//! The pauses of this server, which its timeouts for peers do not count.

use std::collections::VecDeque;
use std::time::Duration;

use varve_proto::MonotonicTime;

/// The time before the oldest retained pause is not counted. This many pauses cover
/// `Settings::rebuild_delay` if the server runs for 40 ms between two.
const MAX_PAUSE_COUNT: usize = 16_384;

struct Pause {
    start_time: MonotonicTime,
    end_time: MonotonicTime,
    /// How long the server had run before `start_time`.
    running_time: Duration,
}

/// Never empty: the server's start is the first pause.
pub(super) struct PauseHistory(VecDeque<Pause>);

impl PauseHistory {
    pub(super) fn new(now: MonotonicTime) -> Self {
        Self([Pause { start_time: now, end_time: now, running_time: Duration::ZERO }].into())
    }

    pub(super) fn record_pause(&mut self, start_time: MonotonicTime, end_time: MonotonicTime) {
        let running_time = self.compute_running_time(start_time);
        if self.0.len() == MAX_PAUSE_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(Pause { start_time, end_time, running_time });
    }

    /// Returns how long the server has run since `start`. For `grace_period` after a pause, the times
    /// before and after it are not added, so that the server first reads the messages that are queued.
    pub(super) fn measure_wait(
        &self,
        start: MonotonicTime,
        now: MonotonicTime,
        grace_period: Duration,
    ) -> Duration {
        let last_pause = &self.0[self.0.len() - 1];
        let wait_after_pause = now - start.max(last_pause.end_time);
        if start >= last_pause.start_time {
            return wait_after_pause;
        }
        let wait_before_pause = last_pause.running_time - self.compute_running_time(start);
        match wait_after_pause < grace_period {
            true => wait_before_pause.max(wait_after_pause),
            false => wait_before_pause + wait_after_pause,
        }
    }

    /// Returns how long the server had run before `time`.
    fn compute_running_time(&self, time: MonotonicTime) -> Duration {
        let index = self.0.partition_point(|pause| pause.start_time <= time).saturating_sub(1);
        self.0[index].running_time + (time - self.0[index].end_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_time(millis: u64) -> MonotonicTime {
        MonotonicTime::default() + Duration::from_millis(millis)
    }

    #[test]
    fn wait_excludes_pauses_and_does_not_grow_during_the_grace_period() {
        let mut history = PauseHistory::new(create_time(1000));
        history.record_pause(create_time(1200), create_time(1500));
        history.record_pause(create_time(1700), create_time(2000));
        for (start, now, expected_millis) in [
            (1100, 2000, 300),
            (1100, 2249, 300),
            (1100, 2250, 550),
            (0, 2250, 650),
            (1300, 2250, 450),
            (1690, 2100, 100),
            (2050, 2100, 50),
            (3000, 2100, 0),
        ] {
            let grace_period = Duration::from_millis(250);
            let wait = history.measure_wait(create_time(start), create_time(now), grace_period);
            assert_eq!(wait.as_millis(), expected_millis, "from {start} to {now}");
        }
    }
}
