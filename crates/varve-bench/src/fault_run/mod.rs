//! `varve fault-run`: measures one kind of failure under an open-loop load.
//!
//! Each scenario starts its own cluster of `--metadata-servers` (16), offers `climate` at `--rate`
//! (60,000), measures 3 s without a fault, and makes `--server` (0) faulty for `--duration` (6 s). In
//! `pause` and `slow-disk`, the fault lasts 2 s beyond that measured window, so that the window's
//! operations end under it. At the end it waits until all transactions are settled, and runs fsck. It
//! prints each figure beside its target; a missed target shows as `MISSED` and in
//! `missed_target_count`, and does not change the exit status. Every scenario requires 95% of `--rate`
//! before the fault.
//!
//! | Scenario | Fault | Targets |
//! |---|---|---|
//! | `crashes` | SIGKILL of one, several or all servers | Every transaction has one outcome in all logs |
//! | `pause` | SIGSTOP, while other clients stat and list directories striped over the server | Isolated operations complete 90% of their offered rate; their p99, at most 20 ms before the fault, is at most doubled after the first second. From then on, jobs start at 90% of their rate or more, and none gets a stripe on the server |
//! | `slow-disk` | 200 ms per fsync, with the same readers | The same |
//! | `broken-connections` | All peer connections of the server close, about three times a second | Every operation succeeds once |
//! | `restart` | The server ignores votes and outcomes until 5,000 records lack one, and is killed; 40,000 processes on 1,000 clients wait for it | It answers within 1 s of its start, and from 2 s after it at the latest, every 0.5 s window has 90% of the earlier rate |
//! | `dead-server` | SIGKILL without a restart | As `pause`. Within 2 s nothing is in doubt, jobs start, and every project directory on healthy servers can be listed and changed. Memory and log size at the end are at most 10% above those after a fifth of the duration, with at least 85% of the files |
//!
//! Every job touches every server, so sequential processes would soon all wait for the faulty one. The
//! generator therefore computes, from the layouts and inode numbers in its replies, which servers each
//! operation's lookups and participants are. An operation is *isolated* if it avoids the faulty
//! servers, and its process always waits for it. Any other operation continues in the background if it
//! is unanswered after 50 ms, and its process starts another job. Its answer is still checked. Once its
//! timeout (120 s) has passed, the process purges the abandoned run, so that the namespace stops
//! growing. A process also waits for a mkdir whose path is isolated, because the file system is
//! expected to pick healthy servers. If it picks the faulty one, the process still waits, and the mkdir
//! counts in `directories_placed_on_faulty_server`, by the time at which it was sent, instead of the
//! isolated operations. The latency of isolated operations is grouped by the time at which they were
//! due. An operation that was never sent counts as isolated, with the time that it waited.

mod crashes;
mod dead_server;
mod failover;
mod figures;
mod log_audit;
mod restart;
mod slow_server;

use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::{bail, ensure};
use varve_cluster::ClusterSpecification;
use varve_proto::{MetadataServerId, MetadataServerSet};

use self::figures::{FaultReport, Figure};
use crate::arguments::{create_count_parser, parse_duration, parse_rate};
use crate::backend::{DEFAULT_TIMEOUT, Target};
use crate::load::{LoadPlan, LoadRun};
use crate::measurements::Measurements;
use crate::names::generate_seed;
use crate::report::{compute_ratio, print_report};
use crate::testbed::{Testbed, TestbedArgs};
use crate::threads::choose_thread_count;
use crate::workloads::{Climate, Insertion, InsertionKind};

const WARM_UP: Duration = Duration::from_secs(2);
/// Timed load before the first fault, which gives the figures to compare with.
const BASELINE_SECONDS: f64 = 3.0;
/// (processes, clients). At the default rate, they sustain a mean latency of about 50 ms.
const DEFAULT_COUNTS: (usize, usize) = (8192, 64);

