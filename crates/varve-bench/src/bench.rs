//! `varve bench`: its options, and the choice of the workload.

use std::fs::File;
use std::io::BufReader;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};

use crate::arguments::{
    create_count_parser, parse_count, parse_duration, parse_ratio, parse_seconds,
};
use crate::backend::{ClusterArgs, Target};
use crate::load::{LoadPlan, LoadRun, Schedule};
use crate::measurements::Measurements;
use crate::names::{generate_random_key, generate_seed};
use crate::operation::Layout;
use crate::report::{BenchReport, print_report};
use crate::server_counts::ServerCounts;
use crate::threads::choose_thread_count;
use crate::workloads::{
    Climate, Insertion, InsertionKind, JobStart, Populate, Population, Readdir, Removal,
    RemovalKind, SHARED_JOB_CLIENT_COUNT, STAT_STORM_NAME, SetUpClient, Stat, find_populations,
    get_files_per_process,
};

const DEFAULT_PROCESS_COUNT: usize = 2048;
/// Each process is a thread on a mount.
const DEFAULT_MOUNT_PROCESS_COUNT: usize = 64;
const DEFAULT_STAT_FILE_COUNT: u64 = 64;
const DEFAULT_READDIR_FILE_COUNT: u64 = 100;

const REPORT_KEYS_HELP: &str = "\
Keys of the --json report:
  cross_server_ops_per_second, total_ops_per_second, jobs_per_second
      Completed in the timed window
  cross_server_p99_ms, change_p99_ms
      Of cross-server operations and of all changes, with those in flight at the end of the window
  servers
      Rates from the servers' counters, so with all generators' load. With --mount it needs --config
  mismatch_count, failed_call_count
      Wrong answers, which stderr describes, and calls that timed out
  unsent_count
      With --rate: operations that were due but found no idle process
  by_participant_count
      Successful changes, by their count of participants
  operations
      For each type: count, p50_ms, p99_ms, p999_ms and max_ms. Percentiles are up to 1% high
  timeline, phases
      For each 100 ms, and for each phase of --rate. change_p50_ms, change_p99_ms and change_max_ms
      count from the scheduled time, and change_call_p99_ms and longest_call_ms from the send time.
      The timeline's p99_ms is up to 7% high. A phase's servers is null if a shard has moved
  isolated
      With --faulty-servers: the operations that avoid those servers
  measurements
      Raw counts and histograms, for `varve bench merge`";

/// Arguments of `varve bench`.
#[derive(Debug, clap::Args)]
#[command(after_long_help = REPORT_KEYS_HELP)]
#[command(subcommand_value_name = "WORKLOAD", subcommand_help_heading = "Workloads")]
pub struct BenchArgs {
    #[command(subcommand)]
    command: BenchCommand,
    #[command(flatten)]
    options: LoadOptions,
}

#[derive(Debug, clap::Subcommand)]
enum BenchCommand {
    /// The life cycle of climate jobs: write results, archive, index, read back and purge
    Climate {
        /// Stats of old files from `populate` per change
        #[arg(long, value_name = "N", default_value = "0", value_parser = parse_ratio)]
        old_reads_per_update: f64,
        /// Stripes of the 32 busiest projects' directories, if this run makes them [default: one
        /// per server, at most 16]
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(i16).range(1..))]
        project_stripe_count: Option<i16>,
        /// Run each job on six clients: four write its files, one reads and one purges them
        #[arg(long)]
        shared_jobs: bool,
        /// Write this many bytes to each result, and check them after it is indexed; at most 64 MiB
        #[arg(long, value_name = "BYTES", default_value = "0")]
        #[arg(value_parser = clap::value_parser!(u32).range(..=64 << 20))]
        file_size: u32,
    },
    /// Make directories that are striped over all servers, at most 16
    StripedMkdir,
    /// Move directories into one shared single directory on another server
    RenameTree,
    /// Hard-link files into one shared striped index
    Link,
    /// Create files in one directory per process
    Create,
    /// Create files in one shared striped directory
    CreateShared,
    /// Stat the files of other clients
    Stat,
    /// List the directories of other clients
    Readdir,
    /// Remove files from one directory per process
    Unlink,
    /// Fill the namespace with --files N, in directories of realistic sizes
    Populate {
        /// Put this many of the files into one striped directory
        #[arg(long, value_name = "N", default_value = "0", value_parser = parse_count)]
        large_directory: u64,
    },
    /// Start one climate job in every process at the same instant
    JobStart,
    /// As create-shared, with a storm of stats of the directory during the second half
    StatStorm {
        /// Additional processes that stat the directory in a closed loop
        #[arg(long, value_name = "N", default_value = "256", value_parser = create_count_parser())]
        storm_processes: usize,
    },
    /// Combine the --json reports of generators that ran together
    Merge {
        #[arg(required = true, value_name = "REPORT")]
        reports: Vec<PathBuf>,
    },
}

