//! `varve chaos`: records a contended load while servers fail, and checks the record.
//!
//! Each group is four callers on separate clients that contend on a few names with every kind of
//! operation, time out, and submit requests again. A `climate` load runs beside them. Up to three
//! servers at a time are killed (also just after a restart), paused, slowed in their disk or links, cut
//! off in one or both directions, or given a failing fsync; sometimes all are killed. A server that
//! exits without such a cause fails the run. With `--replicas 3`, disks are also erased, replaced by
//! old copies, and made to hang.
//!
//! | Option | Further rounds, each with those faults beside or after it |
//! |---|---|
//! | `--grow` | The cluster starts with one server, grows to `--metadata-servers`, and is then replicated |
//! | `--administration` | `set-replicas`; `drain-server`; `recover` after two members of a shard stay away; full disks; bad blocks on two servers; a lost disk whose copies outlast the retained log. The run lasts until each has happened |
//! | `--command-pairs` | Two at once of `fsck --repair`, `set-shards`, `set-replicas`, `drain-server`, `set-data-replicas`, `drain-data-server` and `rebalance-data`. Half of the pairs meet faults, and a killed data server. Four more clients write files on four data servers, and compare every byte. Two of them are paused across each pair, for up to 30 s |
//!
//! After each such round, a striped mkdir must succeed, and every shard must regain its copies within
//! two minutes.

mod contents_load;
mod mount_load;
mod recorded_load;

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use indicatif::HumanCount;
use serde::Serialize;
use varve_check::history::History;
use varve_check::linearizability::{CheckOptions, CheckReport, check_history};
use varve_client::Connector;
use varve_cluster::ClusterSpecification;
use varve_cluster::faults::{FaultKind, FaultSchedule, SLOW_COPY_ENVIRONMENT, ScheduleOptions};

use self::contents_load::ContentsLoad;
use self::mount_load::MountGroup;
use self::recorded_load::RecordedLoad;
use crate::arguments::{parse_duration, parse_rate};
use crate::backend::{ClusterArgs, Target};
use crate::load::{LoadPlan, LoadRun};
use crate::names::generate_seed;
use crate::progress::Progress;
use crate::report::{print_report, write_figure};
use crate::testbed::{Testbed, TestbedArgs};
use crate::workloads::Climate;

const CLIMATE_PROCESS_COUNT: usize = 256;
const CLIMATE_CLIENT_COUNT: usize = 8;

/// Arguments of `varve chaos`.
#[derive(Debug, clap::Args)]
pub struct ChaosArgs {
    /// Length of the load and the faults
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = parse_duration)]
    duration: Duration,
    /// Servers of a new cluster
    #[arg(long, value_name = "N", default_value = "5")]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=128))]
    metadata_servers: u8,
    /// Copies of each shard in a new cluster. With three or more, disks are also lost, replaced by
    /// old copies, and made to hang
    #[arg(long, value_name = "R", default_value = "1")]
    replicas: u8,
    /// Start with one server, and grow to N servers and R replicas during the faults
    #[arg(long, conflicts_with = "external_faults")]
    grow: bool,
    /// Also drain servers, change the replica count, recover shards, fill disks, damage stores and
    /// slow their copies, each at least once. Needs five servers and three replicas
    #[arg(long, conflicts_with_all = ["external_faults", "mounts"])]
    administration: bool,
    /// Also write files on four data servers, and run two administrative commands at a time, with
    /// paused clients. Needs five servers and three replicas
    #[arg(long, conflicts_with_all = ["external_faults", "mounts", "grow", "administration"])]
    command_pairs: bool,
    /// Also stall one or two servers repeatedly, and others every 3 to 40 s
    #[arg(long, conflicts_with = "external_faults")]
    slow_servers: bool,
    /// Groups of four contending callers, each with its own history
    #[arg(long, value_name = "N", default_value = "8")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=1024))]
    groups: u16,
    /// Also mount the cluster N times, and record one more group that makes system calls
    #[arg(long, value_name = "N", default_value = "0", conflicts_with = "external_faults")]
    #[arg(value_parser = clap::value_parser!(u8).range(0..=8))]
    mounts: u8,
    /// Cross-server operations per second of the climate load that runs beside them
    #[arg(long, value_name = "R", default_value = "2000", value_parser = parse_rate)]
    rate: f64,
    /// Seed of the faults and the operations [default: random]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Inject no fault and start no cluster: load the cluster of --config while something else
    /// makes it fail
    #[arg(long, conflicts_with_all = ["dir", "base_port", "metadata_servers", "replicas"])]
    external_faults: bool,
    /// Print the report as one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    testbed: TestbedArgs,
    #[command(flatten)]
    cluster: ClusterArgs,
}

