//! The offsets that a shard's wall clock has had from its monotonic clock. They prove the age of a
//! stored time, whatever the wall clock did.
//!
//! The *elapsed time* is the sum of monotonic time over all incarnations. It omits each outage, and what
//! a crash loses of the last incarnation, so it never runs faster than real time. Each time that the
//! shard has issued within an age is at least the elapsed time, minus that age, plus the lowest offset
//! within that age.
//!
//! The time of another shard's transaction counts as a reading too, because that shard may lose its history.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use varve_proto::{PastClock, Timestamp};

use crate::context::Context;
use crate::{LogRecord, Now};

const MAX_SEGMENT_COUNT: usize = 32;
/// An offset that rises by at most this many nanoseconds stays in its segment. The two clocks are
/// not read at the same instant.
const OFFSET_TOLERANCE: i64 = 1_000_000;
/// A larger change of the offset between two readings, beyond the drift, is logged at once.
const MIN_STEP: Duration = Duration::from_secs(2);
/// A crash loses at most this fraction of an incarnation's elapsed time, within the following bounds.
const LOG_INTERVAL_DIVISOR: u32 = 16;
const MIN_LOG_INTERVAL: Duration = Duration::from_secs(30);
const MAX_LOG_INTERVAL: Duration = Duration::from_secs(3600);

/// Both fields are in nanoseconds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct ClockSegment {
    /// The elapsed time at the last reading. The first segment has no start.
    end: i64,
    /// A lower bound on the wall time minus the elapsed time.
    offset: i64,
}

/// Its segments have rising ends and rising offsets.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockHistory(Vec<ClockSegment>);

impl ClockHistory {
    fn get_elapsed_time(&self) -> i64 {
        self.0.last().map_or(0, |segment| segment.end)
    }

    /// Adds the reading `wall`, which follows the previous one by at least `interval`.
    #[inline]
    fn add_reading(&mut self, interval: Duration, wall: Timestamp) {
        let end = self.get_elapsed_time().saturating_add(interval.as_nanos() as i64);
        let offset = wall.0.saturating_sub(end);
        match self.0.last_mut() {
            Some(last) if (0..=OFFSET_TOLERANCE).contains(&offset.saturating_sub(last.offset)) => {
                last.end = end
            }
            _ => self.push_segment(ClockSegment { end, offset }),
        }
    }

    fn push_segment(&mut self, segment: ClockSegment) {
        self.0.retain(|it| it.offset < segment.offset);
        self.0.push(segment);
        if self.0.len() > MAX_SEGMENT_COUNT {
            // A merge overestimates no age. This one has the least relative error.
            let compute_error = |index: &usize| {
                let (earlier, later) = (self.0[*index], self.0[index + 1]);
                let age = segment.end.abs_diff(later.end).max(1);
                (u128::from(later.offset.abs_diff(earlier.offset)) << 32) / u128::from(age)
            };
            let index = (0..self.0.len() - 2).min_by_key(compute_error).expect("it is not empty");
            self.0[index].end = self.0.remove(index + 1).end;
        }
    }

    pub(crate) fn list_past_clocks(&self) -> Vec<PastClock> {
        let elapsed_time = self.get_elapsed_time();
        let convert_segment = |segment: &ClockSegment| PastClock {
            age: Duration::from_nanos(elapsed_time.abs_diff(segment.end)),
            time: Timestamp(elapsed_time.saturating_add(segment.offset)),
        };
        self.0.iter().map(convert_segment).collect()
    }
}

#[derive(Default)]
pub(crate) struct ClockRecorder {
    pub(crate) history: ClockHistory,
    /// The remaining fields are of this incarnation.
    last_reading: Option<Now>,
    uptime: Duration,
    next_log_uptime: Duration,
    /// By how much a transaction's time preceded the wall clock just before the last record.
    logged_lag: Duration,
}

impl ClockRecorder {
    /// Returns the record that restores the history, if `active_version` allows one.
    pub(crate) fn export_record(&self, active_version: u32) -> Option<LogRecord> {
        (active_version >= 6 && !self.history.0.is_empty())
            .then(|| LogRecord::ClockHistory(self.history.clone()))
    }
}

/// Records `context.now`. A step of the wall clock is logged before any record that has the new time.
#[inline]
pub(crate) fn record_reading(context: &mut Context) {
    let Context { clock_recorder: recorder, database, outbox, now, active_version, .. } = context;
    let lowest_time = database.namespace.purge_marks.lowest_time.take();
    let previous = recorder.last_reading.replace(*now);
    // The times before the first reading are those of the log's replay.
    let lag = previous.zip(lowest_time).map_or(Duration::ZERO, |(previous, time)| {
        Duration::from_nanos(previous.wall.0.abs_diff(time.min(previous.wall).0))
    });
    if let Some(time) = lowest_time.filter(|_| lag > MIN_STEP) {
        recorder.history.add_reading(Duration::ZERO, time);
    }
    let previous = previous.unwrap_or(*now);
    let interval = now.monotonic - previous.monotonic;
    recorder.history.add_reading(interval, now.wall);
    recorder.uptime += interval;
    database.namespace.purge_marks.record_time(now.wall);
    let expected_time = previous.wall.add_nanoseconds(interval.as_nanos() as i64);
    let is_step =
        Duration::from_nanos(now.wall.0.abs_diff(expected_time.0)) > MIN_STEP + interval / 10;
    if (is_step
        || lag > recorder.logged_lag + MIN_STEP
        || recorder.uptime >= recorder.next_log_uptime)
        && let Some(record) = recorder.export_record(*active_version)
    {
        recorder.logged_lag = lag;
        recorder.next_log_uptime = recorder.uptime
            + (recorder.uptime / LOG_INTERVAL_DIVISOR).clamp(MIN_LOG_INTERVAL, MAX_LOG_INTERVAL);
        outbox.append_record(&record);
    } else if is_step {
        // Format 5 has no history, so no age is proven that spans the step.
        database.namespace.recording_start = Some(now.wall);
        outbox.append_record(&LogRecord::RecordingStart(now.wall));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_reading_within_an_age_precedes_its_cutoff() {
        const SECOND: i64 = 1_000_000_000;
        let (mut history, mut readings, mut wall) = (ClockHistory::default(), Vec::new(), 0);
        for index in 0..500_i64 {
            wall += SECOND + (index * index % 23 - 5) * SECOND;
            readings.push(Timestamp(wall));
            history.add_reading(Duration::from_secs(1), Timestamp(wall));
            assert!(history.0.len() <= MAX_SEGMENT_COUNT);
            let clocks = history.list_past_clocks();
            assert_eq!(
                clocks.last(),
                Some(&PastClock { age: Duration::ZERO, time: Timestamp(wall) })
            );
            let mut lowest_reading = Timestamp(i64::MAX);
            for (seconds, reading) in (0..).zip(readings.iter().rev()) {
                lowest_reading = lowest_reading.min(*reading);
                let clock =
                    clocks.iter().find(|it| it.age <= Duration::from_secs(seconds)).unwrap();
                assert!(clock.time.add_nanoseconds(-SECOND * seconds as i64) <= lowest_reading);
            }
        }
        assert!(history.0.len() > MAX_SEGMENT_COUNT / 2, "no segments were merged");
    }
}
