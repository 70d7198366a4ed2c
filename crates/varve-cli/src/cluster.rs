//! `varve cluster`: a cluster on one machine.

use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::builder::RangedU64ValueParser;
use varve_cluster::{ClusterSpecification, DEFAULT_BASE_PORT, LocalCluster};
use varve_net::{ClusterConfig, MAX_DATA_SERVER_COUNT, ServerKind};
use varve_proto::limits::MAX_METADATA_SERVER_COUNT;

use crate::replication::ReplicationOptions;
use crate::text::{join_servers, print_diagnostic};

const DEFAULT_METADATA_SERVER_COUNT: usize = 4;
const DEFAULT_DATA_SERVER_COUNT: usize = 4;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Subcommand)]
pub(crate) enum ClusterCommand {
    /// Create the cluster if DIR has none, start each server that is not running, and return when
    /// all serve
    Start(StartArgs),
    /// Unmount, and stop all servers
    Stop(DirectoryArgs),
    /// Stop each server gracefully and start it again, one at a time
    Restart(DirectoryArgs),
    /// Add servers while the cluster runs, and return when all serve
    Grow(GrowArgs),
}

#[derive(clap::Args)]
pub(crate) struct DirectoryArgs {
    /// The cluster's directory
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
}

#[derive(clap::Args)]
pub(crate) struct StartArgs {
    #[command(flatten)]
    location: DirectoryArgs,
    /// Metadata servers of a new cluster [default: 4]
    #[arg(long = "metadata-servers", value_name = "N")]
    #[arg(value_parser = RangedU64ValueParser::<usize>::new().range(1..=MAX_METADATA_SERVER_COUNT as u64))]
    metadata_server_count: Option<usize>,
    /// Data servers of a new cluster [default: 4]
    #[arg(long = "data-servers", value_name = "M")]
    #[arg(value_parser = RangedU64ValueParser::<usize>::new().range(..=MAX_DATA_SERVER_COUNT as u64))]
    data_server_count: Option<usize>,
    #[command(flatten)]
    replication: ReplicationOptions,
    /// First of the 2 * (N + M) ports of a new cluster [default: the first free range from 7400]
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    base_port: Option<u16>,
    /// Make a new cluster treat its clients' root user as nobody
    #[arg(long)]
    root_squash: bool,
    /// Also mount the file system here
    #[arg(long = "mount", value_name = "PATH")]
    mount_point: Option<PathBuf>,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("counts").required(true).multiple(true))]
pub(crate) struct GrowArgs {
    #[command(flatten)]
    location: DirectoryArgs,
    /// The new total of metadata servers
    #[arg(long = "metadata-servers", group = "counts", value_name = "N")]
    #[arg(value_parser = RangedU64ValueParser::<usize>::new().range(1..=MAX_METADATA_SERVER_COUNT as u64))]
    metadata_server_count: Option<usize>,
    /// The new total of data servers
    #[arg(long = "data-servers", group = "counts", value_name = "M")]
    #[arg(value_parser = RangedU64ValueParser::<usize>::new().range(..=MAX_DATA_SERVER_COUNT as u64))]
    data_server_count: Option<usize>,
}

pub(crate) fn run_cluster(command: ClusterCommand) -> anyhow::Result<()> {
    match command {
        ClusterCommand::Start(args) => start_cluster(args),
        ClusterCommand::Grow(args) => grow_cluster(&args),
        ClusterCommand::Stop(args) => args.open_cluster()?.stop_all(),
        ClusterCommand::Restart(args) => restart_cluster(&args.open_cluster()?),
    }
}

impl DirectoryArgs {
    fn open_cluster(&self) -> anyhow::Result<LocalCluster> {
        let program = std::env::current_exe().context("cannot locate the varve binary")?;
        LocalCluster::open(program, &self.directory)
    }
}

