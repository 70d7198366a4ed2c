//! `varve mount`: options, and the mount's life cycle.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use fuser::MountOption;
use rustix::mount::MountAttrFlags;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::{Builder, Runtime};
use varve_client::handover::Succession;
use varve_client::{Client, ClientOptions, Connector};
use varve_proto::{Errno, Node, SnapshotName};

use crate::background::{
    create_command, detach_process, find_start_directory, get_program_path, open_log, start_process,
};
use crate::crashed_mount::CrashedMount;
use crate::durability::Buffering;
use crate::metrics::{retry_metrics, start_metrics};
use crate::mount_point::is_disconnected_mount;
use crate::page_cache::MappingMode;
use crate::restart::control::{STANDBY_CAUSE, request_restart};
use crate::restart::saved_mount::SavedMount;
use crate::restart::standby::{is_standby, wait_for_failure};
use crate::restart::{CHECK_OUTPUT, STANDBY_OUTPUT};
use crate::session::{Session, SessionOptions, join_session, start_snapshot_session};
use crate::snapshots::SnapshotTrees;
use crate::supervisor::{disable_oom_kill, find_replaced_path, supervise_mount};

/// Bound on the wait for the cluster at the start.
pub(crate) const TRANSITION_TIMEOUT: Duration = Duration::from_secs(60);

/// Threads for the requests that wait, and for the connections to metadata servers.
const REQUEST_THREAD_COUNT: usize = 2;
/// Threads for the connections to data servers. Each encrypts about a gigabyte per second.
const DATA_THREAD_COUNT: usize = 4;
/// A notification blocks its thread while its pages wait for a data server. Other files must not
/// queue behind those.
const MAX_BLOCKING_THREAD_COUNT: usize = 1 << 15;
/// Leased entries, inodes and stripes, of about 200 bytes each.
const CACHE_CAPACITY: usize = 1 << 19;

/// The options of `varve mount`.
#[derive(Debug, clap::Args)]
pub struct MountArgs {
    /// The cluster file
    #[arg(long, env = "VARVE_CONFIG", value_name = "FILE", required_unless_present = "restart")]
    config: Option<PathBuf>,
    /// Let the installed binary take over the mount at PATH, under running jobs
    #[arg(long, conflicts_with_all = [
        "timeout", "sync", "buffer_writes", "writable_mappings", "foreground", "log_file",
        "metrics_address", "allow_other", "read_only", "snapshot", "noexec",
    ])]
    restart: bool,
    /// Fail calls once their server has been unreachable for this long, or `never` [default: wait,
    /// except in calls that would block the use of other servers]
    #[arg(long, value_name = "SECONDS", value_parser = parse_timeout)]
    timeout: Option<Timeout>,
    /// Make each write durable before it returns [default: only where `syncfs` cannot wait for
    /// buffered writes, or cannot report their loss]
    #[arg(long)]
    sync: bool,
    /// Buffer writes also on Linux 6.15 to 6.17, where only one `syncfs` call fails after their loss
    #[arg(long, conflicts_with = "sync")]
    buffer_writes: bool,
    /// Permit `MAP_SHARED` mappings of `O_RDWR` descriptors (needs Linux 6.16). A direct read from
    /// another file system into such a mapping can lose its bytes
    #[arg(long)]
    writable_mappings: bool,
    /// Stay in the foreground until the file system is unmounted
    #[arg(long)]
    foreground: bool,
    /// Append the log of the background process to this file [default: the system's journal]
    #[arg(long, value_name = "FILE", conflicts_with = "foreground")]
    log_file: Option<PathBuf>,
    /// Answer `GET /metrics` on this address, with the requests, bytes and latencies of each job
    #[arg(long, value_name = "HOST:PORT")]
    metrics_address: Option<String>,
    /// Serve all users, as a mount by root does (needs user_allow_other in /etc/fuse.conf)
    #[arg(long)]
    allow_other: bool,
    /// Refuse all changes
    #[arg(long, visible_alias = "ro")]
    read_only: bool,
    /// Mount this snapshot, read-only
    #[arg(long, value_name = "NAME", conflicts_with_all = ["sync", "buffer_writes"])]
    snapshot: Option<SnapshotName>,
    /// Refuse to execute files
    #[arg(long)]
    noexec: bool,
    /// An existing directory
    #[arg(value_name = "PATH")]
    mount_point: PathBuf,
}

#[derive(Debug, Clone, Copy)]
struct Timeout(Option<Duration>);

