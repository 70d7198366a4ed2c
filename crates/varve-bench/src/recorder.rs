//! Per-thread accumulation of measurements. A thread takes a shared lock once per interval.

use parking_lot::Mutex;

use crate::clock::Nanoseconds;
use crate::measurements::{Counts, Interval, Measurements, OperationCounts, get_or_extend};
use crate::operation::OperationKind;

/// [`Counts`] with constant-time access to each kind of operation.
#[derive(Default)]
pub(crate) struct Recorder {
    operations: [OperationCounts; OperationKind::ALL.len()],
    pub(crate) counts: Counts,
}

/// One completed operation.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Sample {
    pub(crate) kind: OperationKind,
    /// From the scheduled time.
    pub(crate) latency: Nanoseconds,
    /// From the send time.
    pub(crate) call_duration: Nanoseconds,
    /// Zero unless the operation is a successful change through the client library.
    pub(crate) participant_count: u8,
}

impl Sample {
    #[inline]
    pub(crate) fn is_cross_server(&self) -> bool {
        self.participant_count >= 2
    }
}

impl Recorder {
    /// Records the latency of `sample`, and adds it to the throughput if `is_counted`.
    #[inline]
    pub(crate) fn record_sample(&mut self, sample: Sample, is_counted: bool) {
        self.operations[sample.kind as usize].add_operation(sample.latency, is_counted);
        if sample.is_cross_server() {
            self.counts.cross_server.add_operation(sample.latency, is_counted);
        }
        if is_counted && sample.participant_count > 0 {
            let index = sample.participant_count.into();
            *get_or_extend(&mut self.counts.by_participant_count, index) += 1;
        }
    }

    pub(crate) fn into_counts(self) -> Counts {
        let operations = OperationKind::ALL
            .into_iter()
            .zip(self.operations)
            .filter(|(_, counts)| counts.latencies.get_count() > 0)
            .collect();
        Counts { operations, ..self.counts }
    }
}

/// One thread's part of the current interval of the timeline.
#[derive(Default)]
pub(crate) struct IntervalRecorder {
    index: usize,
    interval: Interval,
}

impl IntervalRecorder {
    /// Adds `sample` to the interval `index` of the timeline in `measurements`.
    #[inline]
    pub(crate) fn record_sample(
        &mut self,
        index: usize,
        sample: Sample,
        is_isolated: bool,
        measurements: &Mutex<Measurements>,
    ) {
        if index != self.index {
            self.publish_interval(measurements);
            self.index = index;
        }
        let interval = &mut self.interval;
        interval.latencies.record_latency(sample.latency);
        interval.longest_call = interval.longest_call.max(sample.call_duration);
        if sample.kind.is_change() {
            interval.change_latencies.record_latency(sample.latency);
            interval.change_durations.record_latency(sample.call_duration);
        }
        interval.change_count += u64::from(sample.kind.is_change());
        interval.cross_server_count += u64::from(sample.is_cross_server());
        interval.mkdir_count += u64::from(sample.kind == OperationKind::Mkdir);
        interval.isolated_count += u64::from(is_isolated);
    }

    #[cold]
    pub(crate) fn publish_interval(&mut self, measurements: &Mutex<Measurements>) {
        let interval = std::mem::take(&mut self.interval);
        get_or_extend(&mut measurements.lock().timeline, self.index).merge_from(&interval);
    }
}