/// Arguments of `varve fault-run`.
#[derive(Debug, clap::Args)]
#[command(subcommand_value_name = "SCENARIO", subcommand_help_heading = "Scenarios")]
pub struct FaultRunArgs {
    #[command(subcommand)]
    scenario: Scenario,
    /// Servers of a new cluster
    #[arg(long, global = true, value_name = "N", default_value = "16")]
    #[arg(value_parser = clap::value_parser!(u8).range(3..=128))]
    metadata_servers: u8,
    /// The server that fails
    #[arg(long, global = true, value_name = "I", default_value = "0")]
    server: u8,
    /// Offered cross-server operations per second
    #[arg(long, global = true, value_name = "R", default_value = "60000")]
    #[arg(value_parser = parse_rate)]
    rate: f64,
    /// Logical processes [default: 8192; 40000 in restart]
    #[arg(long, global = true, value_name = "P", value_parser = create_count_parser())]
    processes: Option<usize>,
    /// Clients [default: 64; 1000 in restart]
    #[arg(long, global = true, value_name = "C", value_parser = create_count_parser())]
    clients: Option<usize>,
    /// Threads that run the clients [default: a quarter of the cores]
    #[arg(long, global = true, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// How long the server stays faulty
    #[arg(long, global = true, value_name = "SECONDS", default_value = "6")]
    #[arg(value_parser = parse_duration)]
    duration: Duration,
    /// Seed of the faults and the processes' choices [default: random]
    #[arg(long, global = true, value_name = "N")]
    seed: Option<u64>,
    /// Print the report as one JSON object
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    testbed: TestbedArgs,
}

#[derive(Debug, clap::Subcommand)]
enum Scenario {
    /// Kill one or several servers again and again, and compare the outcomes in all logs
    Crashes {
        #[arg(long, value_name = "N", default_value = "100", value_parser = create_count_parser())]
        count: usize,
        #[arg(long, value_enum, default_value = "climate")]
        workload: WorkloadName,
    },
    /// Pause one server, and measure the operations that avoid it
    Pause,
    /// Add 200 ms to each fsync of one server, and measure the operations that avoid it
    SlowDisk,
    /// Break one server's peer connections in mid-batch, several times a second
    BrokenConnections,
    /// Kill a server with thousands of transactions in doubt, and time its return
    Restart {
        /// Records without an outcome that its log must hold when it is killed
        #[arg(long, value_name = "N", default_value = "5000")]
        in_doubt: u64,
        /// A second server, which stays dead
        #[arg(long, value_name = "J")]
        dead_server: Option<u8>,
    },
    /// Keep one server dead, and check locks, directories, job starts, memory and logs elsewhere
    DeadServer,
    /// Fail a server of a cluster with three replicas, and measure all operations
    Failover {
        /// What happens to the server
        #[arg(value_enum)]
        fault: failover::FailoverFault,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum WorkloadName {
    Climate,
    StripedMkdir,
}

/// What every scenario needs.
struct Experiment<'a> {
    args: &'a FaultRunArgs,
    testbed: &'a Testbed,
    server: MetadataServerId,
    seed: u64,
}

/// The load's measurements, and the figures that the scenario derives from them.
type Findings = (Measurements, Vec<Figure>);

/// Runs a scenario and prints the report. Fails on a wrong answer, but not on a missed target.
pub fn run_fault_scenario(args: FaultRunArgs) -> anyhow::Result<()> {
    let is_replicated = matches!(args.scenario, Scenario::Failover { .. });
    let replica_count = if is_replicated { failover::REPLICA_COUNT } else { 1 };
    let metadata_server_count = args.metadata_servers.into();
    let specification =
        ClusterSpecification { metadata_server_count, replica_count, ..Default::default() };
    let testbed = Testbed::start_cluster(&args.testbed, specification, &[])?;
    let seed = args.seed.unwrap_or_else(generate_seed);
    let experiment =
        Experiment { args: &args, testbed: &testbed, server: MetadataServerId(args.server), seed };
    let result = experiment.run_scenario();
    let (measurements, figures) = testbed.finish_run(result)?;
    print_report(&FaultReport::new(seed, figures, &measurements), args.json)
}

impl Experiment<'_> {
    fn run_scenario(&self) -> anyhow::Result<Findings> {
        self.create_target().select_servers(&[self.args.server])?;
        let (measurements, mut figures) = match self.args.scenario {
            Scenario::Crashes { count, workload } => crashes::run_crashes(self, count, workload),
            Scenario::Pause => slow_server::run_pause(self),
            Scenario::SlowDisk => slow_server::run_slow_disk(self),
            Scenario::BrokenConnections => slow_server::run_broken_connections(self),
            Scenario::Restart { in_doubt, dead_server } => {
                ensure!(dead_server != Some(self.args.server), "--dead-server equals --server");
                let dead_servers = self.create_target().select_servers(dead_server.as_slice())?;
                restart::run_restart(self, in_doubt, dead_servers.to_unreplicated_servers())
            }
            Scenario::DeadServer => dead_server::run_dead_server(self),
            Scenario::Failover { fault } => failover::run_failover(self, fault),
        }?;
        self.testbed.verify_cluster()?;
        // Targets are relative to the baseline, so an overloaded one would make them easy.
        let (baseline, seconds) = measurements.sum_intervals(0.0, BASELINE_SECONDS);
        let rate = compute_ratio(baseline.cross_server_count, seconds);
        let figure = Figure::new("cross_server_operations_per_second_before", rate);
        figures.insert(0, figure.with_minimum(0.95 * self.args.rate));
        Ok((measurements, figures))
    }