/// Options that all workloads accept.
#[derive(Debug, clap::Args)]
struct LoadOptions {
    /// Logical processes, each with one operation at a time [default: 2048; 64 with --mount]
    #[arg(long, global = true, value_name = "P", value_parser = create_count_parser())]
    processes: Option<usize>,
    /// Clients, each with its own connections, sessions and cache, like a compute node
    #[arg(long, global = true, value_name = "C", default_value = "64")]
    clients: NonZeroUsize,
    /// Length of the timed window (populate and job-start run to completion)
    #[arg(long, global = true, value_name = "SECONDS", default_value = "10")]
    #[arg(value_parser = parse_duration)]
    duration: Duration,
    /// Untimed load before the timed window
    #[arg(long, global = true, value_name = "SECONDS", default_value = "2")]
    #[arg(value_parser = parse_seconds)]
    warm_up: Duration,
    /// Offer R cross-server operations per second (all operations, if none is cross-server), and
    /// count latency from the scheduled time. R:SECONDS,R:SECONDS:drop,... gives phases instead of
    /// --duration; "drop" discards the operations that are overdue at a phase's end [default: closed
    /// loop]
    #[arg(long, global = true, value_name = "R", value_parser = Schedule::parse_text)]
    rate: Option<Schedule>,
    /// Seed of the processes' choices, and of the names in populate [default: random]
    #[arg(long, global = true, value_name = "N")]
    seed: Option<u64>,
    /// Stats of a job's own results per change, in climate
    #[arg(long, global = true, value_name = "N", default_value = "1", value_parser = parse_ratio)]
    reads_per_update: f64,
    /// Files that populate makes; entries that stat, readdir, unlink and rename-tree prepare
    #[arg(long, global = true, value_name = "N", value_parser = parse_count)]
    files: Option<u64>,
    /// Use system calls under this directory instead of the client library; once per mount
    #[arg(long, global = true, value_name = "PATH")]
    mount: Vec<PathBuf>,
    /// Use the client library through this mount's process, as a user without credentials does
    #[arg(long, global = true, value_name = "PATH", conflicts_with = "mount")]
    mount_socket: Option<PathBuf>,
    /// Start the timed window at this time, together with other generators
    #[arg(long, global = true, value_name = "UNIX_SECONDS", value_parser = parse_seconds)]
    start_at: Option<Duration>,
    /// Make a fault run: report the operations that avoid these servers, and retry others in the
    /// background
    #[arg(long, global = true, value_name = "I,J", value_delimiter = ',')]
    faulty_servers: Vec<u8>,
    /// Threads that run the clients [default: a quarter of the cores]
    #[arg(long, global = true, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Print the report as one JSON object
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

impl LoadOptions {
    fn get_duration(&self) -> Duration {
        self.rate.as_ref().and_then(Schedule::get_duration).unwrap_or(self.duration)
    }
}

/// Runs a workload and prints the report. Fails on a wrong answer.
pub fn run_bench(BenchArgs { command, options }: BenchArgs) -> anyhow::Result<()> {
    let (measurements, call_error) = match &command {
        BenchCommand::Merge { reports } => {
            let runs: anyhow::Result<Vec<_>> =
                reports.iter().map(|path| load_report(path)).collect();
            (Measurements::merge_runs(&runs?)?, None)
        }
        _ => run_workload(&command, &options)?,
    };
    print_report(&BenchReport::new(&measurements), options.json)?;
    measurements.mismatches.check_empty()?;
    if let Some(error) = call_error {
        return Err(
            error.context(format!("{} calls failed; the first", measurements.counts.failed_count))
        );
    }
    if matches!(command, BenchCommand::RenameTree | BenchCommand::Unlink) {
        let seconds = measurements.duration_seconds;
        ensure!(seconds > 0.0, "the warm-up consumed all prepared entries: raise --files");
        if seconds + 0.001 < options.get_duration().as_secs_f64() {
            eprintln!("varve: the prepared entries lasted {seconds:.1} s; --files prepares more");
        }
    }
    Ok(())
}

fn load_report(path: &Path) -> anyhow::Result<Measurements> {
    #[derive(serde::Deserialize)]
    struct Report {
        measurements: Measurements,
    }
    let file = File::open(path).with_context(|| format!("cannot open the report {path:?}"))?;
    let input = encoding_rs_io::DecodeReaderBytes::new(file);
    let report: Report = serde_json::from_reader(BufReader::new(input))
        .with_context(|| format!("{path:?} is not a report of `varve bench --json`"))?;
    Ok(report.measurements)
}

/// Also returns the error of the first failed call, if the run has continued after it.
fn run_workload(
    command: &BenchCommand,
    options: &LoadOptions,
) -> anyhow::Result<(Measurements, Option<anyhow::Error>)> {
    let cluster = &options.cluster;
    let connector = cluster.has_cluster_file().then(|| cluster.load_connector()).transpose()?;
    let mut run = start_workload(command, options)?;
    let (server_counts, phase_server_counts) = match connector {
        Some(connector) if options.faulty_servers.is_empty() => {
            ServerCounts::measure_run(&mut run, &connector)?
        }
        _ => Default::default(),
    };
    let measurements =
        Measurements { server_counts, phase_server_counts, ..run.collect_measurements()? };
    Ok((measurements, run.take_call_error()))
}

fn start_workload(command: &BenchCommand, options: &LoadOptions) -> anyhow::Result<LoadRun> {
    let plan = create_plan(command, options)?;
    let (process_count, files) = (plan.process_count, options.files);
    let divide_files = |default_count| get_files_per_process(files, process_count, default_count);
    let start_insertion = |plan, kind| LoadRun::start_run(plan, Insertion::new(kind, 0));
    let start_removal = |plan, kind| {
        let entries_per_process = files.map(|_| divide_files(0)).transpose()?;
        LoadRun::start_run(plan, Removal { kind, entries_per_process })
    };
    ensure!(files != Some(0), "--files must be at least 1");
    match *command {
        BenchCommand::Climate {
            old_reads_per_update,
            project_stripe_count,
            shared_jobs,
            file_size,
        } => {
            let has_old_reads = old_reads_per_update > 0.0;
            let populations = if has_old_reads { find_populations(&plan.target)? } else { vec![] };
            let mut climate =
                Climate::new(options.reads_per_update, old_reads_per_update, populations);
            // Set-up ends with its longest job, and one job of lead-in already evens out the mix.
            climate.max_set_up_result_count = 64;
            climate.max_lead_in_count /= 2;
            let is_varve =
                matches!(plan.target, Target::Cluster { .. }) || plan.target.has_mount_counters();
            if is_varve && options.cluster.has_cluster_file() && !shared_jobs {
                climate.set_up_client = Some(SetUpClient::new(&options.cluster, process_count)?);
            }
            climate.has_shared_jobs = shared_jobs;
            climate.file_size = file_size;
            if let Some(stripe_count) = project_stripe_count {
                let server_count = plan.target.get_server_count();
                ensure!(
                    plan.target.is_mounted() || stripe_count as usize <= server_count,
                    "--project-stripe-count {stripe_count} exceeds the {server_count} metadata servers"
                );
                climate.project_layout = Layout::StripeCount(stripe_count);
            }
            LoadRun::start_run(plan, climate)
        }
        BenchCommand::StripedMkdir => start_insertion(plan, InsertionKind::StripedMkdir),
        BenchCommand::Link => start_insertion(plan, InsertionKind::Link),
        BenchCommand::Create => start_insertion(plan, InsertionKind::Create),
        BenchCommand::CreateShared => start_insertion(plan, InsertionKind::CreateShared),
        BenchCommand::StatStorm { storm_processes } => {
            LoadRun::start_run(plan, Insertion::new(InsertionKind::CreateShared, storm_processes))
        }
        BenchCommand::RenameTree => start_removal(plan, RemovalKind::RenameTree),
        BenchCommand::Unlink => start_removal(plan, RemovalKind::Unlink),
        BenchCommand::Stat => LoadRun::start_run(
            plan,
            Stat::new(process_count, divide_files(DEFAULT_STAT_FILE_COUNT)?),
        ),
        BenchCommand::Readdir => {
            let file_count = divide_files(DEFAULT_READDIR_FILE_COUNT)?;
            LoadRun::start_run(plan, Readdir::new(process_count, file_count))
        }
        BenchCommand::Populate { large_directory } => {
            let file_count = files.context("populate needs --files N")?;
            ensure!(large_directory <= file_count, "--large-directory exceeds --files");
            let population = Population::new(plan.seed, file_count, large_directory);
            LoadRun::start_run(plan, Populate::new(population))
        }
        BenchCommand::JobStart => LoadRun::start_run(plan, JobStart::default()),
        BenchCommand::Merge { .. } => unreachable!("merge runs no workload"),
    }
}

fn create_plan(command: &BenchCommand, options: &LoadOptions) -> anyhow::Result<LoadPlan> {
    use BenchCommand::{Climate, JobStart, Link, RenameTree, StatStorm, StripedMkdir};
    let is_mounted = !options.mount.is_empty();
    let (target, default_process_count, client_count) = if is_mounted {
        (Target::open_mounts(&options.mount)?, DEFAULT_MOUNT_PROCESS_COUNT, options.mount.len())
    } else if let Some(path) = &options.mount_socket {
        let connector = varve_client::MountConnector::find_mount(path)?;
        let target = Target::MountSocket { connector, timeout: options.cluster.get_timeout() };
        (target, DEFAULT_PROCESS_COUNT, options.clients.get())
    } else {
        (Target::load_cluster(&options.cluster)?, DEFAULT_PROCESS_COUNT, options.clients.get())
    };
    let paced_process_count = options.processes.unwrap_or(default_process_count);
    let storm_process_count =
        if let StatStorm { storm_processes } = command { *storm_processes } else { 0 };
    let process_count = paced_process_count + storm_process_count;
    let client_count = client_count.min(process_count);
    let has_shared_jobs = matches!(command, Climate { shared_jobs: true, .. });
    // A job's library clients run on one thread.
    let job_client_count = if has_shared_jobs { SHARED_JOB_CLIENT_COUNT } else { 1 };
    ensure!(
        client_count >= job_client_count,
        "--shared-jobs needs {job_client_count} clients or mounts, but there are {client_count}"
    );
    let is_finite = matches!(command, BenchCommand::Populate { .. } | JobStart);
    ensure!(
        options.faulty_servers.is_empty()
            || (matches!(command, Climate { .. } | StripedMkdir)
                && options.rate.is_some()
                && !is_mounted),
        "--faulty-servers needs climate or striped-mkdir, with --rate and without --mount"
    );
    Ok(LoadPlan {
        workload_name: command.get_name().to_owned(),
        process_count,
        paced_process_count,
        client_count,
        thread_count: if is_mounted {
            process_count
        } else {
            choose_thread_count(options.threads, client_count / job_client_count)
        },
        warm_up: if is_finite { Duration::ZERO } else { options.warm_up },
        duration: (!is_finite).then_some(options.get_duration()),
        start_time: options.start_at.map(check_start_time).transpose()?,
        schedule: options.rate.clone(),
        continues_after_failed_call: matches!(command, Climate { .. })
            && options.rate.as_ref().is_some_and(|schedule| !schedule.phases.is_empty()),
        is_rate_cross_server: (target.get_server_count() > 1 || target.has_mount_counters())
            && matches!(command, Climate { .. } | StripedMkdir | RenameTree | Link | JobStart),
        faulty_servers: target.select_servers(&options.faulty_servers)?,
        seed: options.seed.unwrap_or_else(generate_seed),
        run_key: generate_random_key(),
        target,
    })
}

fn check_start_time(since_epoch: Duration) -> anyhow::Result<SystemTime> {
    let start_time = UNIX_EPOCH + since_epoch;
    ensure!(start_time > SystemTime::now(), "--start-at {} is in the past", since_epoch.as_secs());
    Ok(start_time)
}

impl BenchCommand {
    fn get_name(&self) -> &'static str {
        match self {
            Self::Climate { .. } => "climate",
            Self::StripedMkdir => "striped-mkdir",
            Self::RenameTree => "rename-tree",
            Self::Link => "link",
            Self::Create => "create",
            Self::CreateShared => "create-shared",
            Self::Stat => "stat",
            Self::Readdir => "readdir",
            Self::Unlink => "unlink",
            Self::Populate { .. } => "populate",
            Self::JobStart => "job-start",
            Self::StatStorm { .. } => STAT_STORM_NAME,
            Self::Merge { .. } => "merge",
        }
    }
}
