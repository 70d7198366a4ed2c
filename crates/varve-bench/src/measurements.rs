//! Raw results of a run, from which every reported figure is computed.

use std::collections::BTreeMap;

use anyhow::ensure;
use serde::{Deserialize, Serialize};

use crate::clock::{MILLISECOND, Nanoseconds, to_seconds};
use crate::latency::Latencies;
use crate::load::Phase;
use crate::operation::OperationKind;
use crate::server_counts::ServerCounts;

/// Length of one [`Interval`].
pub(crate) const INTERVAL: Nanoseconds = 100 * MILLISECOND;
/// Wrong answers whose descriptions are kept.
const MAX_DESCRIBED_MISMATCH_COUNT: usize = 20;
/// Bounds the timeline of a merged report.
const MAX_START_DIFFERENCE_SECONDS: f64 = 86_400.0;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Measurements {
    pub(crate) workload: String,
    /// One per generator. They detect a report that is merged twice.
    pub(crate) run_keys: Vec<String>,
    pub(crate) process_count: usize,
    pub(crate) client_count: usize,
    /// Of the last generator.
    #[serde(default)]
    pub(crate) set_up_end_unix_seconds: f64,
    pub(crate) start_unix_seconds: f64,
    pub(crate) duration_seconds: f64,
    pub(crate) offered_rate: Option<f64>,
    #[serde(default)]
    pub(crate) phases: Vec<Phase>,
    /// One for each phase, or none.
    #[serde(default)]
    pub(crate) phase_server_counts: Vec<Option<ServerCounts>>,
    pub(crate) is_mounted: bool,
    #[serde(default)]
    pub(crate) has_mount_counters: bool,
    pub(crate) faulty_servers: Vec<u8>,
    pub(crate) counts: Counts,
    pub(crate) server_counts: Option<ServerCounts>,
    pub(crate) mismatches: Mismatches,
    pub(crate) timeline: Vec<Interval>,
}

/// Totals of the timed window. Latencies also cover the operations in flight at its end.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Counts {
    pub(crate) operations: BTreeMap<OperationKind, OperationCounts>,
    pub(crate) cross_server: OperationCounts,
    /// Successful changes, indexed by participant count.
    pub(crate) by_participant_count: Vec<u64>,
    pub(crate) job_count: u64,
    /// Operations that were due before the end but found no idle process.
    pub(crate) unsent_count: u64,
    /// Operations that continued in the background while their process started another job.
    pub(crate) background_count: u64,
    /// Those of them that received no answer.
    pub(crate) unanswered_count: u64,
    /// Calls that ended without an answer, and whose job was abandoned.
    #[serde(default)]
    pub(crate) failed_count: u64,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct OperationCounts {
    pub(crate) count: u64,
    pub(crate) latencies: Latencies,
}

