//! A server of a replicated cluster fails or is taken out, while all processes keep running.

use std::time::Duration;

use anyhow::ensure;
use varve_cluster::faults::Fault;
use varve_proto::{MetadataServerId, MetadataServerSet};

use super::figures::Figure;
use super::restart::{find_recovery, get_rate};
use super::{BASELINE_SECONDS, DEFAULT_COUNTS, Experiment, Findings, WorkloadName};

pub(super) const REPLICA_COUNT: usize = 3;
/// Time after the fault from which latency should be normal again.
const DETECTION_SECONDS: f64 = 2.0;

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub(super) enum FailoverFault {
    Kill,
    /// Also kill the next server, which follows the first one's shard
    KillTwo,
    Pause,
    /// Cut the links to all other servers. Clients still reach the server
    Partition,
    HungDisk,
    /// Add 200 ms to each fsync
    SlowDisk,
    /// Kill all servers, and start all others
    KillAll,
    /// Stop each server gracefully and start it again
    RollingRestart,
    Drain,
}

pub(super) fn run_failover(
    experiment: &Experiment,
    fault: FailoverFault,
) -> anyhow::Result<Findings> {
    let mut load =
        experiment.start_load(WorkloadName::Climate, MetadataServerSet::EMPTY, DEFAULT_COUNTS)?;
    let start = load.get_time();
    inject_fault(experiment, fault)?;
    load.wait_for(experiment.args.duration.as_secs_f64())?;
    let end = load.get_time();
    let measurements = load.finish_load()?;
    repair_fault(experiment, fault)?;

    let get_quantile_ms = |start, end, quantile| {
        measurements.sum_intervals(start, end).0.latencies.get_quantile_ms(quantile)
    };
    let limit_seconds = match fault {
        FailoverFault::RollingRestart | FailoverFault::Drain => 0.25,
        FailoverFault::KillTwo => 3.0,
        FailoverFault::KillAll => 5.0,
        _ => 2.0,
    };
    let operations = measurements.counts.operations.values();
    let longest_ms = operations.map(|it| it.latencies.get_quantile_ms(1.0)).fold(0.0, f64::max);
    let baseline_p99_ms = get_quantile_ms(0.0, BASELINE_SECONDS, 0.99);
    let mut p99 = Figure::new(
        "p99_ms_after_2_seconds",
        get_quantile_ms(start + DETECTION_SECONDS, end, 0.99),
    );
    if fault == FailoverFault::SlowDisk {
        p99 = p99.with_maximum(2.0 * baseline_p99_ms);
    }
    let mut figures = vec![
        Figure::new("longest_wait_ms", longest_ms).with_maximum(1000.0 * limit_seconds),
        Figure::new("p99_ms_before", baseline_p99_ms),
        p99,
    ];
    if !matches!(fault, FailoverFault::RollingRestart | FailoverFault::Drain) {
        let baseline_rate = get_rate(&measurements, (0.0, BASELINE_SECONDS));
        let seconds = find_recovery(&measurements, start, 0.9 * baseline_rate).lasting_time - start;
        let figure = Figure::new("seconds_until_90_percent_of_rate", seconds);
        figures.push(figure.with_maximum(limit_seconds));
    }
    Ok((measurements, figures))
}

fn inject_fault(experiment: &Experiment, fault: FailoverFault) -> anyhow::Result<()> {
    let Experiment { testbed, server, .. } = *experiment;
    let all_servers = testbed.get_servers();
    let inject_fault = |fault: Fault| fault.inject_into(&testbed.cluster, server);
    match fault {
        FailoverFault::Kill => inject_fault(Fault::Kill),
        FailoverFault::KillTwo => {
            let next_server = MetadataServerId(((server.to_index() + 1) % all_servers.len()) as u8);
            testbed.cluster.kill_running_servers([server, next_server].into_iter().collect())
        }
        FailoverFault::Pause => inject_fault(Fault::Pause),
        FailoverFault::Partition => inject_fault(Fault::Partition(all_servers)),
        FailoverFault::HungDisk => inject_fault(Fault::HungDisk),
        FailoverFault::SlowDisk => inject_fault(Fault::SlowDisk(Duration::from_millis(200))),
        FailoverFault::KillAll => {
            testbed.cluster.kill_running_servers(all_servers)?;
            testbed.cluster.start_metadata_servers(all_servers - server.into())
        }
        FailoverFault::RollingRestart => all_servers.iter().try_for_each(|server| {
            testbed.cluster.stop_server(server)?;
            testbed.cluster.start_all()
        }),
        FailoverFault::Drain => run_drain_command(experiment, &[]),
    }
}

fn repair_fault(experiment: &Experiment, fault: FailoverFault) -> anyhow::Result<()> {
    let Experiment { testbed, server, .. } = *experiment;
    if fault != FailoverFault::KillTwo {
        testbed.cluster.check_running(testbed.get_servers() - server.into())?;
    }
    if fault == FailoverFault::Drain {
        run_drain_command(experiment, &["--cancel"])?;
    }
    testbed.cluster.kill_server(server)?;
    testbed.cluster.start_all()
}

fn run_drain_command(experiment: &Experiment, options: &[&str]) -> anyhow::Result<()> {
    let mut command = experiment.testbed.cluster.create_command();
    command.args(["drain-server", &experiment.server.to_string()]).args(options);
    ensure!(command.status()?.success(), "varve drain-server failed");
    Ok(())
}
