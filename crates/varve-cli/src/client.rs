//! What all client commands share: their options, the client's life cycle and the exit status.

use std::collections::HashSet;
use std::hash::BuildHasher;
use std::io;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Duration;

use clap::builder::Resettable;
use itertools::Itertools;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{RwLock, RwLockReadGuard};
use tracing::instrument::WithSubscriber;
use tracing::subscriber::NoSubscriber;
use varve_client::{Client, ClientOptions, Connector, MountConnector};
use varve_cluster::{MountTableEntry, read_visible_mounts};
use varve_net::{ClusterConfig, Role};

use crate::default_cluster::{find_mounted_config, list_operand_mounts};
use crate::mount_identity::has_foreign_config;

const EXIT_FAILURE: u8 = 1;
const EXIT_RETRYABLE: u8 = 75;
/// Shells report a process that a signal ended as this value plus the signal's number.
const EXIT_SIGNAL_BASE: u8 = 128;

const PROTECTED_SYMLINKS_PATH: &str = "/proc/sys/fs/protected_symlinks";

/// How long a signal waits for the guards of [`defer_interruption`].
const INTERRUPTION_TIMEOUT: Duration = Duration::from_secs(10);

static INTERRUPTION_LOCK: RwLock<()> = RwLock::const_new(());

/// While the result lives, SIGINT and SIGTERM wait, so that a removal's result is still printed.
pub(crate) async fn defer_interruption() -> RwLockReadGuard<'static, ()> {
    INTERRUPTION_LOCK.read().await
}

#[derive(clap::Args)]
#[command(next_help_heading = "Connection options")]
pub(crate) struct ClientArgs {
    /// The cluster file [default: that of the mounts with the operands or the working directory,
    /// if they have one cluster]
    #[arg(long, env = "VARVE_CONFIG", value_name = "FILE")]
    #[arg(default_value = find_mounted_config(), hide_default_value = true)]
    #[arg(required = find_mounted_config() == Resettable::Reset)]
    pub config: PathBuf,
    /// How long each operation is retried
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = parse_seconds)]
    pub timeout: Duration,
    /// Connect with the server credentials, to which root squash does not apply
    #[arg(long)]
    pub admin: bool,
}

pub(crate) fn parse_seconds(text: &str) -> Result<Duration, String> {
    let duration = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    (duration.filter(|duration| !duration.is_zero()))
        .ok_or_else(|| "expected a positive number of seconds".into())
}

/// Each takes over a MiB, and the default is 512.
const MAX_BLOCKING_THREAD_COUNT: usize = 128;

/// How a command reaches the cluster.
enum Route {
    Direct(Connector),
    /// For a user who cannot read the credentials.
    Mount(MountConnector),
}

/// A client, and the runtime of its connections. Tasks that use the client run there, so that no
/// operation wakes another thread.
#[derive(Clone)]
pub(crate) struct Worker {
    pub client: Client,
    pub runtime: Handle,
}

fn create_thread_runtime() -> io::Result<Runtime> {
    Builder::new_current_thread().enable_all().build()
}

/// A mount that has crashed is replaced, and one that is busy accepts the connection later.
fn convert_mount_error(error: io::Error) -> anyhow::Error {
    match error.kind() {
        io::ErrorKind::PermissionDenied | io::ErrorKind::Unsupported => error.into(),
        _ => RetryableError(error.to_string()).into(),
    }
}

