//! Latency histograms by operation and participant count, for monitoring.
//!
//! A request is timed from its arrival in the state machine until its reply may leave. Both are
//! the driver's per-batch clock readings, so a sample costs no system call.

use std::collections::VecDeque;
use std::time::Duration;

use varve_proto::{Change, DataChange, LogPosition, MonotonicTime, Query};
use varve_txn::SendPolicy;

use crate::outbox::Outbox;

/// Exclusive upper bound of the first bucket. Each further bound is twice the one before.
const FIRST_BOUND_NANOSECONDS: u64 = 250_000;
const BUCKET_COUNT: usize = 16;
const PARTICIPANT_LABELS: [&str; 5] = ["1", "2", "3", "4", "5+"];

macro_rules! define_operations {
    ($($variant:ident => $label:literal,)*) => {
        #[derive(Debug, Clone, Copy)]
        enum Operation { $($variant,)* }
        const OPERATION_LABELS: &[&str] = &[$($label,)*];
    };
}

define_operations! {
    Create => "create",
    Mkdir => "mkdir",
    Link => "link",
    Unlink => "unlink",
    Rmdir => "rmdir",
    Rename => "rename",
    SetAttributes => "setattr",
    OtherChange => "other_change",
    Lookup => "lookup",
    Stat => "stat",
    OpenListing => "readdir",
    ReadListing => "readdir_page",
    OtherQuery => "other_query",
}

/// The operation and the arrival time of a client's request.
#[derive(Debug, Clone, Copy)]
pub(crate) struct RequestTimer {
    operation: Operation,
    start_time: MonotonicTime,
}

impl RequestTimer {
    #[inline]
    pub(crate) fn from_change(change: &Change, start_time: MonotonicTime) -> Self {
        let operation = match change {
            Change::Create { .. } => Operation::Create,
            Change::Mkdir { .. } => Operation::Mkdir,
            Change::Link { .. } => Operation::Link,
            Change::Remove { is_directory: true, .. } => Operation::Rmdir,
            Change::Remove { .. } | Change::RemoveFiles { .. } => Operation::Unlink,
            Change::Rename { .. } => Operation::Rename,
            Change::SetAttributes { .. }
            | Change::UpdateInode { update: varve_proto::InodeUpdate::Attributes(_), .. }
            | Change::Data { change: DataChange::SetAttributes { .. }, .. } => {
                Operation::SetAttributes
            }
            _ => Operation::OtherChange,
        };
        Self { operation, start_time }
    }

    #[inline]
    pub(crate) fn from_query(query: &Query, start_time: MonotonicTime) -> Self {
        let operation = match query {
            Query::Lookup { .. } => Operation::Lookup,
            Query::Stat { .. } | Query::GetAttributes { .. } => Operation::Stat,
            Query::OpenListing { .. } => Operation::OpenListing,
            Query::ReadListing { .. } => Operation::ReadListing,
            _ => Operation::OtherQuery,
        };
        Self { operation, start_time }
    }
}

/// The latencies of the answered requests of one kind, since the shard started.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct LatencyHistogram {
    pub operation: &'static str,
    pub participants: &'static str,
    pub total_nanoseconds: u64,
    counts: [u64; BUCKET_COUNT],
}

impl LatencyHistogram {
    pub fn get_count(&self) -> u64 {
        self.counts.iter().sum()
    }

    pub fn add_samples(&mut self, other: &Self) {
        self.total_nanoseconds = self.total_nanoseconds.wrapping_add(other.total_nanoseconds);
        self.counts.iter_mut().zip(other.counts).for_each(|(sum, count)| *sum += count);
    }

    /// Yields each bucket's upper bound, which is `None` for the last, and its own count.
    pub fn iterate_buckets(&self) -> impl Iterator<Item = (Option<Duration>, u64)> {
        self.counts.iter().enumerate().map(|(index, &count)| {
            let bound = Duration::from_nanos(FIRST_BOUND_NANOSECONDS << index);
            ((index + 1 < BUCKET_COUNT).then_some(bound), count)
        })
    }

    #[inline]
    fn record_latency(&mut self, start_time: MonotonicTime, end_time: MonotonicTime) {
        let nanoseconds = end_time.0.saturating_sub(start_time.0);
        let index = u64::BITS - (nanoseconds / FIRST_BOUND_NANOSECONDS).leading_zeros();
        self.counts[(index as usize).min(BUCKET_COUNT - 1)] += 1;
        self.total_nanoseconds = self.total_nanoseconds.wrapping_add(nanoseconds);
    }
}

pub(crate) struct Latencies {
    /// By operation, then by participant count.
    histograms: Vec<LatencyHistogram>,
    /// Replies that wait for the log: the position, the histogram's index and the start time.
    held_samples: VecDeque<(LogPosition, usize, MonotonicTime)>,
}

impl Latencies {
    pub(crate) fn new() -> Self {
        let histograms = OPERATION_LABELS.iter().flat_map(|&operation| {
            PARTICIPANT_LABELS.map(|participants| LatencyHistogram {
                operation,
                participants,
                ..Default::default()
            })
        });
        Self { histograms: histograms.collect(), held_samples: VecDeque::new() }
    }

    pub(crate) fn handle_log_durable(&mut self, durable: LogPosition, now: MonotonicTime) {
        while let Some((_, index, start_time)) =
            self.held_samples.pop_front_if(|(position, ..)| *position <= durable)
        {
            self.histograms[index].record_latency(start_time, now);
        }
    }

    /// Ends `timer` when the reply that was just sent with `policy` may leave.
    #[inline]
    pub(crate) fn record_reply(
        &mut self,
        timer: RequestTimer,
        participant_count: u8,
        policy: SendPolicy,
        now: MonotonicTime,
        outbox: &Outbox,
    ) {
        let class_count = PARTICIPANT_LABELS.len();
        let class = usize::from(participant_count).clamp(1, class_count) - 1;
        let index = timer.operation as usize * class_count + class;
        let position = outbox.get_end_position();
        if policy == SendPolicy::Immediate || position == outbox.get_durable_position() {
            self.histograms[index].record_latency(timer.start_time, now);
        } else {
            self.held_samples.push_back((position, index, timer.start_time));
        }
    }

    /// Returns the histograms that have samples.
    pub(crate) fn get_histograms(&self) -> Vec<LatencyHistogram> {
        let histograms = self.histograms.iter();
        histograms.filter(|histogram| histogram.get_count() > 0).cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn samples_fall_into_the_first_bucket_whose_bound_exceeds_them() {
        for (nanoseconds, expected_microseconds) in [
            (0, Some(250)),
            (249_999, Some(250)),
            (250_000, Some(500)),
            (3_000_000, Some(4000)),
            (u64::MAX, None),
        ] {
            let mut histogram = LatencyHistogram::default();
            histogram.record_latency(MonotonicTime(0), MonotonicTime(nanoseconds));
            let bucket = histogram.iterate_buckets().find(|&(_, count)| count > 0);
            assert_eq!(bucket, Some((expected_microseconds.map(Duration::from_micros), 1)));
        }
    }
}