/// The operations that completed in 100 ms. An operation is *isolated* if its lookups and
/// participants avoid the faulty servers of a fault run.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Interval {
    pub(crate) latencies: Latencies<1>,
    /// From the scheduled time.
    pub(crate) change_latencies: Latencies<1>,
    /// From the send time.
    pub(crate) change_durations: Latencies<1>,
    pub(crate) longest_call: Nanoseconds,
    pub(crate) failed_count: u64,
    pub(crate) change_count: u64,
    pub(crate) cross_server_count: u64,
    pub(crate) mkdir_count: u64,
    pub(crate) isolated_count: u64,
    /// The operations that were due in this interval, in a fault run.
    pub(crate) offered: OfferedOperations,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct OfferedOperations {
    pub(crate) count: u64,
    pub(crate) isolated_count: u64,
    /// Mkdirs whose path is isolated, but for which the file system selected a faulty server.
    /// They count in the interval in which they were sent.
    pub(crate) misplaced_count: u64,
    pub(crate) isolated_latencies: Latencies<1>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Mismatches {
    pub(crate) count: u64,
    pub(crate) descriptions: Vec<String>,
}

impl Mismatches {
    pub(crate) fn add_mismatch(&mut self, description: String) {
        self.merge_from(&Self { count: 1, descriptions: vec![description] });
    }

    fn merge_from(&mut self, other: &Self) {
        self.count += other.count;
        self.descriptions.extend_from_slice(&other.descriptions);
        self.descriptions.truncate(MAX_DESCRIBED_MISMATCH_COUNT);
    }

    /// Fails, listing the first wrong answers, if there are any.
    pub(crate) fn check_empty(&self) -> anyhow::Result<()> {
        ensure!(
            self.count == 0,
            "wrong answers: {}\n  {}",
            self.count,
            self.descriptions.join("\n  ")
        );
        Ok(())
    }
}

impl OperationCounts {
    #[inline]
    pub(crate) fn add_operation(&mut self, latency: Nanoseconds, is_counted: bool) {
        self.count += u64::from(is_counted);
        self.latencies.record_latency(latency);
    }

    fn merge_from(&mut self, other: &Self) {
        self.count += other.count;
        self.latencies.merge_from(&other.latencies);
    }
}

impl Counts {
    pub(crate) fn merge_from(&mut self, other: &Self) {
        for (kind, counts) in &other.operations {
            self.operations.entry(*kind).or_default().merge_from(counts);
        }
        self.cross_server.merge_from(&other.cross_server);
        for (participant_count, count) in other.by_participant_count.iter().enumerate() {
            *get_or_extend(&mut self.by_participant_count, participant_count) += count;
        }
        self.job_count += other.job_count;
        self.failed_count += other.failed_count;
        self.unsent_count += other.unsent_count;
        self.background_count += other.background_count;
        self.unanswered_count += other.unanswered_count;
    }

    pub(crate) fn get_operation_count(&self) -> u64 {
        self.operations.values().map(|counts| counts.count).sum()
    }
}

impl Interval {
    pub(crate) fn merge_from(&mut self, other: &Self) {
        self.latencies.merge_from(&other.latencies);
        self.change_latencies.merge_from(&other.change_latencies);
        self.change_durations.merge_from(&other.change_durations);
        self.longest_call = self.longest_call.max(other.longest_call);
        self.failed_count += other.failed_count;
        self.change_count += other.change_count;
        self.cross_server_count += other.cross_server_count;
        self.mkdir_count += other.mkdir_count;
        self.isolated_count += other.isolated_count;
        self.offered.count += other.offered.count;
        self.offered.isolated_count += other.offered.isolated_count;
        self.offered.misplaced_count += other.offered.misplaced_count;
        self.offered.isolated_latencies.merge_from(&other.offered.isolated_latencies);
    }
}

impl Measurements {
    /// Returns the sum of the intervals from `start_seconds` to `end_seconds`, and their length in
    /// seconds.
    pub(crate) fn sum_intervals(&self, start_seconds: f64, end_seconds: f64) -> (Interval, f64) {
        let end_index = to_interval_index(end_seconds).min(self.timeline.len());
        let start_index = to_interval_index(start_seconds).min(end_index);
        let mut sum = Interval::default();
        self.timeline[start_index..end_index].iter().for_each(|interval| sum.merge_from(interval));
        (sum, (end_index - start_index) as f64 * to_seconds(INTERVAL))
    }

    /// Combines the runs of several generators. The window spans from the first start to the last
    /// end, so runs that did not overlap gain nothing.
    pub(crate) fn merge_runs(runs: &[Self]) -> anyhow::Result<Self> {
        let start = runs.iter().map(|run| run.start_unix_seconds).fold(f64::INFINITY, f64::min);
        let mut merged = Self {
            workload: runs[0].workload.clone(),
            start_unix_seconds: start,
            offered_rate: runs.iter().map(|run| run.offered_rate).sum(),
            faulty_servers: runs[0].faulty_servers.clone(),
            // Each generator has counted the load of all.
            server_counts: runs.iter().find_map(|run| run.server_counts),
            phase_server_counts: (0..runs[0].phases.len())
                .map(|index| runs.iter().find_map(|run| *run.phase_server_counts.get(index)?))
                .collect(),
            phases: runs[0].phases.iter().map(|&phase| Phase { rate: 0.0, ..phase }).collect(),
            has_mount_counters: runs.iter().all(|run| run.has_mount_counters || !run.is_mounted),
            ..Self::default()
        };
        for run in runs {
            let offset_seconds = run.start_unix_seconds - start;
            ensure!(
                run.workload == merged.workload && run.faulty_servers == merged.faulty_servers,
                "the reports differ in workload ({:?} and {:?}) or in faulty servers",
                merged.workload,
                run.workload
            );
            ensure!(
                !run.run_keys.iter().any(|key| merged.run_keys.contains(key)),
                "the report of one generator is given twice"
            );
            ensure!(
                offset_seconds <= MAX_START_DIFFERENCE_SECONDS,
                "the runs started {offset_seconds:.0} seconds apart"
            );
            let list_lengths =
                |phases: &[Phase]| Vec::from_iter(phases.iter().map(|it| it.seconds));
            ensure!(
                list_lengths(&run.phases) == list_lengths(&merged.phases),
                "the reports differ in the phases of --rate"
            );
            merged
                .phases
                .iter_mut()
                .zip(&run.phases)
                .for_each(|(sum, phase)| sum.rate += phase.rate);
            merged.run_keys.extend_from_slice(&run.run_keys);
            merged.process_count += run.process_count;
            merged.client_count += run.client_count;
            merged.duration_seconds =
                merged.duration_seconds.max(offset_seconds + run.duration_seconds);
            merged.set_up_end_unix_seconds =
                merged.set_up_end_unix_seconds.max(run.set_up_end_unix_seconds);
            merged.is_mounted |= run.is_mounted;
            merged.counts.merge_from(&run.counts);
            merged.mismatches.merge_from(&run.mismatches);
            for (index, interval) in (to_interval_index(offset_seconds)..).zip(&run.timeline) {
                get_or_extend(&mut merged.timeline, index).merge_from(interval);
            }
        }
        Ok(merged)
    }
}

fn to_interval_index(seconds: f64) -> usize {
    (seconds / to_seconds(INTERVAL)).round() as usize
}

/// Returns `items[index]`, after extending `items` with default values if it is too short.
#[inline]
pub(crate) fn get_or_extend<T: Default>(items: &mut Vec<T>, index: usize) -> &mut T {
    if items.len() <= index {
        items.resize_with(index + 1, T::default);
    }
    &mut items[index]
}