impl ChaosArgs {
    fn create_schedule_options(&self) -> ScheduleOptions<'static> {
        use FaultKind::*;
        let mut options =
            ScheduleOptions { has_slow_servers: self.slow_servers, ..Default::default() };
        if self.administration {
            options.administration =
                vec![FullDisk, BadBlocks, SlowCopy, SetReplicas, Drain, Recover];
        }
        if self.command_pairs {
            options.administration = vec![CommandPair; 2];
        }
        if self.grow {
            options.growth_target = Some((self.metadata_servers.into(), self.replicas.into()));
        }
        options
    }
}

#[derive(Debug, Default, Serialize)]
struct ChaosReport {
    seed: u64,
    faults: BTreeMap<FaultKind, u64>,
    in_doubt_at_restart_count: u64,
    checked_operation_count: usize,
    mount_operation_count: usize,
    unknown_outcome_count: usize,
    applied_unknown_outcome_count: usize,
    climate_operation_count: u64,
    compared_file_count: usize,
    /// False with `--external-faults`, where fsck is left to the operator.
    is_fsck_run: bool,
}

/// Runs the load, checks its history and prints the report. Fails on any broken promise.
pub fn run_chaos(args: ChaosArgs) -> anyhow::Result<()> {
    ensure!(
        !(args.administration || args.command_pairs)
            || args.metadata_servers >= 5 && args.replicas >= 3,
        "--administration and --command-pairs need --metadata-servers 5 and --replicas 3, or more"
    );
    let seed = args.seed.unwrap_or_else(generate_seed);
    let result = if args.external_faults {
        run_and_check_load(&args, seed, args.cluster.load_connector()?, None)
    } else {
        let testbed = Testbed::start_cluster(
            &args.testbed,
            ClusterSpecification {
                metadata_server_count: if args.grow { 1 } else { args.metadata_servers.into() },
                replica_count: if args.grow { 1 } else { args.replicas.into() },
                data_server_count: if args.command_pairs { 4 } else { 0 },
                data_replica_count: if args.command_pairs { 2 } else { 1 },
                ..Default::default()
            },
            if args.administration { &SLOW_COPY_ENVIRONMENT } else { &[] },
        )?;
        let result = run_and_check_load(&args, seed, testbed.connector.clone(), Some(&testbed));
        testbed.finish_run(result)
    };
    print_report(&result.with_context(|| format!("chaos with --seed {seed}"))?, args.json)
}

