//! The figures of a run, as JSON and as text.

mod timeline;

use std::collections::BTreeMap;
use std::fmt;
use std::io::Write;

use indicatif::HumanCount;
use serde::Serialize;

use self::timeline::{PhaseSummary, summarize_phases};
pub(crate) use self::timeline::{TimelinePoint, summarize_timeline};
use crate::latency::Latencies;
use crate::measurements::{Counts, Measurements, OperationCounts};
use crate::operation::OperationKind;
use crate::server_counts::ServerCounts;
use crate::workloads::STAT_STORM_NAME;

/// Writes `report` to stdout, as one JSON object or as text.
pub(crate) fn print_report(
    report: &(impl Serialize + fmt::Display),
    is_json: bool,
) -> anyhow::Result<()> {
    let text = if is_json { serde_json::to_string(report)? + "\n" } else { report.to_string() };
    Ok(std::io::stdout().write_all(text.as_bytes())?)
}

/// Returns `numerator / denominator`, or 0 if the denominator is 0, since JSON has no NaN.
pub(crate) fn compute_ratio(numerator: u64, denominator: f64) -> f64 {
    if denominator > 0.0 { numerator as f64 / denominator } else { 0.0 }
}

pub(crate) fn format_rate(rate: f64) -> String {
    if rate < 100.0 { format!("{rate:.1}") } else { HumanCount(rate.round() as u64).to_string() }
}

/// Rates and latencies of one timed window.
#[derive(Debug, Serialize)]
pub(crate) struct Throughput {
    pub(crate) duration_seconds: f64,
    /// `None` on a mount without a counter.
    cross_server_ops_per_second: Option<f64>,
    /// `None` on any mount, where an operation's participants are unknown.
    cross_server_p99_ms: Option<f64>,
    /// Of all operations that change something.
    change_p99_ms: f64,
    total_ops_per_second: f64,
    by_participant_count: BTreeMap<usize, u64>,
    operations: BTreeMap<OperationKind, OperationSummary>,
}

#[derive(Debug, Serialize)]
struct OperationSummary {
    count: u64,
    p50_ms: f64,
    p99_ms: f64,
    p999_ms: f64,
    max_ms: f64,
}

impl OperationSummary {
    fn new(OperationCounts { count, latencies }: &OperationCounts) -> Self {
        let [p50_ms, p99_ms, p999_ms, max_ms] =
            [0.5, 0.99, 0.999, 1.0].map(|quantile| latencies.get_quantile_ms(quantile));
        Self { count: *count, p50_ms, p99_ms, p999_ms, max_ms }
    }
}

impl Throughput {
    pub(crate) fn new(counts: &Counts, duration_seconds: f64, is_mounted: bool) -> Self {
        let cross_server = (!is_mounted).then_some(&counts.cross_server);
        let by_participant_count = counts.by_participant_count.iter().copied().enumerate();
        let operations = counts.operations.iter();
        let mut change_latencies: Latencies = Latencies::default();
        for (_, counts) in operations.clone().filter(|(kind, _)| kind.is_change()) {
            change_latencies.merge_from(&counts.latencies);
        }
        Self {
            duration_seconds,
            cross_server_ops_per_second: cross_server
                .map(|counts| compute_ratio(counts.count, duration_seconds)),
            cross_server_p99_ms: cross_server.map(|counts| counts.latencies.get_quantile_ms(0.99)),
            change_p99_ms: change_latencies.get_quantile_ms(0.99),
            total_ops_per_second: compute_ratio(counts.get_operation_count(), duration_seconds),
            by_participant_count: by_participant_count.filter(|(_, count)| *count > 0).collect(),
            operations: operations
                .map(|(kind, counts)| (*kind, OperationSummary::new(counts)))
                .collect(),
        }
    }
}

impl fmt::Display for Throughput {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "{:<18}{:>13}{:>12}{:>10}{:>10}{:>10}{:>10}",
            "operation", "count", "per second", "p50 ms", "p99 ms", "p99.9 ms", "max ms"
        )?;
        for (kind, summary) in &self.operations {
            let OperationSummary { count, p50_ms, p99_ms, p999_ms, max_ms } = summary;
            writeln!(
                formatter,
                "{:<18}{:>13}{:>12}{p50_ms:>10.2}{p99_ms:>10.2}{p999_ms:>10.2}{max_ms:>10.2}",
                kind.get_name(),
                HumanCount(*count).to_string(),
                format_rate(compute_ratio(*count, self.duration_seconds)),
            )?;
        }
        writeln!(formatter)?;
        if !self.by_participant_count.is_empty() {
            let counts = self.by_participant_count.iter();
            let texts: Vec<String> =
                counts.map(|(key, count)| format!("{key}: {}", HumanCount(*count))).collect();
            write_figure(formatter, "Changes by participant count", texts.join("   "))?;
        }
        write_figure(formatter, "Operations per second", format_rate(self.total_ops_per_second))?;
        if let Some(rate) = self.cross_server_ops_per_second
            && rate > 0.0
        {
            let latency = self.cross_server_p99_ms.map(|p99_ms| format!(", p99 {p99_ms:.2} ms"));
            let text = format_rate(rate) + &latency.unwrap_or_default();
            write_figure(formatter, "Cross-server operations per second", text)?;
        }
        Ok(())
    }
}

