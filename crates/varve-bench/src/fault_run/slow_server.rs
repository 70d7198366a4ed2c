//! One server is paused, has a slow disk, or loses its connections, inside other servers' batches.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use futures::future::join_all;
use varve_client::{ClientOptions, Connector};
use varve_cluster::faults::Fault;

use super::figures::{Figure, summarize_isolation};
use super::{DEFAULT_COUNTS, Experiment, Findings, WorkloadName};
use crate::threads::{Cancellation, ThreadGroup};
use crate::workloads::list_project_directories;

const FSYNC_DELAY: Duration = Duration::from_millis(200);
/// The fault outlasts the measured window by this, so that the operations of the window end under
/// it. A mkdir that ended after the fault could rightly select the recovered server.
const COMPLETION_SECONDS: f64 = 2.0;
/// Load after the fault, in which the waiting operations complete.
const RECOVERY_SECONDS: f64 = 2.0;
/// Projects, from the busiest down, whose striped directories are read during the fault.
const READ_PROJECT_COUNT: usize = 8;
const READ_INTERVAL: Duration = Duration::from_millis(20);
const READ_TIMEOUT: Duration = Duration::from_millis(500);

pub(super) fn run_pause(experiment: &Experiment) -> anyhow::Result<Findings> {
    measure_isolation(experiment, Fault::Pause)
}

pub(super) fn run_slow_disk(experiment: &Experiment) -> anyhow::Result<Findings> {
    measure_isolation(experiment, Fault::SlowDisk(FSYNC_DELAY))
}

fn measure_isolation(experiment: &Experiment, fault: Fault) -> anyhow::Result<Findings> {
    let faulty_servers = experiment.server.into();
    let mut load = experiment.start_load(WorkloadName::Climate, faulty_servers, DEFAULT_COUNTS)?;
    let start = load.get_time();
    fault.inject_into(&experiment.testbed.cluster, experiment.server)?;
    let readers = start_directory_readers(experiment.testbed.connector.clone())?;
    load.wait_for(experiment.args.duration.as_secs_f64())?;
    let end = load.get_time();
    load.wait_for(COMPLETION_SECONDS)?;
    drop(readers);
    fault.remove_from(&experiment.testbed.cluster, experiment.server)?;
    load.wait_for(RECOVERY_SECONDS)?;
    let measurements = load.finish_load()?;
    let mut figures = summarize_isolation(&measurements, start, end);
    let unanswered_count = measurements.counts.unanswered_count;
    figures.push(Figure::from_count("unanswered_operations", unanswered_count).with_maximum(0.0));
    Ok((measurements, figures))
}

/// Keeps sending stat and readdir for busy directories that have a stripe on the faulty server.
/// These calls are expected to time out; the test is that they delay nothing else.
fn start_directory_readers(connector: Connector) -> anyhow::Result<ThreadGroup> {
    let cancellation = Arc::<Cancellation>::default();
    let thread_cancellation = cancellation.clone();
    ThreadGroup::spawn_threads(1, &cancellation, async move |_| {
        let options = ClientOptions { timeout: Some(READ_TIMEOUT), ..ClientOptions::default() };
        let client = connector.create_client(options);
        let readers = list_project_directories(READ_PROJECT_COUNT).map(async |path| {
            loop {
                client.stat(&path[..]).await.ok();
                client.read_directory(&path[..]).await.ok();
                tokio::time::sleep(READ_INTERVAL).await;
            }
        });
        thread_cancellation.run_until_cancelled(join_all(readers)).await;
        client.close().await;
        Ok(())
    })
}

/// Every operation must still succeed exactly once: a second execution would fail with `EEXIST`
/// or `ENOENT`, and a lost one would show in the stats and listings of its job.
pub(super) fn run_broken_connections(experiment: &Experiment) -> anyhow::Result<Findings> {
    let Experiment { testbed, server, .. } = *experiment;
    let mut load =
        experiment.start_load(WorkloadName::Climate, Default::default(), DEFAULT_COUNTS)?;
    let count_aborts = || testbed.sum_statuses(testbed.get_servers(), |it| it.counters.abort_count);
    let initial_abort_count = count_aborts()?;
    let (mut random, mut break_count) = (Rng::with_seed(experiment.seed), 0);
    let end = load.get_time() + experiment.args.duration.as_secs_f64();
    while load.get_time() < end {
        let disconnected_peers = testbed.get_servers() - server.into();
        let fault = Fault::Disconnect(disconnected_peers);
        fault.inject_into(&testbed.cluster, server)?;
        fault.remove_from(&testbed.cluster, server)?;
        break_count += disconnected_peers.len() as u64;
        load.wait_for(0.2 + 0.2 * random.f64())?;
    }
    load.wait_for(RECOVERY_SECONDS)?;
    let figures = vec![
        Figure::from_count("broken_connections", break_count),
        Figure::from_count("aborted_attempts", count_aborts()? - initial_abort_count),
    ];
    Ok((load.finish_load()?, figures))
}
