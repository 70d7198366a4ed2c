//! One server stays dead, and the others must neither block nor accumulate state.

use std::time::Duration;

use anyhow::Context;
use futures::{StreamExt, TryStreamExt, stream};
use varve_client::{Client, ClientOptions};
use varve_proto::{DirectoryHandle, MetadataServerSet, Name, NewFile};

use super::figures::{Figure, summarize_isolation};
use super::{DEFAULT_COUNTS, Experiment, Findings, ScenarioLoad, WorkloadName};
use crate::names::generate_random_key;
use crate::report::IsolationSummary;
use crate::testbed::{POLL_INTERVAL, Testbed};
use crate::threads::block_on_future;
use crate::workloads::list_project_directories;

/// The time after the crash by which the healthy servers must be unblocked.
const UNBLOCKING_SECONDS: f64 = 2.0;
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const PROBE_CONCURRENCY: usize = 16;
/// Memory and log size vary with the phase of the checkpoints. Only more than this is growth.
const NOISE_FACTOR: f64 = 1.1;
/// A namespace that shrinks further could hide a leak.
const MIN_FILE_COUNT_FACTOR: f64 = 0.85;

/// Means over the healthy servers.
struct ResourceUse {
    memory_mib: f64,
    log_mib: f64,
    unsettled_count: f64,
    /// It grows until the first operations that wait for the dead server time out.
    file_count: f64,
}

pub(super) fn run_dead_server(experiment: &Experiment) -> anyhow::Result<Findings> {
    let (testbed, dead_servers) = (experiment.testbed, experiment.server.into());
    let healthy_servers = testbed.get_servers() - dead_servers;
    let mut load = experiment.start_load(WorkloadName::Climate, dead_servers, DEFAULT_COUNTS)?;
    let mut directories = resolve_project_directories(testbed)?;
    directories.retain(|directory| {
        healthy_servers.contains_all(directory.shards.to_unreplicated_servers())
    });

    let start = load.get_time();
    let end = start + experiment.args.duration.as_secs_f64().max(2.0 * UNBLOCKING_SECONDS);
    testbed.cluster.kill_running_servers(dead_servers)?;
    let resolution_seconds = measure_resolution_time(testbed, healthy_servers, &mut load, start)?;
    let blocked_count = count_blocked_directories(testbed, &directories)?;
    let mut measure_at_fraction = |fraction: f64| {
        load.wait_until(start + fraction * (end - start))?;
        measure_resources(testbed, healthy_servers)
    };
    let (early_use, middle_use) = (measure_at_fraction(0.2)?, measure_at_fraction(0.6)?);
    let final_use = measure_at_fraction(1.0)?;

    load.end_timed_window();
    // Under load some key is always locked, so this count needs the load to have stopped.
    std::thread::sleep(PROBE_TIMEOUT);
    let locked_count = testbed.sum_statuses(healthy_servers, |status| status.locked_key_count)?;
    testbed.cluster.start_metadata_servers(dead_servers)?;
    let measurements = load.finish_load()?;

    let early = IsolationSummary::new(&measurements, start + 1.5, start + UNBLOCKING_SECONDS);
    let mut figures = summarize_isolation(&measurements, start, end);
    figures.extend([
        Figure::new("job_starts_per_second_within_2_s", early.job_starts_per_second)
            .with_minimum(1.0),
        Figure::new("seconds_until_nothing_in_doubt", resolution_seconds)
            .with_maximum(UNBLOCKING_SECONDS),
        Figure::from_count("healthy_directories_probed", directories.len() as u64),
        Figure::from_count("healthy_directories_blocked", blocked_count).with_maximum(0.0),
        Figure::from_count("locked_keys_after_the_load", locked_count).with_maximum(0.0),
        Figure::new("memory_mib_per_server_after_a_fifth", early_use.memory_mib),
        Figure::new("memory_mib_per_server_after_three_fifths", middle_use.memory_mib),
        Figure::new("memory_mib_per_server_at_end", final_use.memory_mib)
            .with_maximum(NOISE_FACTOR * early_use.memory_mib),
        Figure::new("log_mib_per_server_after_a_fifth", early_use.log_mib),
        Figure::new("log_mib_per_server_at_end", final_use.log_mib)
            .with_maximum(NOISE_FACTOR * early_use.log_mib),
        Figure::new("unsettled_per_server_after_a_fifth", early_use.unsettled_count),
        Figure::new("unsettled_per_server_at_end", final_use.unsettled_count),
        Figure::new("files_per_server_after_a_fifth", early_use.file_count),
        Figure::new("files_per_server_at_end", final_use.file_count)
            .with_minimum(MIN_FILE_COUNT_FACTOR * early_use.file_count),
    ]);
    Ok((measurements, figures))
}