    fn create_target(&self) -> Target {
        Target::Cluster {
            connector: self.testbed.connector.clone(),
            timeout: DEFAULT_TIMEOUT,
            waits_for_space: false,
        }
    }

    /// Starts the load, and returns at the end of the baseline.
    fn start_load(
        &self,
        workload: WorkloadName,
        faulty_servers: MetadataServerSet,
        default_counts: (usize, usize),
    ) -> anyhow::Result<ScenarioLoad> {
        let FaultRunArgs { processes, clients, threads, rate, duration, .. } = *self.args;
        let counts = (processes.unwrap_or(default_counts.0), clients.unwrap_or(default_counts.1));
        let is_climate = workload == WorkloadName::Climate;
        let name = if is_climate { "climate" } else { "striped-mkdir" };
        let plan = LoadPlan::create_open_ended(name, self.create_target(), counts, rate);
        let thread_count = choose_thread_count(threads, plan.client_count);
        let plan = LoadPlan {
            warm_up: WARM_UP,
            faulty_servers: faulty_servers.to_unreplicated_shards(),
            seed: self.seed,
            thread_count,
            ..plan
        };
        let mut run = if is_climate {
            LoadRun::start_run(plan, Climate::new(1.0, 0.0, Vec::new()))?
        } else {
            LoadRun::start_run(plan, Insertion::new(InsertionKind::StripedMkdir, 0))?
        };
        run.set_expected_duration(2.0 * BASELINE_SECONDS + duration.as_secs_f64());
        run.set_detaching(false);
        let mut load = ScenarioLoad(run);
        load.wait_until(BASELINE_SECONDS)?;
        load.0.set_detaching(true);
        Ok(load)
    }
}

/// A load that must not end by itself. Times are seconds into its timed window.
struct ScenarioLoad(LoadRun);

impl ScenarioLoad {
    fn get_time(&self) -> f64 {
        self.0.get_elapsed_seconds()
    }

    fn wait_until(&mut self, time: f64) -> anyhow::Result<()> {
        if !self.0.wait_until(time) {
            self.0.collect_measurements()?.mismatches.check_empty()?;
            bail!("the load ended early");
        }
        Ok(())
    }

    fn wait_for(&mut self, seconds: f64) -> anyhow::Result<()> {
        self.wait_until(self.get_time() + seconds)
    }

    fn end_timed_window(&self) {
        self.0.end_timed_window();
    }

    /// Waits for the answers to all operations, those in the background included.
    fn finish_load(mut self) -> anyhow::Result<Measurements> {
        self.end_timed_window();
        let measurements = self.0.collect_measurements()?;
        measurements.mismatches.check_empty()?;
        Ok(measurements)
    }
}
