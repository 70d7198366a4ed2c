//! One whole audit on simulated machines: the cluster, the loads, the faults and the checks.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::ensure;
use rustix::process::Pid;
use varve_client::proto::{MetadataServerId, MetadataServerSet};
use varve_cluster::LocalCluster;
use varve_cluster::faults::{
    Fault, FaultKind, FaultSchedule, Machines, SLOW_COPY_ENVIRONMENT, ScheduleOptions,
};

const MACHINE_COUNT: u8 = 6;
const MOUNT_COUNT: usize = 3;
/// Root would pass the kernel's permission checks whatever the mode is.
const USER_ID: u32 = 1002;
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum DiskFault {
    Old,
    Lost,
}

#[derive(clap::Args)]
pub(crate) struct RunOptions {
    #[arg(value_name = "NEW_DIRECTORY")]
    directory: PathBuf,
    #[arg(value_name = "SECONDS")]
    duration: u64,
    #[arg(required = true, value_name = "FAULTY_HOST")]
    #[arg(value_parser = clap::value_parser!(u8).range(..i64::from(MACHINE_COUNT)))]
    faulty_machines: Vec<u8>,
    /// Copies of each metadata shard
    #[arg(long, env = "REPLICAS", default_value_t = 3)]
    replicas: usize,
    /// What happens to one metadata disk, with three or more replicas
    #[arg(long, env = "DISK_FAULT", default_value = "old")]
    disk_fault: DiskFault,
    /// Cross-server operations per second of the climate load
    #[arg(long, env = "RATE", default_value_t = 2000)]
    rate: u64,
    /// Also drain servers, change the replica count, recover shards, and damage and copy stores
    #[arg(long)]
    administration: bool,
    /// Also write at the limits of a project
    #[arg(long)]
    quota: bool,
    /// Also stall one or two of the faulty servers repeatedly, and others every 3 to 40 s
    #[arg(long)]
    slow_servers: bool,
}

fn wait_until(
    description: &str,
    condition: impl Fn() -> anyhow::Result<bool>,
) -> anyhow::Result<()> {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition()? {
        ensure!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(100));
    }
    Ok(())
}

fn wait_until_healthy(cluster: &LocalCluster) -> anyhow::Result<()> {
    wait_until("`varve status --check` succeeds", || {
        Ok(cluster.create_command().args(["status", "--check"]).output()?.status.success())
    })
}

fn spawn_with_log(mut command: Command, arguments: &str, log_path: &str) -> std::io::Result<Child> {
    let log = File::create(log_path)?;
    command.args(arguments.split(' ')).stdout(log.try_clone()?).stderr(log).spawn()
}