fn start_cluster(args: StartArgs) -> anyhow::Result<()> {
    let directory = &args.location.directory;
    std::fs::create_dir_all(directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let cluster = args.location.open_cluster()?;
    let metadata_server_count = args.metadata_server_count.unwrap_or(DEFAULT_METADATA_SERVER_COUNT);
    let data_server_count = args.data_server_count.unwrap_or(DEFAULT_DATA_SERVER_COUNT);
    let selected_ports = cluster.create_files(ClusterSpecification {
        metadata_server_count,
        replica_count: args.replication.get_replica_count(metadata_server_count),
        shard_count: args.replication.get_shard_count(metadata_server_count),
        data_server_count,
        data_replica_count: args
            .replication
            .get_data_replica_count(metadata_server_count, data_server_count),
        base_port: args.base_port,
        root_squash: args.root_squash,
    })?;
    if let Some(ports) =
        selected_ports.as_ref().filter(|ports| ports.base_port != DEFAULT_BASE_PORT)
    {
        eprintln!(
            "The default ports from {DEFAULT_BASE_PORT} are in use; this cluster uses those from {}.",
            ports.base_port
        );
    }
    let config = cluster.load_config()?;
    check_options(&args, &config).with_context(|| {
        format!("the options contradict {}", cluster.get_config_path().display())
    })?;
    start_with_progress(&cluster)?;
    if let Some(mount_point) = &args.mount_point {
        cluster.mount_cluster(mount_point)?;
    }
    report_serving(&cluster)
}

/// Starts all servers. While that lasts, prints each change of what it waits for.
fn start_with_progress(cluster: &LocalCluster) -> anyhow::Result<()> {
    let (sender, receiver) = mpsc::channel::<()>();
    std::thread::scope(|scope| {
        scope.spawn(move || {
            let mut printed_text = String::new();
            while receiver.recv_timeout(PROGRESS_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let text = describe_wait(cluster);
                if text != printed_text {
                    print_diagnostic(format_args!("{text}"));
                    printed_text = text;
                }
            }
        });
        // Dropping it ends the thread.
        let _sender = sender;
        cluster.start_all()
    })
}

fn describe_wait(cluster: &LocalCluster) -> String {
    let redundancy = cluster.fetch_redundancy().ok().flatten();
    let shards = redundancy.iter().flat_map(|redundancy| redundancy.list_shards());
    let shards = Vec::from_iter(shards.filter(|it| it.leader.is_none()).map(|it| it.shard));
    let subject = match join_servers(&shards).as_str() {
        "" => "servers that start or catch up".into(),
        shards => format!("a leader of shards {shards}"),
    };
    format!("Waiting for {subject}; `varve status` has the details.")
}

fn grow_cluster(args: &GrowArgs) -> anyhow::Result<()> {
    let cluster = args.location.open_cluster()?;
    let config = cluster.load_config()?;
    cluster.grow_cluster(
        args.metadata_server_count.unwrap_or(config.metadata_servers.len()),
        args.data_server_count.unwrap_or(config.data_servers.len()),
    )?;
    report_serving(&cluster)
}

fn report_serving(cluster: &LocalCluster) -> anyhow::Result<()> {
    let servers = cluster.list_servers()?;
    let count_servers = |kind| servers.iter().filter(|server| server.kind == kind).count();
    eprintln!(
        "{} metadata servers and {} data servers are serving. Cluster file: {}",
        count_servers(ServerKind::Metadata),
        count_servers(ServerKind::Data),
        cluster.get_config_path().display()
    );
    Ok(())
}

/// Options apply at creation only, so one that differs from the cluster must not pass silently.
fn check_options(args: &StartArgs, config: &ClusterConfig) -> anyhow::Result<()> {
    let first_port = config.metadata_servers[0].address.rsplit(':').next().unwrap_or_default();
    for (option, requested, actual) in [
        ("--metadata-servers", args.metadata_server_count, config.metadata_servers.len()),
        ("--data-servers", args.data_server_count, config.data_servers.len()),
        ("--replicas", args.replication.replica_count, config.replica_count),
        ("--data-replicas", args.replication.data_replica_count, config.data_replica_count),
        ("--shards", args.replication.shard_count, config.get_shard_count()),
        ("--base-port", args.base_port.map(usize::from), first_port.parse()?),
    ] {
        if let Some(requested) = requested {
            ensure!(requested == actual, "{option} is {requested}, but the cluster has {actual}");
        }
    }
    ensure!(config.root_squash || !args.root_squash, "the cluster has root_squash = false");
    Ok(())
}

fn restart_cluster(cluster: &LocalCluster) -> anyhow::Result<()> {
    // With one server down already, stopping another could take both replicas of the root away.
    cluster.start_all()?;
    for server in cluster.list_servers()? {
        ensure!(
            cluster.fetch_redundancy()?.is_none_or(|redundancy| redundancy.has_all_copies()),
            "some shards lack a copy, so {server} was not restarted; run `varve status`"
        );
        cluster.stop_server(server)?;
        cluster.start_all()?;
        eprintln!("Restarted {server}.");
    }
    Ok(())
}
