//! `varve mds`: one metadata server in the foreground.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::Result;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use varve_host::HostSettings;
use varve_net::ClusterConfig;
use varve_proto::MetadataServerId;

use crate::inbox::Event;
use crate::server::{DEFAULT_STORE_CACHE_MIB, ServerHandle, ServerOptions, ShardTask};

#[derive(Debug, clap::Args)]
pub struct MdsArgs {
    /// The cluster file
    #[arg(long, env = "VARVE_CONFIG", value_name = "FILE")]
    config: PathBuf,
    /// Index of this server among the cluster file's metadata servers, from 0
    #[arg(long, value_name = "INDEX")]
    server: u8,
    /// The server's directory, formatted by `varve format`
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// Memory for the store's blocks, indexes and Bloom filters; at least 4 MiB per million files
    #[arg(long, value_name = "MIB", default_value_t = DEFAULT_STORE_CACHE_MIB)]
    #[arg(value_parser = clap::value_parser!(u32).range(16..=1 << 20))]
    store_cache_mib: u32,
    /// The rate at which this server reads keys and values for other servers' copies
    #[arg(long, env = "VARVE_COPY_KIB_PER_SECOND", value_name = "KIB")]
    #[arg(default_value_t = HostSettings::default().copy_bytes_per_second >> 10)]
    #[arg(value_parser = clap::value_parser!(u64).range(16..=1 << 30))]
    copy_kib_per_second: u64,
    /// Memory for the log that absent replicas lack
    #[arg(long, env = "VARVE_RETAINED_LOG_MIB", value_name = "MIB")]
    #[arg(default_value_t = HostSettings::default().replication.retained_bytes >> 20)]
    #[arg(value_parser = clap::value_parser!(u64).range(..=1 << 20))]
    retained_log_mib: u64,
    /// Disk space for their earlier log. One that lacks more fetches a full copy
    #[arg(long, env = "VARVE_ARCHIVED_LOG_MIB", value_name = "MIB")]
    #[arg(default_value_t = HostSettings::default().archived_bytes >> 20)]
    #[arg(value_parser = clap::value_parser!(u64).range(..=1 << 30))]
    archived_log_mib: u64,
    /// The cores that this server may use; by default all. For machines that run several servers
    #[arg(long = "cores", value_name = "N")]
    core_count: Option<NonZeroUsize>,
    /// Give the event loop a CPU of its own; for machines that run several servers
    #[arg(long)]
    pin_event_loop: bool,
    /// Let holders of the server credentials inject disk and network faults; for tests only
    #[arg(long, env = "VARVE_ENABLE_FAULT_INJECTION")]
    enable_fault_injection: bool,
}

/// Runs a server until SIGTERM or SIGINT, or until an error stops it.
pub fn run_server(
    args: MdsArgs,
    create_shard_task: fn(&ClusterConfig) -> Result<ShardTask>,
) -> Result<()> {
    let config = ClusterConfig::load_file(&args.config)?;
    let mut defaults = ServerOptions::new(config, MetadataServerId(args.server), args.directory);
    defaults.host_settings.copy_bytes_per_second = args.copy_kib_per_second << 10;
    defaults.host_settings.replication.retained_bytes = args.retained_log_mib << 20;
    defaults.host_settings.archived_bytes = args.archived_log_mib << 20;
    let options = ServerOptions {
        core_count: args.core_count.map_or(defaults.core_count, usize::from),
        store_cache_bytes: (args.store_cache_mib as usize) << 20,
        pins_event_loop: args.pin_event_loop,
        is_fault_injection_enabled: args.enable_fault_injection,
        shard_task: Some(create_shard_task(&defaults.config)?),
        ..defaults
    };
    // The usual soft limit of 1,024 is below one descriptor per client node.
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;

    tokio::runtime::Builder::new_current_thread().enable_io().build()?.block_on(async {
        let mut terminate = signal(SignalKind::terminate())?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        let server = ServerHandle::start(options)?;
        let inbox = server.inbox.clone();
        let mut task = tokio::task::spawn_blocking(|| server.wait_until_stopped());
        let wait_for_signal = async {
            tokio::select! { _ = terminate.recv() => {}, _ = interrupt.recv() => {} }
        };
        tokio::select! {
            result = &mut task => result?,
            () = wait_for_signal => {
                tracing::info!("stopping");
                inbox.push_event(Event::Stop);
                task.await?
            }
        }
    })
}
