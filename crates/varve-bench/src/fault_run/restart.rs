//! A server restarts with thousands of transactions in doubt, while all processes resend.

use anyhow::ensure;
use varve_net::Faults;
use varve_proto::MetadataServerSet;

use super::figures::Figure;
use super::{BASELINE_SECONDS, Experiment, Findings, ScenarioLoad, WorkloadName};
use crate::clock::to_seconds;
use crate::measurements::{INTERVAL, Measurements};
use crate::report::{IsolationSummary, compute_ratio};
use crate::testbed::POLL_INTERVAL;

const DEFAULT_COUNTS: (usize, usize) = (40_000, 1000);
const WITHHOLDING_TIMEOUT_SECONDS: f64 = 30.0;
/// Load after the restart.
const OBSERVATION_SECONDS: f64 = 6.0;
/// The rate is averaged over this long, so that one slow interval does not count as a failure.
const RATE_WINDOW_SECONDS: f64 = 0.5;

/// Processes wait for the restarting server, so that all of them resend at once. Only operations
/// that need one of `dead_servers` continue in the background.
pub(super) fn run_restart(
    experiment: &Experiment,
    in_doubt_count: u64,
    dead_servers: MetadataServerSet,
) -> anyhow::Result<Findings> {
    let Experiment { testbed, server, .. } = *experiment;
    let mut load = experiment.start_load(WorkloadName::Climate, dead_servers, DEFAULT_COUNTS)?;
    let mut baseline = (0.0, BASELINE_SECONDS);
    if !dead_servers.is_empty() {
        testbed.cluster.kill_running_servers(dead_servers)?;
        load.wait_for(BASELINE_SECONDS)?;
        baseline = (load.get_time() - BASELINE_SECONDS + 1.0, load.get_time());
    }
    withhold_outcomes(experiment, &mut load, in_doubt_count)?;
    testbed.cluster.kill_running_servers(server.into())?;
    load.wait_for(experiment.args.duration.as_secs_f64())?;

    let start = load.get_time();
    testbed.cluster.start_metadata_servers(server.into())?;
    let answer_seconds = load.get_time() - start;
    let replayed_count =
        testbed.sum_statuses(server.into(), |it| it.counters.in_doubt_at_start_count)?;
    load.wait_until(start + answer_seconds + OBSERVATION_SECONDS)?;
    let remaining_count = testbed.sum_statuses(server.into(), |status| status.in_doubt_count)?;
    load.end_timed_window();
    testbed.cluster.start_metadata_servers(dead_servers)?;
    let measurements = load.finish_load()?;

    let baseline_rate = get_rate(&measurements, baseline);
    let recovery = find_recovery(&measurements, start, 0.9 * baseline_rate);
    let lowest_percent = 100.0 * compute_ratio(recovery.lowest_rate as u64, baseline_rate);
    let mut figures = vec![
        Figure::new("operations_per_second_before", baseline_rate),
        Figure::new(
            "operations_per_second_just_before_start",
            get_rate(&measurements, (start - 0.5, start)),
        ),
        Figure::from_count("in_doubt_at_start", replayed_count).with_minimum(in_doubt_count as f64),
        Figure::new("seconds_until_first_answer", answer_seconds).with_maximum(1.0),
        Figure::new("seconds_until_90_percent_first_reached", recovery.first_time - start),
        Figure::new("lowest_percent_of_rate_afterwards", lowest_percent),
        Figure::new("seconds_until_90_percent_of_rate", recovery.lasting_time - start)
            .with_maximum(2.0),
        Figure::from_count("in_doubt_at_end_of_load", remaining_count),
    ];
    if !dead_servers.is_empty() {
        let percent =
            IsolationSummary::new(&measurements, baseline.0, baseline.1).completed_percent;
        figures.push(Figure::new("isolated_completed_percent_before", percent).with_minimum(95.0));
    }
    Ok((measurements, figures))
}