/// Returns whether `cause` is the error of a system call on a mount whose process has ended.
fn is_mount_crash(cause: &(dyn std::error::Error + 'static)) -> bool {
    let kind = cause.downcast_ref().map(io::Error::kind);
    matches!(kind, Some(io::ErrorKind::NotConnected | io::ErrorKind::ConnectionAborted))
}

impl ClientArgs {
    pub(crate) fn create_connector(&self) -> anyhow::Result<Connector> {
        let mut config = ClusterConfig::load_file(&self.config)?;
        config.root_squash &= !self.admin;
        Ok(Connector::with_role(config, if self.admin { Role::Server } else { Role::Client })?)
    }

    fn select_route(&self) -> anyhow::Result<Route> {
        self.create_connector().map(Route::Direct).or_else(|error| {
            let result = (!self.admin).then(|| self.find_mount()).flatten().ok_or(error)?;
            result.map(Route::Mount).map_err(convert_mount_error)
        })
    }

    /// A connection has the subtree and the write access of one mount. So this prefers a mount that
    /// gives as much as the operands' mounts do, in their order, and then the one that gives most.
    fn find_mount(&self) -> Option<io::Result<MountConnector>> {
        // A container may have a mount without its cluster file.
        let config_path = self.config.canonicalize().unwrap_or_else(|_| self.config.clone());
        let mut mounts = read_visible_mounts().ok()?;
        mounts.retain(|mount| mount.config_path.as_ref() == Some(&config_path));
        mounts.sort_by_cached_key(|mount| {
            let is_insufficient = |other: &MountTableEntry| {
                !other.root.starts_with(&mount.root) || mount.is_read_only && !other.is_read_only
            };
            let shortfalls: Vec<_> = list_operand_mounts().iter().map(is_insufficient).collect();
            let has_operand = list_operand_mounts().iter().any(|other| other.id == mount.id);
            (shortfalls, mount.root.components().count(), mount.is_read_only, !has_operand)
        });
        // A paused mount blocks each request, so none after the selected mount gets one.
        let results = mounts
            .iter()
            .filter(|mount| !has_foreign_config(mount))
            .map(|mount| MountConnector::from_mount_id(&mount.mount_point, mount.id));
        results.find_or_first(Result::is_ok)
    }

    /// Runs `command` with one client, on this thread.
    pub(crate) fn run_with_client<T>(
        &self,
        command: impl AsyncFnOnce(&Client) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        self.run_with_workers(1, async |workers| command(&workers[0].client).await)
    }

    pub(crate) fn run_with_connector<T>(
        &self,
        connector: &Connector,
        command: impl AsyncFnOnce(&Client) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let runtime = create_thread_runtime()?;
        let handles = vec![runtime.handle().clone()];
        self.run_on_runtime(runtime, Route::Direct(connector.clone()), handles, async |workers| {
            command(&workers[0].client).await
        })
    }

    /// Runs `command` on a pool of `thread_count` threads, with as many clients.
    pub(crate) fn run_with_clients<T>(
        &self,
        thread_count: usize,
        command: impl AsyncFnOnce(&[Client]) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(thread_count)
            .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
            .enable_all()
            .build()?;
        let handles = vec![runtime.handle().clone(); thread_count];
        self.run_on_runtime(runtime, self.select_route()?, handles, async |workers| {
            command(&workers.iter().map(|worker| worker.client.clone()).collect::<Vec<_>>()).await
        })
    }

    /// Runs `command` with `worker_count` workers, the first of them on this thread. A client
    /// connects at its first use, so those that a short command leaves unused cost almost nothing.
    pub(crate) fn run_with_workers<T>(
        &self,
        worker_count: usize,
        command: impl AsyncFnOnce(&[Worker]) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let runtime = create_thread_runtime()?;
        let mut handles = vec![runtime.handle().clone()];
        for _ in 1..worker_count {
            let runtime = create_thread_runtime()?;
            handles.push(runtime.handle().clone());
            // The thread ends with the process.
            std::thread::Builder::new()
                .spawn(move || runtime.block_on(std::future::pending::<()>()))?;
        }
        self.run_on_runtime(runtime, self.select_route()?, handles, command)
    }

    /// Creates one client on each of `handles`. Closes the clients, and so their sessions, also
    /// after SIGINT or SIGTERM.
    fn run_on_runtime<T>(
        &self,
        runtime: Runtime,
        route: Route,
        handles: Vec<Handle>,
        command: impl AsyncFnOnce(&[Worker]) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        // Without a cache a command holds no lease, so even SIGKILL delays no other client.
        let options =
            ClientOptions { timeout: Some(self.timeout), cache_capacity: 0, ..Default::default() };
        // An unreadable setting counts as enabled.
        let protects_symlinks =
            !std::fs::read(PROTECTED_SYMLINKS_PATH).is_ok_and(|value| value.starts_with(b"0"));
        let mut workers: Vec<Worker> = Vec::new();
        for runtime in &handles {
            let _context = runtime.enter();
            let client = match (&route, workers.first()) {
                (Route::Direct(connector), _) => connector.create_client(options.clone()),
                (Route::Mount(connector), None) => {
                    connector.create_client(options.clone()).map_err(convert_mount_error)?
                }
                // Workers exchange handles, which are valid on one connection.
                (Route::Mount(_), Some(first_worker)) => first_worker.client.clone(),
            };
            let client = client.with_protected_symlinks(protects_symlinks);
            workers.push(Worker { client, runtime: runtime.clone() });
        }
        let result = runtime.block_on(async {
            let mut interrupt = signal(SignalKind::interrupt())?;
            let mut terminate = signal(SignalKind::terminate())?;
            let wait_for_interruption = async {
                let signal_number = tokio::select! {
                    _ = interrupt.recv() => libc::SIGINT,
                    _ = terminate.recv() => libc::SIGTERM,
                };
                // The guard is never released, so no further removal starts.
                std::mem::forget(
                    tokio::time::timeout(INTERRUPTION_TIMEOUT, INTERRUPTION_LOCK.write()).await,
                );
                Interrupted(signal_number)
            };
            let result = tokio::select! {
                result = command(&workers) => result,
                interruption = wait_for_interruption => Err(interruption.into()),
            };
            // Only a failed or interrupted command has buffered writes, and it does not wait for them.
            // The client's warnings about their loss would blame a server for that timeout.
            let close_client =
                async |worker: &Worker| worker.client.with_timeout(Duration::ZERO).close().await;
            let closes = futures::future::join_all(workers.iter().map(close_client));
            closes.with_subscriber(NoSubscriber::new()).await;
            result
        });
        // A pending name resolution must not delay the exit.
        runtime.shutdown_background();
        result
    }
}

#[derive(Debug, thiserror::Error)]
#[error("interrupted by signal {0}")]
struct Interrupted(i32);

/// A temporary failure of a command that uses no client.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct RetryableError(pub(crate) String);

/// Returns the client's error among the causes of `error`.
pub(crate) fn find_client_error(error: &anyhow::Error) -> Option<&varve_client::Error> {
    error.chain().find_map(|cause| cause.downcast_ref())
}

/// Prints `error`, and returns the exit status for it.
pub(crate) fn report_error(error: &anyhow::Error) -> u8 {
    if let Some(Interrupted(signal_number)) = error.downcast_ref() {
        return EXIT_SIGNAL_BASE + *signal_number as u8;
    }
    if error.downcast_ref::<crate::text::StdoutClosed>().is_some() {
        return EXIT_SIGNAL_BASE + libc::SIGPIPE as u8;
    }
    crate::text::print_diagnostic(format_args!("varve: {error:#}"));
    match find_client_error(error) {
        Some(error) if error.is_retryable() || error.is_mount_disconnection() => EXIT_RETRYABLE,
        _ if error.is::<RetryableError>() || error.chain().any(is_mount_crash) => EXIT_RETRYABLE,
        _ => EXIT_FAILURE,
    }
}

/// The errors of a command that continues with its other operands.
#[derive(Default)]
pub(crate) struct Failures {
    /// The highest status so far, so a retryable failure outranks a final one.
    exit_status: AtomicU8,
    /// The hashes of the printed messages, if none is to be printed twice.
    message_hashes: Option<parking_lot::Mutex<HashSet<u64>>>,
}

impl Failures {
    /// For a command that walks a tree several times.
    pub(crate) fn without_repetitions() -> Self {
        Self { message_hashes: Some(Default::default()), ..Self::default() }
    }

    fn is_repeated(&self, error: &anyhow::Error) -> bool {
        self.message_hashes.as_ref().is_some_and(|hashes| {
            let mut hashes = hashes.lock();
            let hash = hashes.hasher().hash_one(format!("{error:#}"));
            !hashes.insert(hash)
        })
    }

    /// Prints and records the error of `result`, if any.
    pub(crate) fn check_result<T>(&self, result: anyhow::Result<T>) -> Option<T> {
        let record_error = |error| {
            if !self.is_repeated(&error) {
                self.exit_status.fetch_max(report_error(&error), Ordering::Relaxed);
            }
        };
        result.map_err(record_error).ok()
    }

    pub(crate) fn get_exit_code(&self) -> ExitCode {
        self.exit_status.load(Ordering::Relaxed).into()
    }
}
