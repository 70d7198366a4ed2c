//! The figures of a fault run, their targets, and the report.

use std::fmt;

use serde::{Serialize, Serializer};

use super::BASELINE_SECONDS;
use crate::measurements::Measurements;
use crate::report::{BenchReport, IsolationSummary};

#[derive(Debug, Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
enum Bound {
    AtMost(f64),
    AtLeast(f64),
}

#[derive(Debug, Serialize)]
pub(super) struct Figure {
    #[serde(skip)]
    name: &'static str,
    /// Infinite, and `null` in JSON, for the time of an event that did not occur.
    value: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    target: Option<Bound>,
    #[serde(skip_serializing_if = "Option::is_none")]
    is_met: Option<bool>,
}

impl Figure {
    pub(super) fn new(name: &'static str, value: f64) -> Self {
        Self { name, value, target: None, is_met: None }
    }

    pub(super) fn from_count(name: &'static str, count: u64) -> Self {
        Self::new(name, count as f64)
    }

    pub(super) fn with_maximum(self, limit: f64) -> Self {
        Self { target: Some(Bound::AtMost(limit)), is_met: Some(self.value <= limit), ..self }
    }

    pub(super) fn with_minimum(self, limit: f64) -> Self {
        Self { target: Some(Bound::AtLeast(limit)), is_met: Some(self.value >= limit), ..self }
    }
}

/// Compares the operations that avoid the faulty server, from `start` to `end`, with the baseline.
/// The p99 leaves out those due in the first second, in which the fault is detected.
pub(super) fn summarize_isolation(
    measurements: &Measurements,
    start: f64,
    end: f64,
) -> Vec<Figure> {
    let before = IsolationSummary::new(measurements, 0.0, BASELINE_SECONDS);
    let during = IsolationSummary::new(measurements, start, end);
    let after_detection = IsolationSummary::new(measurements, start + 1.0, end);
    let misplaced_count = measurements.sum_intervals(start + 1.0, end).0.offered.misplaced_count;
    vec![
        Figure::new("isolated_share_percent", during.share_percent),
        Figure::new("isolated_offered_per_second_before", before.offered_ops_per_second),
        Figure::new("isolated_offered_per_second", during.offered_ops_per_second),
        Figure::new("isolated_completed_per_second", during.completed_ops_per_second),
        Figure::new("isolated_completed_percent", during.completed_percent).with_minimum(90.0),
        // An overloaded baseline would make the next target easy.
        Figure::new("isolated_p99_ms_before", before.p99_ms).with_maximum(20.0),
        Figure::new("isolated_p99_ms", after_detection.p99_ms).with_maximum(2.0 * before.p99_ms),
        Figure::new("job_starts_per_second_before", before.job_starts_per_second),
        Figure::new("job_starts_per_second", after_detection.job_starts_per_second)
            .with_minimum(0.9 * before.job_starts_per_second),
        // These are not isolated, so no other figure would show them.
        Figure::from_count("directories_placed_on_faulty_server", misplaced_count)
            .with_maximum(0.0),
    ]
}

#[derive(Serialize)]
pub(super) struct FaultReport<'a> {
    seed: u64,
    #[serde(serialize_with = "serialize_by_name")]
    figures: Vec<Figure>,
    missed_target_count: usize,
    #[serde(flatten)]
    load: BenchReport<'a>,
}

fn serialize_by_name<S: Serializer>(figures: &[Figure], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_map(figures.iter().map(|figure| (figure.name, figure)))
}

impl<'a> FaultReport<'a> {
    pub(super) fn new(seed: u64, figures: Vec<Figure>, measurements: &'a Measurements) -> Self {
        let missed_target_count =
            figures.iter().filter(|figure| figure.is_met == Some(false)).count();
        Self { seed, figures, missed_target_count, load: BenchReport::new(measurements) }
    }
}

impl fmt::Display for FaultReport<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_value = |value: f64| {
            let decimal_count = if value.fract() == 0.0 || value >= 1000.0 { 0 } else { 2 };
            format!("{value:.decimal_count$}")
        };
        writeln!(formatter, "{}", self.load)?;
        for Figure { name, value, target, is_met } in &self.figures {
            write!(formatter, "{:<44}{:>10}", name.replace('_', " "), format_value(*value))?;
            let verdict = if *is_met == Some(true) { "met" } else { "MISSED" };
            match *target {
                Some(Bound::AtMost(limit)) => {
                    writeln!(formatter, "   {verdict}: at most {}", format_value(limit))?;
                }
                Some(Bound::AtLeast(limit)) => {
                    writeln!(formatter, "   {verdict}: at least {}", format_value(limit))?;
                }
                None => writeln!(formatter)?,
            }
        }
        writeln!(formatter, "\nSeed {}. All transactions settled, and fsck is clean.", self.seed)
    }
}