fn withhold_outcomes(
    experiment: &Experiment,
    load: &mut ScenarioLoad,
    required_count: u64,
) -> anyhow::Result<()> {
    let Experiment { testbed, server, .. } = *experiment;
    testbed
        .cluster
        .set_faults(server, Faults { is_withholding_outcomes: true, ..Faults::default() })?;
    let deadline = load.get_time() + WITHHOLDING_TIMEOUT_SECONDS;
    loop {
        let count = testbed.sum_statuses(server.into(), |status| status.undecided_count)?;
        // The wait also lets the counted records become durable.
        load.wait_for(POLL_INTERVAL.as_secs_f64())?;
        if count >= required_count {
            return Ok(());
        }
        ensure!(
            load.get_time() < deadline,
            "metadata server {server} has only {count} of {required_count} transactions without an \
             outcome after {WITHHOLDING_TIMEOUT_SECONDS} s: raise --processes or --rate"
        );
    }
}

/// Returns completed operations per second; with a dead server, those that avoid it.
pub(super) fn get_rate(measurements: &Measurements, (start, end): (f64, f64)) -> f64 {
    let (sum, seconds) = measurements.sum_intervals(start, end);
    let has_dead_server = !measurements.faulty_servers.is_empty();
    let count = if has_dead_server { sum.isolated_count } else { sum.latencies.get_count() };
    compute_ratio(count, seconds)
}

/// Each time is the end of an interval that reaches the required rate, as does the window that it
/// begins. It is infinite if there is none.
#[derive(Debug, PartialEq)]
pub(super) struct Recovery {
    first_time: f64,
    /// The lowest rate of any window from `first_time` on.
    lowest_rate: f64,
    /// No later window is below the rate, so a burst of resent requests cannot hide a stall.
    pub(super) lasting_time: f64,
}

pub(super) fn find_recovery(measurements: &Measurements, start: f64, rate: f64) -> Recovery {
    let step = to_seconds(INTERVAL);
    let last_time = measurements.duration_seconds - RATE_WINDOW_SECONDS - step;
    let indexes = (start / step).ceil() as usize..(last_time / step) as usize;
    let times = indexes.map(|index| index as f64 * step);
    let get_window_rate = |time: f64| get_rate(measurements, (time, time + RATE_WINDOW_SECONDS));
    let is_below = |time: &f64| {
        get_rate(measurements, (*time, time + step)).min(get_window_rate(*time)) < rate
    };
    let find_time_after = |bound: f64| {
        let time = times.clone().find(|time| *time > bound && !is_below(time));
        time.map_or(f64::INFINITY, |time| time + step)
    };
    let last_dip = times.clone().rfind(|time| get_window_rate(*time) < rate);
    let window_rates = times.clone().skip_while(is_below).map(get_window_rate);
    Recovery {
        first_time: find_time_after(f64::NEG_INFINITY),
        lowest_rate: window_rates.reduce(f64::min).unwrap_or(0.0),
        lasting_time: find_time_after(last_dip.unwrap_or(f64::NEG_INFINITY)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::measurements::Interval;

    fn create_measurements(phases: &[(usize, u64)]) -> Measurements {
        let counts = phases.iter().flat_map(|&(length, count)| std::iter::repeat_n(count, length));
        let create_interval = |count| {
            let mut interval = Interval::default();
            (0..count).for_each(|_| interval.latencies.record_latency(1));
            interval
        };
        let timeline: Vec<Interval> = counts.map(create_interval).collect();
        Measurements {
            duration_seconds: timeline.len() as f64 / 10.0,
            timeline,
            ..Default::default()
        }
    }

    /// Returns the first time, the lowest rate and the lasting time, in tenths.
    fn summarize_recovery(phases: &[(usize, u64)]) -> [f64; 3] {
        let recovery = find_recovery(&create_measurements(phases), 0.5, 90.0);
        [recovery.first_time, recovery.lowest_rate, recovery.lasting_time]
            .map(|value| (value * 10.0).round() / 10.0)
    }

    #[test]
    fn short_burst_is_no_recovery() {
        assert_eq!(summarize_recovery(&[(10, 0), (1, 20), (11, 0), (40, 10)]), [2.3, 100.0, 2.3]);
    }

    #[test]
    fn recovery_lasts_only_from_the_end_of_the_last_dip() {
        assert_eq!(summarize_recovery(&[(10, 0), (2, 100), (12, 0), (30, 10)]), [1.1, 0.0, 2.5]);
        assert_eq!(summarize_recovery(&[(10, 0), (20, 10), (5, 8), (30, 10)]), [1.1, 80.0, 3.6]);
    }

    #[test]
    fn rate_that_ends_low_has_not_recovered() {
        assert_eq!(summarize_recovery(&[(10, 0), (30, 10), (10, 8)])[2], f64::INFINITY);
    }
}