/// Writes one line of a report, with `value` in a column.
pub(crate) fn write_figure(
    formatter: &mut fmt::Formatter<'_>,
    label: &str,
    value: impl fmt::Display,
) -> fmt::Result {
    writeln!(formatter, "{label:<37}{value}")
}

/// How the operations that avoid the faulty servers fared in part of a fault run.
#[derive(Debug, Clone, Serialize)]
pub(crate) struct IsolationSummary {
    pub(crate) offered_ops_per_second: f64,
    pub(crate) completed_ops_per_second: f64,
    pub(crate) completed_percent: f64,
    /// Of all offered operations.
    pub(crate) share_percent: f64,
    pub(crate) p99_ms: f64,
    pub(crate) job_starts_per_second: f64,
}

impl IsolationSummary {
    pub(crate) fn new(measurements: &Measurements, start_seconds: f64, end_seconds: f64) -> Self {
        let (sum, seconds) = measurements.sum_intervals(start_seconds, end_seconds);
        let completed_count = sum.isolated_count;
        let offered_count = sum.offered.isolated_count;
        Self {
            offered_ops_per_second: compute_ratio(offered_count, seconds),
            completed_ops_per_second: compute_ratio(completed_count, seconds),
            completed_percent: 100.0 * compute_ratio(completed_count, offered_count as f64),
            share_percent: 100.0 * compute_ratio(offered_count, sum.offered.count as f64),
            p99_ms: sum.offered.isolated_latencies.get_quantile_ms(0.99),
            job_starts_per_second: compute_ratio(sum.mkdir_count, seconds),
        }
    }
}

impl fmt::Display for IsolationSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} of {} per second completed ({:.1}%), p99 {:.2} ms, {:.0}% of all operations; \
             {} job starts per second",
            format_rate(self.completed_ops_per_second),
            format_rate(self.offered_ops_per_second),
            self.completed_percent,
            self.p99_ms,
            self.share_percent,
            format_rate(self.job_starts_per_second),
        )
    }
}

/// What the metadata servers received.
#[derive(Debug, Serialize)]
struct ServerSummary {
    requests_per_second: f64,
    changes_per_second: f64,
    /// Reads that no client's cache answered.
    queries_per_second: f64,
    cross_server_ops_per_second: f64,
    revocations_per_second: f64,
    requests_per_cross_server_op: f64,
}

impl ServerSummary {
    fn new(counts: ServerCounts) -> Self {
        let compute_rate = |count| compute_ratio(count, counts.duration_seconds);
        Self {
            requests_per_second: compute_rate(counts.request_count),
            changes_per_second: compute_rate(counts.change_count),
            queries_per_second: compute_rate(counts.query_count),
            cross_server_ops_per_second: compute_rate(counts.cross_server_count),
            revocations_per_second: compute_rate(counts.revocation_count),
            requests_per_cross_server_op: compute_ratio(
                counts.request_count,
                counts.cross_server_count as f64,
            ),
        }
    }
}

impl fmt::Display for ServerSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [requests, changes, queries] =
            [self.requests_per_second, self.changes_per_second, self.queries_per_second]
                .map(format_rate);
        let text = format!("{requests}, with {changes} changes and {queries} queries");
        write_figure(formatter, "Requests to servers per second", text)?;
        if self.requests_per_cross_server_op > 0.0 {
            let text = format!("{:.2}", self.requests_per_cross_server_op);
            write_figure(formatter, "Requests per cross-server operation", text)?;
        }
        write_figure(
            formatter,
            "Lease revocations per second",
            format_rate(self.revocations_per_second),
        )
    }
}

/// The writers' rate in the two halves of `stat-storm`.
#[derive(Debug, Serialize)]
struct StormSummary {
    creates_per_second_before: f64,
    creates_per_second_during: f64,
    loss_percent: f64,
}