fn run_and_check_load(
    args: &ChaosArgs,
    seed: u64,
    connector: Connector,
    testbed: Option<&Testbed>,
) -> anyhow::Result<ChaosReport> {
    let timeout = args.cluster.get_timeout();
    let target = Target::Cluster {
        connector: connector.clone(),
        timeout,
        waits_for_space: args.administration,
    };
    let counts = (CLIMATE_PROCESS_COUNT, CLIMATE_CLIENT_COUNT);
    let plan =
        LoadPlan { seed, ..LoadPlan::create_open_ended("climate", target, counts, args.rate) };
    let mut climate = LoadRun::start_run(plan, Climate::new(1.0, 0.0, Vec::new()))?;
    climate.wait_until(0.0);
    let schedule_options = args.create_schedule_options();
    let start_contents_load = || {
        ContentsLoad::start_load(
            connector.clone(),
            schedule_options.are_clients_paused.clone(),
            seed,
        )
    };
    let contents_load = args.command_pairs.then(start_contents_load).transpose()?;
    let load = RecordedLoad::start_load(
        connector,
        timeout,
        args.administration,
        args.groups.into(),
        seed,
    )?;
    if testbed.is_none() {
        eprintln!("varve: the load is running; faults may start");
    }

    let mut schedule =
        testbed.map(|testbed| FaultSchedule::new(&testbed.cluster, schedule_options, seed));
    let end_seconds = climate.get_elapsed_seconds() + args.duration.as_secs_f64();
    climate.set_expected_duration(end_seconds);
    let mut run_faults = || {
        while climate.wait_until(0.0)
            && (climate.get_elapsed_seconds() < end_seconds
                || schedule.as_ref().is_some_and(|it| !it.has_run_all_kinds()))
        {
            match &mut schedule {
                Some(schedule) => schedule.run_round()?,
                None => drop(climate.wait_until(end_seconds)),
            }
        }
        Ok(())
    };
    let mount_history = match testbed.filter(|_| args.mounts > 0) {
        Some(testbed) => {
            let mount_points = testbed.create_mounts(args.mounts.into())?;
            let group = MountGroup::create_directories(&testbed.connector)?;
            Some(group.record_history(&mount_points, seed, timeout, run_faults)?)
        }
        None => run_faults().map(|()| None)?,
    };
    climate.end_timed_window();
    let measurements = climate.collect_measurements();
    let mount_operation_count =
        mount_history.as_ref().map_or(0, |history| history.changes.len() + history.queries.len());
    let histories = load.collect_histories();
    let compared_file_count = contents_load.map_or(Ok(0), ContentsLoad::finish_load)?;
    if let Some(testbed) = testbed {
        testbed.cluster.check_running(testbed.cluster.list_metadata_servers()?)?;
    }
    let directory = testbed.map_or(Path::new("."), |testbed| testbed.cluster.get_directory());
    let histories: Vec<_> = histories?.into_iter().chain(mount_history).collect();
    let check_reports = check_histories(
        &histories,
        &CheckOptions { allows_full_disk: args.administration, ..Default::default() },
        directory,
    )?;
    let measurements = measurements?;
    measurements.mismatches.check_empty()?;
    testbed.map(Testbed::verify_cluster).transpose()?;

    let sum_reports =
        |get_count: fn(&CheckReport) -> usize| check_reports.iter().map(get_count).sum();
    Ok(ChaosReport {
        seed,
        in_doubt_at_restart_count: schedule.as_ref().map_or(0, |schedule| schedule.in_doubt_count),
        faults: schedule.map(|schedule| schedule.fault_counts).unwrap_or_default(),
        checked_operation_count: sum_reports(|report| report.operation_count),
        mount_operation_count,
        unknown_outcome_count: sum_reports(|report| report.unknown_count),
        applied_unknown_outcome_count: sum_reports(|report| report.applied_unknown_count),
        climate_operation_count: measurements.counts.get_operation_count(),
        compared_file_count,
        is_fsck_run: testbed.is_some(),
    })
}

/// Saves the first history that does not pass in `output_directory`.
fn check_histories(
    histories: &[History],
    options: &CheckOptions,
    output_directory: &Path,
) -> anyhow::Result<Vec<CheckReport>> {
    let (mut progress, mut reports) = (Progress::new(), Vec::<CheckReport>::new());
    for history in histories {
        let operation_count = reports.iter().map(|report| report.operation_count as u64).sum();
        progress.show_stage(
            "checking",
            reports.len() as f64 / histories.len() as f64,
            operation_count,
        );
        match check_history(history, options) {
            Ok(report) => reports.push(report),
            Err(error) => {
                let path = output_directory.join(format!("history-{}.json", std::process::id()));
                let saved = std::fs::write(&path, serde_json::to_vec(history)?);
                saved.with_context(|| format!("{error}\ncannot save the history in {path:?}"))?;
                bail!("{error}\nthe history is in {}", path.display());
            }
        }
    }
    Ok(reports)
}

impl fmt::Display for ChaosReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_figure(formatter, "Seed", self.seed)?;
        if self.is_fsck_run {
            let faults: Vec<String> =
                self.faults.iter().map(|(kind, count)| format!("{kind:?} {count}")).collect();
            write_figure(formatter, "Faults", faults.join(", "))?;
            write_figure(
                formatter,
                "Transactions in doubt at restarts",
                self.in_doubt_at_restart_count,
            )?;
        }
        let checked_count = HumanCount(self.checked_operation_count as u64);
        write_figure(formatter, "Recorded operations", format!("{checked_count}, linearizable"))?;
        if self.mount_operation_count > 0 {
            let mount_count = HumanCount(self.mount_operation_count as u64);
            write_figure(formatter, "Of them through mounts", mount_count)?;
        }
        let text = format!(
            "{}, of which {} were applied",
            self.unknown_outcome_count, self.applied_unknown_outcome_count
        );
        write_figure(formatter, "Changes without a reply", text)?;
        let text = format!("{}, no wrong answer", HumanCount(self.climate_operation_count));
        write_figure(formatter, "Climate operations", text)?;
        if self.compared_file_count > 0 {
            let text = format!("{}, no wrong byte", HumanCount(self.compared_file_count as u64));
            write_figure(formatter, "Reads of whole files", text)?;
        }
        write_figure(
            formatter,
            "fsck",
            if self.is_fsck_run { "clean" } else { "not run: run `varve fsck`" },
        )
    }
}
