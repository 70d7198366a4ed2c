//! The `varve` binary: parses the command line and dispatches.

mod access;
mod allocator;
mod client;
mod cluster;
mod copy;
mod data_redundancy;
mod data_replication;
mod default_cluster;
mod entry_access;
mod file;
mod fsck;
mod growth;
mod help;
mod log_dump;
mod manual;
mod metadata_server;
mod mount_identity;
mod operand;
mod quota;
mod repair_marker;
mod replication;
mod setup;
mod snapshot;
mod spool;
mod status;
mod text;
mod top;
mod tree;
mod usage;
mod users;
mod watch;

use std::ffi::OsString;
use std::process::ExitCode;

use anyhow::Context;
use clap::{CommandFactory, Parser};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

#[global_allocator]
static ALLOCATOR: allocator::Allocator = allocator::Allocator;

/// A parallel file system with atomic cross-server operations
#[derive(Parser)]
#[command(name = "varve", version)]
#[command(after_help = "Exit status: 0 success, 1 failure, 2 usage error, 75 retryable failure.")]
#[command(after_long_help = help::VARVE)]
enum Command {
    /// Start or stop a cluster on this machine
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Write the cluster file and the credentials of a new cluster
    Init(setup::InitArgs),
    /// Format the directory of one server
    Format(setup::FormatArgs),
    /// Add servers to a cluster file
    Grow(growth::GrowArgs),
    /// Keep new directories off a metadata server
    CloseServer(growth::ClosureArgs),
    /// Let a closed metadata server take new directories again
    OpenServer(growth::ClosureArgs),
    #[command(flatten)]
    Replication(replication::ReplicationCommand),
    #[command(flatten)]
    DataReplication(data_replication::DataReplicationCommand),
    /// Run one metadata server in the foreground
    Mds(varve_mds::MdsArgs),
    /// Run one data server in the foreground
    Data(varve_data::DataArgs),
    /// Mount the file system with FUSE
    #[command(after_long_help = help::MOUNT)]
    Mount(varve_fuse::MountArgs),
    /// The parent process of a background mount
    #[command(hide = true)]
    SuperviseMount(varve_fuse::MountArgs),
    /// Check that this binary can continue the mount whose state is on stdin
    #[command(hide = true)]
    CheckMountState(varve_fuse::MountArgs),
    #[command(flatten)]
    File(file::FileCommand),
    /// Copy files into, out of or within the cluster
    #[command(after_long_help = help::CP)]
    Cp(copy::CpArgs),
    /// Copy a file or a tree out of a snapshot
    #[command(after_long_help = help::RESTORE)]
    Restore(copy::RestoreArgs),
    /// Keep a directory on another file system equal to a tree, by copying what has changed
    #[command(after_long_help = help::BACKUP)]
    Backup(copy::BackupArgs),
    /// Write files to stdout
    Cat(copy::CatArgs),
    /// List a tree, or search it, in parallel
    #[command(after_long_help = help::FIND)]
    Find(tree::find::FindArgs),
    /// Sum the sizes and count the inodes of trees, in parallel
    #[command(after_long_help = help::DU)]
    Du(tree::du::DuArgs),
    /// Remove the files of a tree that nobody has used for some time
    #[command(after_long_help = help::PURGE)]
    Purge(tree::purge::PurgeArgs),
    /// Sum all files by user, group or project, and by the time since their last use
    #[command(after_long_help = help::USAGE)]
    Usage(usage::UsageArgs),
    /// Take, list, compare and delete snapshots of the file system
    #[command(subcommand)]
    Snapshot(snapshot::SnapshotCommand),
    /// Set or show the limits and the usage of users, groups and projects
    #[command(subcommand)]
    #[command(after_long_help = help::QUOTA)]
    Quota(quota::QuotaCommand),
    /// Set or show project IDs
    #[command(subcommand)]
    #[command(after_long_help = help::PROJECT)]
    Project(quota::ProjectCommand),
    /// Show which servers are down, slow, full or in doubt
    Status(status::StatusArgs),
    /// Show the busiest jobs, users and directories
    Top(top::TopArgs),
    /// List the nodes, with their locks and leases, and who waits for them
    Clients(access::ClientsArgs),
    /// Cut a node's clients off at once, and free their locks and leases
    Evict(access::EvictArgs),
    /// Issue, revoke and rotate credentials, without an outage
    #[command(subcommand)]
    Credentials(access::CredentialsCommand),
    /// Show the versions of all processes, or activate a new one after a rolling upgrade
    #[command(subcommand)]
    Upgrade(access::UpgradeCommand),
    /// Inspect update logs
    #[command(subcommand)]
    Log(log_dump::LogCommand),
    /// Measure throughput and latency under a synthetic workload
    Bench(varve_bench::BenchArgs),
    /// Replay a recorded workload, and check every answer
    Replay(varve_bench::ReplayArgs),
    /// Measure one kind of failure under load, on a cluster of its own
    FaultRun(varve_bench::FaultRunArgs),
    /// Inject random faults under load, and check the history for linearizability
    Chaos(varve_bench::ChaosArgs),
    /// Check the namespace over all servers, also under load, and repair it
    Fsck(fsck::FsckArgs),
    /// Format a new disk for a metadata server whose disk is lost
    ReplaceDisk(fsck::ReplaceDiskArgs),
    /// Print a shell's completion script
    Completions(manual::CompletionsArgs),
    /// Write the man pages to a directory
    Manual(manual::ManualArgs),
}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    let result = match command {
        // These print their own errors, and continue.
        Command::File(command) => return file::run_file_command(command),
        Command::Cp(args) => return copy::run_cp(args),
        Command::Restore(args) => return copy::run_restore(args),
        Command::Backup(args) => return copy::run_backup(args),
        Command::Cat(args) => return copy::run_cat(args),
        Command::Find(args) => return tree::find::run_find(args),
        Command::Replication(command) => replication::run_replication_command(command),
        Command::DataReplication(command) => {
            data_replication::run_data_replication_command(command)
        }
        Command::Mds(args) => return metadata_server::run_metadata_server(args),
        Command::Fsck(args) => return fsck::run_fsck(args),
        Command::Du(args) => return tree::du::run_du(args),
        Command::Purge(args) => return tree::purge::run_purge(args),
        Command::Project(command) => return quota::run_project(command),

        Command::Cluster(command) => cluster::run_cluster(command),
        Command::Init(args) => setup::run_init(args),
        Command::ReplaceDisk(args) => fsck::run_replace_disk(args),
        Command::Format(args) => setup::run_format(args),
        Command::Grow(args) => growth::run_grow(args),
        Command::CloseServer(args) => growth::run_set_closed(args, true),
        Command::OpenServer(args) => growth::run_set_closed(args, false),
        Command::Data(args) => varve_data::run_data_server(args),
        Command::Snapshot(command) => snapshot::run_snapshot(command),
        Command::Status(args) => status::run_status(args),
        Command::Quota(command) => quota::run_quota(command),
        Command::Usage(args) => usage::run_usage(args),
        Command::Top(args) => top::run_top(args),
        Command::Clients(args) => access::run_clients(args),
        Command::Evict(args) => access::run_evict(args),
        Command::Credentials(command) => access::run_credentials(command),
        Command::Upgrade(command) => access::run_upgrade(command),
        Command::Log(command) => log_dump::run_log(command),
        Command::Bench(args) => varve_bench::run_bench(args),
        Command::Replay(args) => varve_bench::run_replay(args),
        Command::FaultRun(args) => varve_bench::run_fault_scenario(args),
        Command::Chaos(args) => varve_bench::run_chaos(args),
        Command::Mount(args) => varve_fuse::run_mount(args),
        Command::SuperviseMount(args) => varve_fuse::run_supervisor(args),
        Command::CheckMountState(args) => varve_fuse::run_state_check(args),
        Command::Completions(args) => manual::run_completions(args, Command::command()),
        Command::Manual(args) => manual::run_manual(args, Command::command()),
    };
    result.map(|()| ExitCode::SUCCESS)
}

