//! Many crashes, each of which catches transactions that only some participants have applied.

use fastrand::Rng;
use varve_proto::{MetadataServerId, MetadataServerSet};

use super::figures::Figure;
use super::log_audit::LogAudit;
use super::{DEFAULT_COUNTS, Experiment, Findings, WorkloadName};

/// Lets the processes catch up with their schedule before the next crash.
const HEALTHY_SECONDS: f64 = 0.5;
const MAX_DOWN_SECONDS: f64 = 0.3;

pub(super) fn run_crashes(
    experiment: &Experiment,
    crash_count: usize,
    workload: WorkloadName,
) -> anyhow::Result<Findings> {
    let mut audit = LogAudit::start_audit(experiment.testbed)?;
    let (measurements, mut figures) =
        audit.follow_logs(|| crash_servers(experiment, crash_count, workload))?;
    figures.extend(audit.finish_audit(experiment.testbed)?);
    Ok((measurements, figures))
}

fn crash_servers(
    experiment: &Experiment,
    crash_count: usize,
    workload: WorkloadName,
) -> anyhow::Result<Findings> {
    let testbed = experiment.testbed;
    let mut load = experiment.start_load(workload, MetadataServerSet::EMPTY, DEFAULT_COUNTS)?;
    load.0.set_expected_duration(1.2 * crash_count as f64);
    let mut random = Rng::with_seed(experiment.seed);
    let (mut killed_count, mut in_doubt_counts) = (0, Vec::new());
    for _ in 0..crash_count {
        let killed_servers = choose_servers_to_kill(testbed.get_servers(), &mut random);
        testbed.cluster.kill_running_servers(killed_servers)?;
        load.wait_for(MAX_DOWN_SECONDS * random.f64())?;
        testbed.cluster.start_metadata_servers(killed_servers)?;
        in_doubt_counts
            .push(testbed.sum_statuses(killed_servers, |it| it.counters.in_doubt_at_start_count)?);
        killed_count += killed_servers.len() as u64;
        testbed.wait_until_zero("transactions in doubt", |status| status.in_doubt_count)?;
        load.wait_for(HEALTHY_SECONDS)?;
    }
    let figures = vec![
        Figure::from_count("crashes", crash_count as u64),
        Figure::from_count("servers_killed", killed_count),
        Figure::from_count("in_doubt_at_restart_total", in_doubt_counts.iter().sum()),
        Figure::from_count(
            "in_doubt_at_restart_maximum",
            in_doubt_counts.into_iter().max().unwrap_or(0),
        ),
    ];
    Ok((load.finish_load()?, figures))
}

/// Each server is a coordinator and a participant at once, so any killed server is both.
fn choose_servers_to_kill(servers: MetadataServerSet, random: &mut Rng) -> MetadataServerSet {
    let server_count = match random.u8(..20) {
        0 => servers.len(),
        1..=6 => random.usize(2..=4),
        _ => 1,
    };
    let mut servers: Vec<MetadataServerId> = servers.iter().collect();
    random.shuffle(&mut servers);
    servers.into_iter().take(server_count).collect()
}