impl StormSummary {
    fn new(measurements: &Measurements) -> Self {
        let half_seconds = measurements.duration_seconds / 2.0;
        let [before, during] = [0.0, half_seconds].map(|start_seconds| {
            let (sum, seconds) =
                measurements.sum_intervals(start_seconds, start_seconds + half_seconds);
            compute_ratio(sum.change_count, seconds)
        });
        Self {
            creates_per_second_before: before,
            creates_per_second_during: during,
            loss_percent: 100.0 * (1.0 - compute_ratio(during as u64, before)),
        }
    }
}

/// The report of `varve bench`.
#[derive(Debug, Serialize)]
pub(crate) struct BenchReport<'a> {
    workload: &'a str,
    processes: usize,
    clients: usize,
    offered_ops_per_second: Option<f64>,
    #[serde(flatten)]
    throughput: Throughput,
    jobs_per_second: f64,
    mismatch_count: u64,
    unsent_count: u64,
    failed_call_count: u64,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    phases: Vec<PhaseSummary>,
    #[serde(skip_serializing_if = "Option::is_none")]
    servers: Option<ServerSummary>,
    #[serde(skip_serializing_if = "Option::is_none")]
    isolated: Option<IsolationSummary>,
    #[serde(skip_serializing_if = "Option::is_none")]
    stat_storm: Option<StormSummary>,
    timeline: Vec<TimelinePoint>,
    /// The input of `varve bench merge`.
    measurements: &'a Measurements,
}

impl<'a> BenchReport<'a> {
    pub(crate) fn new(measurements: &'a Measurements) -> Self {
        let Measurements { counts, duration_seconds, .. } = measurements;
        let mut throughput = Throughput::new(counts, *duration_seconds, measurements.is_mounted);
        if measurements.has_mount_counters {
            throughput.cross_server_ops_per_second =
                Some(compute_ratio(counts.cross_server.count, *duration_seconds));
        }
        Self {
            workload: &measurements.workload,
            processes: measurements.process_count,
            clients: measurements.client_count,
            offered_ops_per_second: measurements.offered_rate,
            throughput,
            jobs_per_second: compute_ratio(counts.job_count, *duration_seconds),
            mismatch_count: measurements.mismatches.count,
            unsent_count: counts.unsent_count,
            failed_call_count: counts.failed_count,
            phases: summarize_phases(measurements),
            servers: measurements.server_counts.map(ServerSummary::new),
            isolated: (!measurements.faulty_servers.is_empty())
                .then(|| IsolationSummary::new(measurements, 0.0, *duration_seconds)),
            stat_storm: (measurements.workload == STAT_STORM_NAME)
                .then(|| StormSummary::new(measurements)),
            timeline: summarize_timeline(measurements),
            measurements,
        }
    }
}

impl fmt::Display for BenchReport<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let pacing = match self.offered_ops_per_second {
            Some(rate) => format!("{} per second offered", format_rate(rate)),
            None => "closed loop".to_owned(),
        };
        writeln!(
            formatter,
            "{}: {} processes on {} {}, {pacing}, {:.2} s\n",
            self.workload.escape_debug(),
            HumanCount(self.processes as u64),
            HumanCount(self.clients as u64),
            if self.measurements.is_mounted { "mounts" } else { "clients" },
            self.throughput.duration_seconds,
        )?;
        self.throughput.fmt(formatter)?;
        if self.jobs_per_second > 0.0 {
            write_figure(formatter, "Jobs per second", format_rate(self.jobs_per_second))?;
        }
        if let Some(servers) = &self.servers {
            servers.fmt(formatter)?;
        }
        for (number, phase) in (1..).zip(&self.phases) {
            write_figure(formatter, &format!("Phase {number}, per second"), phase)?;
        }
        if self.unsent_count > 0 {
            write_figure(formatter, "Operations due but unsent", HumanCount(self.unsent_count))?;
        }
        if let Some(isolated) = &self.isolated {
            let Counts { background_count, unanswered_count, .. } = self.measurements.counts;
            let text = format!("{background_count}, of which {unanswered_count} had no answer");
            write_figure(formatter, "Avoiding the faulty servers", isolated)?;
            write_figure(formatter, "Retried in the background", text)?;
        }
        if let Some(storm) = &self.stat_storm {
            let text = format!(
                "{} before the storm, {} during it ({:.1}% loss)",
                format_rate(storm.creates_per_second_before),
                format_rate(storm.creates_per_second_during),
                storm.loss_percent
            );
            write_figure(formatter, "Creates per second", text)?;
        }
        write_figure(formatter, "Wrong answers", self.mismatch_count)
    }
}