fn parse_timeout(text: &str) -> Result<Timeout, &'static str> {
    if text == "never" {
        return Ok(Timeout(None));
    }
    let timeout = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    match timeout {
        Some(timeout) if !timeout.is_zero() => Ok(Timeout(Some(timeout))),
        _ => Err("expected a positive count of seconds, or `never`"),
    }
}

impl MountArgs {
    fn get_config_path(&self) -> anyhow::Result<&Path> {
        self.config.as_deref().context("--config is missing")
    }

    fn is_read_only(&self) -> bool {
        self.read_only || self.snapshot.is_some()
    }

    fn get_mapping_mode(&self) -> MappingMode {
        match self.writable_mappings && !self.is_read_only() {
            true => MappingMode::Writable,
            false => MappingMode::ReadOnly,
        }
    }

    /// A replacement process does not start in the directory of the command.
    fn resolve_paths(&mut self) {
        // With a trailing slash, resolving the path would need the crashed mount.
        self.mount_point = find_replaced_path().unwrap_or(self.mount_point.components().collect());
        let Some(directory) = find_start_directory() else { return };
        let paths = [self.config.as_mut(), Some(&mut self.mount_point), self.log_file.as_mut()];
        paths.into_iter().flatten().for_each(|path| *path = directory.join(&path));
    }
}

/// Mounts the file system. Without `--foreground`, it runs this process's command line again in
/// the background, and returns when the mount is ready.
pub fn run_mount(mut args: MountArgs) -> anyhow::Result<()> {
    get_program_path()?;
    if args.restart {
        let path = &args.mount_point;
        return request_restart(path).with_context(|| format!("cannot restart {path:?}"));
    } else if !args.foreground && find_start_directory().is_none() {
        // Another user cannot replace a mount without exposing the directory below it.
        let is_root = rustix::process::geteuid().is_root();
        let subcommand = if is_root { "supervise-mount" } else { "mount" };
        return start_process(&mut create_command(subcommand)?).map(drop);
    }
    args.resolve_paths();
    serve_mount(&args).with_context(|| format!("cannot mount {:?}", args.mount_point))
}

/// Runs the mount's process as a child, and replaces it after a crash.
pub fn run_supervisor(mut args: MountArgs) -> anyhow::Result<()> {
    args.resolve_paths();
    supervise_mount(&args.mount_point, args.log_file.as_deref())
}

/// Does what may fail when this binary continues the mount whose state is on stdin.
pub fn run_state_check(mut args: MountArgs) -> anyhow::Result<()> {
    args.resolve_paths();
    let saved = SavedMount::read_state(std::io::stdin())?;
    let runtime = create_runtime("request", REQUEST_THREAD_COUNT)?;
    let (client, _) = runtime.block_on(connect_client(&args, None, None))?;
    runtime.block_on(client.close());
    saved.negotiation.check_capabilities(&client, args.get_mapping_mode())?;
    print!("{CHECK_OUTPUT}{STANDBY_OUTPUT}");
    Ok(())
}

