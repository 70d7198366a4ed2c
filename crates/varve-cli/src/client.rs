//! What all client commands share: their options, the client's life cycle and the exit status.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use varve_client::{Client, ClientOptions, Connector};
use varve_net::{ClusterConfig, Role};

const EXIT_FAILURE: u8 = 1;
const EXIT_RETRYABLE: u8 = 75;
/// Shells report a process that a signal ended as this value plus the signal's number.
const EXIT_SIGNAL_BASE: u8 = 128;

#[derive(clap::Args)]
#[command(next_help_heading = "Connection options")]
pub(crate) struct ClientArgs {
    /// The cluster file
    #[arg(long, env = "VARVE_CONFIG", value_name = "FILE")]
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

impl ClientArgs {
    pub(crate) fn create_connector(&self) -> anyhow::Result<Connector> {
        let mut config = ClusterConfig::load_file(&self.config)?;
        config.root_squash &= !self.admin;
        Ok(Connector::with_role(config, if self.admin { Role::Server } else { Role::Client })?)
    }

    /// Runs `command` with one client, on this thread.
    pub(crate) fn run_with_client<T>(
        &self,
        command: impl AsyncFnOnce(&Client) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        self.run_with_connector(&self.create_connector()?, command)
    }

    pub(crate) fn run_with_connector<T>(
        &self,
        connector: &Connector,
        command: impl AsyncFnOnce(&Client) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        self.run_on_runtime(runtime, connector, 1, async |clients| command(&clients[0]).await)
    }

    /// Runs `command` on `thread_count` threads, with as many clients. A client connects at its
    /// first use, so those that a short command leaves unused cost nothing.
    pub(crate) fn run_with_clients<T>(
        &self,
        thread_count: usize,
        command: impl AsyncFnOnce(&[Client]) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let runtime =
            Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()?;
        self.run_on_runtime(runtime, &self.create_connector()?, thread_count, command)
    }

    /// Closes the clients, and so their sessions, also after SIGINT or SIGTERM.
    fn run_on_runtime<T>(
        &self,
        runtime: Runtime,
        connector: &Connector,
        client_count: usize,
        command: impl AsyncFnOnce(&[Client]) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        // Without a cache a command holds no lease, so even SIGKILL delays no other client.
        let options =
            ClientOptions { timeout: Some(self.timeout), cache_capacity: 0, ..Default::default() };
        let result = runtime.block_on(async {
            let mut interrupt = signal(SignalKind::interrupt())?;
            let mut terminate = signal(SignalKind::terminate())?;
            let clients: Vec<_> =
                (0..client_count).map(|_| connector.create_client(options.clone())).collect();
            let result = tokio::select! {
                result = command(&clients) => result,
                _ = interrupt.recv() => Err(Interrupted(libc::SIGINT).into()),
                _ = terminate.recv() => Err(Interrupted(libc::SIGTERM).into()),
            };
            futures::future::join_all(clients.iter().map(Client::close)).await;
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
        Some(error) if error.is_retryable() => EXIT_RETRYABLE,
        _ => EXIT_FAILURE,
    }
}

/// The errors of a command that continues with its other operands.
#[derive(Default)]
pub(crate) struct Failures {
    /// The highest status so far, so a retryable failure outranks a final one.
    exit_status: AtomicU8,
}

impl Failures {
    /// Prints and records the error of `result`, if any.
    pub(crate) fn check_result<T>(&self, result: anyhow::Result<T>) -> Option<T> {
        let record_error =
            |error| self.exit_status.fetch_max(report_error(&error), Ordering::Relaxed);
        result.map_err(record_error).ok()
    }

    pub(crate) fn get_exit_code(&self) -> ExitCode {
        self.exit_status.load(Ordering::Relaxed).into()
    }
}