/// Returns whether the loads and fsck succeeded. The record is then `record.jsonl` in the working
/// directory. All processes end with this one, which must be the first of its PID namespace.
pub(crate) fn record_under_faults(options: &RunOptions) -> anyhow::Result<(Machines, bool)> {
    ensure!(std::process::id() == 1, "start this command with scripts/run-audit");
    let audit_program = std::env::current_exe()?;
    fs::create_dir(&options.directory)?;
    std::env::set_current_dir(&options.directory)?;
    let mut cluster = LocalCluster::open(audit_program.with_file_name("varve"), Path::new("."))?;
    if options.administration {
        cluster
            .environment
            .extend(SLOW_COPY_ENVIRONMENT.map(|(name, value)| (name.into(), value.into())));
    }
    let machines = Machines::create_cluster(cluster, MACHINE_COUNT, options.replicas)?;
    let cluster = &machines.cluster;
    cluster.start_all()?;
    wait_until_healthy(cluster)?;

    let RunOptions { duration, rate, .. } = options;
    let mut recorder_line =
        format!("record --config cluster.toml --output record.jsonl --duration {duration}");
    recorder_line += &format!(" --user {USER_ID}");
    if options.quota {
        recorder_line += " --quota";
    }
    let mut client_pids = Vec::new();
    for path in (0..MOUNT_COUNT).map(|index| format!("mount-{index}")) {
        fs::create_dir(&path)?;
        let line = format!("mount --foreground --timeout 2 {path}");
        client_pids.push(Pid::from_child(&spawn_with_log(
            cluster.create_command(),
            &line,
            &format!("{path}.log"),
        )?));
        recorder_line += &format!(" --mount {path}");
    }
    wait_until("all mounts exist", || Ok(cluster.list_mount_points()?.len() == MOUNT_COUNT))?;
    let faulty_servers: MetadataServerSet =
        options.faulty_machines.iter().copied().map(MetadataServerId).collect();
    // With replicas, any shard may have a copy on a faulty machine, so no call is known to be isolated.
    if options.replicas == 1 {
        for server in (cluster.list_metadata_servers()? - faulty_servers).iter() {
            recorder_line += &format!(" --healthy-servers {server}");
            // A paused mount is a faulty client, which P5 does not cover.
            client_pids.clear();
        }
    }
    let climate_line = format!(
        "bench climate --rate {rate} --processes 256 --clients 8 --threads 1 --duration {duration}"
    );
    let mut climate = spawn_with_log(cluster.create_command(), &climate_line, "climate.log")?;
    let mut recorder = spawn_with_log(Command::new(audit_program), &recorder_line, "recorder.log")?;
    wait_until("the load is running", || {
        Ok(fs::read_to_string("recorder.log")?.contains("is running"))
    })?;

    let mut schedule_options = ScheduleOptions {
        machines: Some((&machines, faulty_servers)),
        client_pids,
        has_slow_servers: options.slow_servers,
        ..Default::default()
    };
    if options.administration {
        use FaultKind::*;
        schedule_options.administration = vec![BadBlocks, SlowCopy, SetReplicas, Drain, Recover];
    }
    let mut schedule = FaultSchedule::new(cluster, schedule_options, fastrand::u64(..));
    inject_faults(options, &machines, &Vec::from_iter(faulty_servers.iter()), &mut schedule)?;
    println!("{} faults", schedule.fault_counts.values().sum::<u64>());

    let mut is_successful = true;
    for (load, log_path) in [(&mut recorder, "recorder.log"), (&mut climate, "climate.log")] {
        if !load.wait()?.success() {
            is_successful = false;
            eprint!("{log_path}: {}", fs::read_to_string(log_path)?);
        }
    }
    is_successful &= cluster.create_command().arg("fsck").status()?.success();
    Ok((machines, is_successful))
}

fn inject_faults(
    options: &RunOptions,
    machines: &Machines,
    faulty_servers: &[MetadataServerId],
    schedule: &mut FaultSchedule,
) -> anyhow::Result<()> {
    let (start_time, duration) = (Instant::now(), Duration::from_secs(options.duration));
    let run_until = |schedule: &mut FaultSchedule, elapsed_time| {
        while start_time.elapsed() < elapsed_time {
            schedule.run_round()?;
        }
        anyhow::Ok(())
    };
    // `varve status --check` fails for as long as a slow server is evacuated.
    let wait_for_copies = |schedule: &FaultSchedule, unrepaired_server| match options.slow_servers {
        true => schedule.wait_for_copies(unrepaired_server),
        false => wait_until_healthy(&machines.cluster),
    };
    if options.replicas >= 3 {
        let server = faulty_servers[fastrand::usize(..faulty_servers.len())];
        run_until(schedule, duration / 4)?;
        let (mut kind, mut fault) = (FaultKind::LostDisk, Fault::LostDisk);
        if options.disk_fault == DiskFault::Old {
            (kind, fault) = (FaultKind::OldDisk, Fault::OldDisk);
            machines.kill_servers(&[server])?;
            machines.cluster.save_disk(server)?;
            machines.start_servers(&[server])?;
        }
        run_until(schedule, duration / 2)?;
        // A shard that earlier faults left with one copy depends on that disk.
        wait_for_copies(schedule, None)?;
        schedule.record_fault(kind, server)?;
        machines.kill_servers(&[server])?;
        fault.inject_into(&machines.cluster, server)?;
        machines.start_servers(&[server])?;
        if options.administration {
            wait_for_copies(schedule, Some(server))?;
        }
    }
    run_until(schedule, duration.saturating_sub(Duration::from_secs(6)))?;
    // The reads after the load see only what survived a last power loss.
    std::thread::sleep(duration.saturating_sub(start_time.elapsed() + Duration::from_secs(1)));
    machines.cut_power(faulty_servers)?;
    std::thread::sleep(Duration::from_secs(2));
    machines.start_servers(faulty_servers)
}
