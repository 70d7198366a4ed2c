//! The `varve data` command: the listener, signals and shutdown.
//!
//! Connections may use 7/8 of the server's open-file limit. It runs at most one request per 48
//! descriptors of that limit, so a low limit slows it down, and fails no request.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpStream};
use tokio::signal::unix::{SignalKind, signal};
use varve_net::{
    AccessControl, AccessEnforcer, ClusterConfig, Connection, DescriptorClass, ListFollower,
    Purpose, Role, ServerAddress, ServerIdentity, ServerTable, answer_scrape,
    check_descriptor_reserve,
};
use varve_objects::{Store, StoreSettings};
use varve_proto::DataServerId;

use crate::connection::Service;
use crate::disk::LocalDisk;
use crate::maintenance::{maintain_index, run_scrub};
use crate::metrics::encode_metrics;
use crate::settings::SettingsFile;

/// Threads for TLS. Each one handles 1 to 2 GB/s.
const MAX_NETWORK_THREAD_COUNT: usize = 8;
const CLUSTER_FILE_POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, clap::Args)]
pub struct DataArgs {
    /// The cluster file
    #[arg(long, env = "VARVE_CONFIG", value_name = "FILE")]
    pub config: PathBuf,
    /// This server's index among the data servers, from 0
    #[arg(long, value_name = "INDEX")]
    pub server: u16,
    /// The directory that `varve format` prepared for this server
    #[arg(long = "dir", value_name = "DIR")]
    pub directory: PathBuf,
    /// MiB per second that the background check of all checksums may read
    #[arg(long, value_name = "MIB", default_value = "32")]
    pub scrub_rate: std::num::NonZeroU32,
}

/// Runs a data server until SIGTERM or SIGINT, or until its disk fails.
pub fn run_data_server(args: DataArgs) -> anyhow::Result<()> {
    let config = ClusterConfig::load_file(&args.config)?;
    let server = ServerAddress::from_data_index(args.server);
    let entry = config
        .get_server(server)
        .with_context(|| format!("cluster file {:?} has no {server}", args.config))?;
    let credentials = config.load_credentials(Role::Server)?;
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })?;
    let settings =
        StoreSettings { open_lease_term: config.get_open_lease_term(), ..StoreSettings::default() };
    // First, because the directory may be of a later version.
    let access = AccessControl::load_list(credentials.clone(), &args.directory)
        .with_context(|| format!("{server} cannot use {:?}", args.directory))?;
    let store =
        LocalDisk::open_directory(config.cluster_id, DataServerId(args.server), &args.directory)
            .and_then(|disk| Store::open_disk(disk, settings))
            .with_context(|| format!("{server} cannot use {:?}", args.directory))?;
    let settings_file = SettingsFile::load_file(&args.directory, DataServerId(args.server), entry);
    let service = Arc::new(Service::new(store, settings_file));
    std::thread::Builder::new().name("varve-scrub".into()).spawn({
        let service = service.clone();
        move || run_scrub(&service.store, u64::from(args.scrub_rate.get()) << 20)
    })?;
    std::thread::Builder::new().name("varve-index".into()).spawn({
        let service = service.clone();
        move || maintain_index(&service.store)
    })?;
    std::thread::Builder::new().name("varve-watchdog".into()).spawn({
        let service = service.clone();
        move || service.watchdog.monitor_disk(service.store.get_disk())
    })?;
    std::thread::Builder::new().name("varve-domain".into()).spawn({
        let (service, config_path) = (service.clone(), args.config.clone());
        move || watch_failure_domain(&config_path, server, &service.settings)
    })?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(std::thread::available_parallelism()?.get().min(MAX_NETWORK_THREAD_COUNT))
        .thread_name("varve-data")
        .enable_all()
        .build()?;
    let result = runtime.block_on(async {
        let mut terminations = signal(SignalKind::terminate())?;
        if let Some(address) = &entry.metrics_address {
            let service = service.clone();
            let serve_scrape = move |socket, _| {
                let status = service.get_status();
                answer_scrape(
                    socket,
                    async move { encode_metrics(DataServerId(server.index), status) },
                )
            };
            tokio::spawn(accept_connections(bind_listener(server, address)?, serve_scrape));
        }
        let listener = bind_listener(server, &entry.address)?;
        let disk = service.get_status().disk;
        tracing::info!(server = args.server, address = entry.address, %disk, "serving");
        let checkpoints = tokio::task::spawn_blocking({
            let service = service.clone();
            move || service.store.run_checkpoints()
        });
        let identity = ServerIdentity::new(&config, server);
        let servers = ServerTable::new(config.clone(), credentials.clone());
        tokio::spawn(servers.clone().announce_server(server));
        service.apply_list(&access.get_list()).await?;
        tokio::spawn(access.clone().maintain_files());
        let follower = ListFollower::start(access.clone(), servers, service.clone());
        let service = service.clone();
        tokio::spawn(accept_connections(listener, move |socket, address| {
            serve_socket(
                socket,
                address,
                (access.clone(), follower.clone()),
                identity,
                service.clone(),
            )
        }));
        tokio::select! {
            result = checkpoints => result?.with_context(|| format!("{server} stopped")),
            _ = terminations.recv() => Ok(()),
            result = tokio::signal::ctrl_c() => Ok(result?),
        }
    });
    // Everything acknowledged is durable, and clients resend the rest.
    service.store.stop_checkpoints();
    runtime.shutdown_background();
    // A stopped server then depends on no journal record.
    service.store.write_checkpoint();
    result
}

/// Applies what `varve set-domain` writes to the cluster file.
fn watch_failure_domain(config_path: &Path, server: ServerAddress, settings: &SettingsFile) {
    loop {
        std::thread::sleep(CLUSTER_FILE_POLL_INTERVAL);
        // An editor may be replacing the file.
        if let Ok(config) = ClusterConfig::load_file(config_path)
            && let Some(entry) = config.get_server(server)
        {
            settings.set_failure_domain(entry);
        }
    }
}

fn bind_listener(server: ServerAddress, address: &str) -> anyhow::Result<TcpListener> {
    varve_net::bind_listener(address)
        .with_context(|| format!("{server} cannot listen on {address}"))
}

async fn accept_connections<Task: Future<Output: Send> + Send + 'static>(
    listener: TcpListener,
    create_task: impl Fn(TcpStream, SocketAddr) -> Task,
) {
    loop {
        match listener.accept().await {
            Ok((socket, address)) => {
                // Dropping the socket keeps descriptors free for objects. The client retries.
                if check_descriptor_reserve(&socket, DescriptorClass::Client).is_ok() {
                    tokio::spawn(create_task(socket, address));
                }
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

async fn serve_socket(
    socket: TcpStream,
    address: SocketAddr,
    (access, follower): (Arc<AccessControl>, Arc<ListFollower<Service>>),
    identity: ServerIdentity,
    service: Arc<Service>,
) {
    match Connection::accept_connection(socket, &access, &identity).await {
        // The other end reports a failure.
        Ok((connection, Purpose::Access)) => {
            drop(access.serve_connection(connection, &*service).await)
        }
        Ok((connection, Purpose::PathTest)) => drop(varve_net::answer_path_test(connection).await),
        Ok((mut connection, _)) => {
            match service.serve_connection(&mut connection.stream, &follower).await {
                Err(error) if error.kind() == ErrorKind::InvalidData => {
                    tracing::warn!(%address, %error, "closed a connection after an invalid request");
                }
                _ => {}
            }
        }
        Err(error) if error.is_misconfiguration() => {
            tracing::warn!(%address, %error, "refused a connection");
        }
        Err(_) => {}
    }
}