/// Returns the seconds from `start` until no transaction on `servers` holds locks in recovery.
/// Observes at least `UNBLOCKING_SECONDS`.
fn measure_resolution_time(
    testbed: &Testbed,
    servers: MetadataServerSet,
    load: &mut ScenarioLoad,
    start: f64,
) -> anyhow::Result<f64> {
    let mut resolution_seconds = None;
    loop {
        let in_doubt_count = testbed.sum_statuses(servers, |status| status.in_doubt_count)?;
        let seconds = load.get_time() - start;
        resolution_seconds = resolution_seconds.or(Some(seconds)).filter(|_| in_doubt_count == 0);
        if seconds > UNBLOCKING_SECONDS {
            return Ok(resolution_seconds.unwrap_or(f64::INFINITY));
        }
        load.wait_for(2.0 * POLL_INTERVAL.as_secs_f64())?;
    }
}

fn resolve_project_directories(testbed: &Testbed) -> anyhow::Result<Vec<DirectoryHandle>> {
    block_on_future(async {
        let client = testbed.connector.create_client(ClientOptions::default());
        let lookups = stream::iter(list_project_directories(usize::MAX))
            .map(async |path| client.resolve_directory(&path[..]).await);
        let directories = lookups.buffer_unordered(PROBE_CONCURRENCY).try_collect().await;
        client.close().await;
        directories.context("cannot look up the project directories")
    })
}

fn count_blocked_directories(
    testbed: &Testbed,
    directories: &[DirectoryHandle],
) -> anyhow::Result<u64> {
    block_on_future(async {
        let options = ClientOptions { timeout: Some(PROBE_TIMEOUT), ..ClientOptions::default() };
        let client = testbed.connector.create_client(options);
        let name = Name::new(format!("probe-{:x}", generate_random_key()))?;
        let probes =
            stream::iter(directories).map(|directory| probe_directory(&client, *directory, &name));
        let results: Vec<_> = probes.buffer_unordered(PROBE_CONCURRENCY).collect().await;
        client.close().await;
        Ok(results.iter().filter(|result| result.is_err()).count() as u64)
    })
}

async fn probe_directory(
    client: &Client,
    directory: DirectoryHandle,
    name: &Name,
) -> Result<(), varve_client::Error> {
    client.read_directory_of(directory).await?.collect_entries().await?;
    client.create_at(directory, name.clone(), NewFile::Regular, 0o644).await?;
    client.unlink_at(directory, name.clone()).await.map(drop)
}

fn measure_resources(testbed: &Testbed, servers: MetadataServerSet) -> anyhow::Result<ResourceUse> {
    let (mut memory_bytes, mut log_bytes) = (0, 0);
    for server in servers.iter() {
        let pid = testbed.cluster.get_pid(server).context("a healthy server has exited")?;
        let statistics = std::fs::read_to_string(format!("/proc/{pid}/statm"))?;
        let page_count: u64 = statistics.split(' ').nth(1).unwrap_or_default().parse()?;
        memory_bytes += page_count * rustix::param::page_size() as u64;
        let segments = std::fs::read_dir(testbed.get_log_directory(server))?;
        // A segment may be recycled between the listing and the stat.
        log_bytes +=
            segments.filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len())).sum::<u64>();
    }
    let get_mean = |sum: u64| sum as f64 / servers.len() as f64;
    Ok(ResourceUse {
        memory_mib: get_mean(memory_bytes >> 20),
        log_mib: get_mean(log_bytes >> 20),
        file_count: get_mean(testbed.sum_statuses(servers, |status| status.file_count)?),
        unsettled_count: get_mean(testbed.sum_statuses(servers, |status| status.unsettled_count)?),
    })
}