fn serve_mount(args: &MountArgs) -> anyhow::Result<()> {
    let (config_path, mut connector) = (args.get_config_path()?, None);
    if is_standby() {
        // The loss of these files may be what ends the new program.
        connector = Some(Connector::from_cluster_file(config_path)?);
        if !wait_for_failure()? {
            return Ok(());
        }
        tracing::warn!("continuing with the old binary, because {STANDBY_CAUSE}");
    }
    let saved = SavedMount::read_inherited_state()?;
    let is_restart = saved.is_some();
    let is_root = rustix::process::geteuid().is_root();
    let replaces_mount = !is_restart
        && is_root
        && (find_replaced_path().is_some() || is_disconnected_mount(&args.mount_point));
    let mut inherited_attributes = MountAttrFlags::empty();
    if replaces_mount {
        let crashed_mount = CrashedMount::find_replaceable(&args.mount_point)?;
        // An administrator's new command states all options.
        if find_replaced_path().is_some() {
            inherited_attributes = crashed_mount.get_restrictions();
        }
    } else if !is_restart {
        ensure!(std::fs::metadata(&args.mount_point)?.is_dir(), "it is not a directory");
    }
    let detaches = !args.foreground && !is_restart;
    let log = detaches.then(|| open_log(args.log_file.as_deref())).transpose()?;
    let oom_result = disable_oom_kill();

    // The usual soft limit of 1,024 is below one descriptor per server.
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })?;
    // Each thread's allocator would fill huge pages of its own.
    rustix::thread::disable_transparent_huge_pages(true)?;
    let runtime = create_runtime("request", REQUEST_THREAD_COUNT)?;
    let _runtime_context = runtime.enter();
    if let Some(address) = &args.metrics_address {
        match start_metrics(address) {
            // Jobs depend on this process, and nobody could correct the option.
            Err(error) if is_restart || find_replaced_path().is_some() => {
                tracing::warn!(address, %error, "cannot listen for scrapes yet");
                tokio::spawn(retry_metrics(address.clone()));
            }
            result => result.with_context(|| format!("cannot listen on {address:?}"))?,
        }
    }
    let succession = saved.as_ref().map(|saved| saved.files.client.succession);
    let (client, connector) = runtime.block_on(connect_client(args, connector, succession))?;
    let is_read_only = args.is_read_only();
    let flags =
        [is_read_only.then_some(MountOption::RO), args.noexec.then_some(MountOption::NoExec)];
    let options = SessionOptions {
        is_shared: args.allow_other || is_root,
        replaces_mount,
        has_explicit_timeout: args.timeout.is_some(),
        buffering: match (args.sync, args.buffer_writes) {
            (true, _) => Buffering::Never,
            (_, true) => Buffering::Requested,
            _ => Buffering::Default,
        },
        mapping_mode: args.get_mapping_mode(),
        flags: flags.into_iter().flatten().collect(),
        inherited_attributes,
    };
    let mount_point = &match &saved {
        Some(saved) => OsStr::from_bytes(&saved.mount_path).into(),
        None => args.mount_point.canonicalize()?,
    };
    let report_readiness = || {
        log.as_ref().map(detach_process).transpose()?;
        let message = if is_restart { "restarted" } else { "mounted" };
        tracing::info!(path = ?mount_point, version = env!("CARGO_PKG_VERSION"), "{message}");
        if let (true, Err(error)) = (is_root, oom_result) {
            tracing::warn!(%error, "cannot exempt the mount from the OOM killer");
        }
        anyhow::Ok(())
    };
    if let Some(name) = &args.snapshot {
        let trees = runtime.block_on(open_snapshot(&client, name))?;
        let thread = start_snapshot_session(trees, config_path, mount_point, options)?;
        report_readiness()?;
        let result = join_session(thread);
        runtime.block_on(client.close());
        return result;
    }
    let session = Session::start(client, connector, config_path, mount_point, options, saved)?;
    if args.buffer_writes && !session.file_system.files.durability.receives_sync() {
        tracing::warn!("ignoring --buffer-writes, because `syncfs` does not reach this mount");
    }
    report_readiness()?;

    let file_system = session.file_system;
    let session_result = session.wait_for_end();
    // Writes that have returned are kept for as long as their servers are unreachable.
    runtime.block_on(file_system.files.release_all_files());
    runtime.block_on(file_system.client.close());
    session_result
}

async fn open_snapshot(client: &Client, name: &SnapshotName) -> anyhow::Result<SnapshotTrees> {
    let trees = SnapshotTrees::new(client.clone());
    match tokio::time::timeout(TRANSITION_TIMEOUT, trees.select_root(name)).await {
        Ok(Err(error)) if error == Errno::ENOENT => bail!("there is no snapshot \"{name}\""),
        Ok(Err(error)) if error == Errno::EBUSY => {
            bail!("the snapshot \"{name}\" is still pending")
        }
        result => result.context("a metadata server does not answer")??,
    }
    Ok(trees)
}

/// The runtime lasts as long as the process, whose exit then waits for no blocked task.
fn create_runtime(thread_name: &str, thread_count: usize) -> std::io::Result<&'static Runtime> {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(thread_count).thread_name(thread_name).enable_all();
    builder.max_blocking_threads(MAX_BLOCKING_THREAD_COUNT);
    Ok(Box::leak(Box::new(builder.build()?)))
}

/// Returns a client that has reached the root directory, or that continues another and has sent nothing.
async fn connect_client(
    args: &MountArgs,
    connector: Option<Connector>,
    succession: Option<Succession>,
) -> anyhow::Result<(Client, Connector)> {
    let unreachable_timeout = args.timeout.and_then(|Timeout(duration)| duration);
    let options = ClientOptions {
        timeout: None,
        unreachable_timeout,
        cache_capacity: CACHE_CAPACITY,
        succession,
        ..Default::default()
    };
    let data_runtime = create_runtime("data", DATA_THREAD_COUNT)?.handle().clone();
    let connector = match connector {
        Some(connector) => connector,
        None => Connector::from_cluster_file(args.get_config_path()?)?,
    };
    let connector = connector.with_data_runtime(data_runtime).with_direct_sends();
    let client = connector.create_client(options);
    let root = Node::Directory(client.get_root());
    if succession.is_none() {
        client.with_timeout(TRANSITION_TIMEOUT).get_permissions_of(root).await?;
    }
    Ok((client, connector))
}
