//! The figures of parts of the timed window: each interval, and each phase of the schedule.

use std::fmt;

use serde::Serialize;

use super::{ServerSummary, compute_ratio, format_rate};
use crate::clock::to_seconds;
use crate::measurements::{INTERVAL, Interval, Measurements};

/// How long the calls took that completed in some time.
#[derive(Debug, Serialize)]
struct CallSummary {
    /// From the scheduled time.
    change_p50_ms: f64,
    change_p99_ms: f64,
    change_max_ms: f64,
    /// From the send time.
    change_call_p99_ms: f64,
    /// From the send time, and also of reads.
    longest_call_ms: f64,
    failed_calls: u64,
}

impl CallSummary {
    fn new(interval: &Interval) -> Self {
        Self {
            change_p50_ms: interval.change_latencies.get_quantile_ms(0.5),
            change_p99_ms: interval.change_latencies.get_quantile_ms(0.99),
            change_max_ms: interval.change_latencies.get_quantile_ms(1.0),
            change_call_p99_ms: interval.change_durations.get_quantile_ms(0.99),
            longest_call_ms: to_seconds(interval.longest_call) * 1000.0,
            failed_calls: interval.failed_count,
        }
    }
}

#[derive(Debug, Serialize)]
pub(crate) struct TimelinePoint {
    time_seconds: f64,
    operations: u64,
    cross_server_operations: u64,
    p99_ms: f64,
    #[serde(flatten)]
    calls: CallSummary,
    #[serde(flatten)]
    isolated: Option<IsolatedTimelinePoint>,
}

#[derive(Debug, Serialize)]
struct IsolatedTimelinePoint {
    isolated_offered: u64,
    isolated_completed: u64,
    isolated_p99_ms: f64,
}

pub(crate) fn summarize_timeline(measurements: &Measurements) -> Vec<TimelinePoint> {
    let summarize_interval = |(index, interval): (u64, &Interval)| TimelinePoint {
        time_seconds: to_seconds(index * INTERVAL),
        operations: interval.latencies.get_count(),
        cross_server_operations: interval.cross_server_count,
        p99_ms: interval.latencies.get_quantile_ms(0.99),
        calls: CallSummary::new(interval),
        isolated: (!measurements.faulty_servers.is_empty()).then(|| IsolatedTimelinePoint {
            isolated_offered: interval.offered.isolated_count,
            isolated_completed: interval.isolated_count,
            isolated_p99_ms: interval.offered.isolated_latencies.get_quantile_ms(0.99),
        }),
    };
    (0..).zip(&measurements.timeline).map(summarize_interval).collect()
}

#[derive(Debug, Serialize)]
pub(super) struct PhaseSummary {
    start_seconds: f64,
    duration_seconds: f64,
    offered_ops_per_second: f64,
    cross_server_ops_per_second: f64,
    total_ops_per_second: f64,
    #[serde(flatten)]
    calls: CallSummary,
    servers: Option<ServerSummary>,
}

pub(super) fn summarize_phases(measurements: &Measurements) -> Vec<PhaseSummary> {
    let mut start_seconds = 0.0;
    let mut summaries = Vec::new();
    for (index, phase) in measurements.phases.iter().enumerate() {
        let (sum, seconds) =
            measurements.sum_intervals(start_seconds, start_seconds + phase.seconds);
        let server_counts = measurements.phase_server_counts.get(index).copied().flatten();
        summaries.push(PhaseSummary {
            start_seconds,
            duration_seconds: phase.seconds,
            offered_ops_per_second: phase.rate,
            cross_server_ops_per_second: compute_ratio(sum.cross_server_count, seconds),
            total_ops_per_second: compute_ratio(sum.latencies.get_count(), seconds),
            calls: CallSummary::new(&sum),
            servers: server_counts.map(ServerSummary::new),
        });
        start_seconds += phase.seconds;
    }
    summaries
}

impl fmt::Display for PhaseSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let CallSummary { change_p99_ms, longest_call_ms, failed_calls, .. } = self.calls;
        write!(
            formatter,
            "{} offered, {} cross-server, p99 {change_p99_ms:.1} ms, longest call \
             {longest_call_ms:.1} ms, {failed_calls} failed",
            format_rate(self.offered_ops_per_second),
            format_rate(self.cross_server_ops_per_second),
        )
    }
}