/// Sends log records to stderr, one line each. `VARVE_LOG` selects levels, as in `varve_mds=debug`.
fn start_logging() -> anyhow::Result<()> {
    let filter = std::env::var("VARVE_LOG").unwrap_or_else(|_| "info,fuser=error".into());
    let targets: Targets =
        filter.parse().with_context(|| format!("invalid VARVE_LOG {filter:?}"))?;
    let layer = tracing_subscriber::fmt::layer().with_writer(std::io::stderr).with_ansi(false);
    // A full disk or a closed pipe loses log records, and must not stop a server.
    tracing_subscriber::registry().with(layer.log_internal_errors(false)).with(targets).init();
    Ok(())
}

/// Moves connection options that precede the command's name to after it.
fn reorder_arguments(mut arguments: Vec<OsString>) -> Vec<OsString> {
    let mut name_index = 1;
    while let Some(argument) = arguments.get(name_index) {
        name_index += match argument.to_string_lossy().split_inclusive('=').next() {
            Some("--config" | "--timeout") => 2,
            Some("--config=" | "--timeout=") => 1,
            _ => {
                arguments[1..=name_index].rotate_right(1);
                break;
            }
        };
    }
    arguments
}

fn main() -> ExitCode {
    varve_mds::abort_on_uncontained_panic();
    let arguments = reorder_arguments(std::env::args_os().collect());
    default_cluster::record_operand_mounts(Command::command(), &arguments);
    let command = Command::parse_from(arguments);
    let result = start_logging().and_then(|()| run_command(command));
    result.unwrap_or_else(|error| client::report_error(&error).into())
}
