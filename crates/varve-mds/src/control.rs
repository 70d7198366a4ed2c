//! Everything on the network that is not a request: handshakes, reconnection, administration and
//! metrics. It runs on its own threads, so thousands of handshakes do not delay the event loop.

mod access;
mod admin;
mod data_servers;
mod exporter;
mod inspection;
mod maintenance;
mod peer_paths;
mod peers;
mod shard;
mod store_probe;

use std::io;
use std::net::ToSocketAddrs;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::{Handle, Runtime};
use varve_core::CopySource;
use varve_host::Host;
use varve_net::{
    AccessControl, DescriptorClass, Purpose, Role, ServerAddress, ServerIdentity, ServerKind,
    ServerTable, StartedHandshake, answer_path_test, check_descriptor_reserve,
    set_connection_timeout,
};
use varve_proto::limits::MAX_METADATA_SERVER_COUNT;
use varve_proto::{MetadataServerId, MetadataServerSet};

use self::peers::PeerLink;
pub use self::shard::ShardHandle;
use self::store_probe::probe_store_volume;
pub(crate) use self::store_probe::{PROBE_FILE_NAME, PendingJobs};
use crate::directory::{ClosureMarker, get_server_address};
use crate::disk_space::{DISK_SPACE_INTERVAL, measure_disk_space, poll_disk_space};
use crate::event_loop::TlsSocket;
use crate::inbox::{Event, Inbox};
use crate::log_fingerprint::record_fingerprint;
use crate::metrics::Metrics;
use crate::server::ServerOptions;
use crate::store::Database;

const CONTROL_THREAD_COUNT: usize = 2;
const HANDSHAKE_THREAD_COUNT: usize = 4;
/// All clients reconnect at once after a restart. The kernel caps this at `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 8192;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// A client that acknowledges no packet for this long is disconnected.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(60);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// State that the control tasks share.
struct Control {
    servers: Arc<ServerTable>,
    access: Arc<AccessControl>,
    server: MetadataServerId,
    /// Locked while it is written and its value is passed on, so both happen in the same order.
    closure_marker: Mutex<ClosureMarker>,
    is_fault_injection_enabled: bool,
    /// By server index.
    links: Vec<PeerLink>,
    /// Serves all connections but the peers', which thus never queue behind thousands of clients.
    handshake_runtime: Handle,
    inbox: Arc<Inbox>,
    metrics: Arc<Metrics>,
    /// Set once it is open.
    database: OnceLock<Weak<Database>>,
    last_warning_time: Mutex<Option<Instant>>,
}

/// Dropping it closes the listeners and ends all tasks.
pub(crate) struct ControlThreads {
    _runtimes: [Runtime; 2],
    control: Arc<Control>,
    pub(crate) pending_jobs: PendingJobs,
}

impl ControlThreads {
    /// Binds the server's addresses and starts connecting to its peers. Connections wait in the
    /// inbox until the event loop runs, so handshakes overlap with log replay.
    pub(crate) fn start(
        options: &ServerOptions,
        volumes: [PathBuf; 2],
        inbox: Arc<Inbox>,
        metrics: Arc<Metrics>,
    ) -> Result<Self> {
        let config = &options.config;
        inbox.push_event(measure_disk_space(&volumes)?);
        let closure_marker = ClosureMarker::new(&options.directory);
        inbox.push_event(Event::SetClosed(closure_marker.read_value()?));
        let handshake_runtime = create_runtime("handshake", HANDSHAKE_THREAD_COUNT)?;
        let credentials = config.load_credentials(Role::Server)?;
        let access = AccessControl::load_list(credentials.clone(), &options.directory)
            .with_context(|| format!("cannot use {:?}", options.directory))?;
        let list = access.get_list();
        inbox.push_event(Event::CallHost(Box::new(move |host| host.merge_access_list(&list))));
        let control = Arc::new(Control {
            servers: ServerTable::new(config.clone(), credentials),
            access,
            server: options.server,
            closure_marker: Mutex::new(closure_marker),
            is_fault_injection_enabled: options.is_fault_injection_enabled,
            links: (0..MAX_METADATA_SERVER_COUNT).map(|_| PeerLink::default()).collect(),
            handshake_runtime: handshake_runtime.handle().clone(),
            inbox,
            metrics,
            database: OnceLock::new(),
            last_warning_time: Mutex::new(None),
        });
        data_servers::restore_data_servers(&control.servers, &options.directory);
        let runtime = create_runtime("control", CONTROL_THREAD_COUNT)?;
        let _context = runtime.enter();
        let listener = bind_listener(get_server_address(config, options.server)?)?;
        if let Some(address) = &config.metadata_servers[options.server.to_index()].metrics_address {
            let listener = bind_listener(address)?;
            tokio::spawn(control.clone().accept_connections(listener, Control::serve_metrics));
        }
        tokio::spawn(control.clone().start_peer_tasks());
        tokio::spawn(control.clone().maintain_paths());
        tokio::spawn(control.access.clone().maintain_files());
        tokio::spawn(data_servers::store_data_servers(
            control.servers.clone(),
            options.directory.clone(),
        ));
        tokio::spawn(control.servers.clone().announce_server(options.server.into()));
        tokio::spawn(control.clone().accept_connections(listener, Control::dispatch_connection));
        let lease_term = options.settings.lease_term;
        let (pending_jobs, inbox) = (PendingJobs::default(), control.inbox.clone());
        let report_state = move |is_hung| {
            inbox.push_event(Event::CallHost(Box::new(move |host| {
                host.update_replicator(|replicator| replicator.set_store_hung(is_hung))
            })));
        };
        tokio::spawn(probe_store_volume(
            volumes.clone(),
            lease_term,
            pending_jobs.clone(),
            report_state,
        ));
        tokio::spawn(poll_disk_space(volumes, control.inbox.clone()));
        tokio::spawn(control.clone().restore_reserve());
        Ok(Self { _runtimes: [runtime, handshake_runtime], control, pending_jobs })
    }

    /// Returns a function that lists the peers that have not answered for `timeout`, or ever before.
    pub(crate) fn watch_absent_peers(
        &self,
        timeout: Duration,
    ) -> impl Fn() -> MetadataServerSet + use<> {
        let control = self.control.clone();
        move || control.list_absent_peers(timeout)
    }

    /// Records the fingerprint of a copied log, once the peers have confirmed that it is current.
    pub(crate) fn record_confirmed_fingerprint(&self, directory: PathBuf) {
        let control = self.control.clone();
        self.control.handshake_runtime.spawn(async move {
            while !control.call_host(Host::try_confirm_disk).await? {
                tokio::time::sleep(DISK_SPACE_INTERVAL).await;
            }
            let record = move || record_fingerprint(&directory, CopySource::RunningServer);
            anyhow::Ok(tokio::task::spawn_blocking(record).await?)
        });
    }

    pub(crate) fn get_access_control(&self) -> Arc<AccessControl> {
        self.control.access.clone()
    }

    pub(crate) fn set_database(&self, database: &Arc<Database>) {
        self.control.database.get_or_init(|| Arc::downgrade(database));
    }
}

impl Control {
    /// Keeps a misconfigured fleet of clients from flooding the log.
    fn is_warning_due(&self) -> bool {
        let mut last_time = self.last_warning_time.lock();
        let is_due = last_time.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL);
        if is_due {
            *last_time = Some(Instant::now());
        }
        is_due
    }

    /// After a start on a full disk, the store's reserve file is incomplete until space is freed.
    async fn restore_reserve(self: Arc<Self>) {
        loop {
            tokio::time::sleep(DISK_SPACE_INTERVAL).await;
            let Some(database) = self.database.get().and_then(Weak::upgrade) else { continue };
            let allocation = tokio::task::spawn_blocking(move || database.allocate_reserve());
            if let Ok(Ok(())) = allocation.await {
                return;
            }
        }
    }

    async fn accept_connections<F: Future<Output = Result<()>> + Send + 'static>(
        self: Arc<Self>,
        listener: TcpListener,
        serve_socket: fn(Arc<Self>, TcpStream) -> F,
    ) {
        loop {
            let result = listener.accept().await.and_then(|(socket, address)| {
                check_descriptor_reserve(&socket, DescriptorClass::Control)?;
                Ok((socket, address))
            });
            match result {
                Ok((socket, address)) => {
                    let control = self.clone();
                    tokio::spawn(async move {
                        if let Err(cause) = serve_socket(control.clone(), socket).await {
                            control.metrics.refused_connections.inc();
                            if control.is_warning_due() {
                                tracing::warn!(%address, %cause, "connection refused");
                            }
                        }
                    });
                }
                Err(cause) => {
                    if self.is_warning_due() {
                        tracing::error!(%cause, "cannot accept a connection");
                    }
                    tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
                }
            }
        }
    }

    /// Fails if this server would answer as the only copy of its shard.
    async fn check_replication(&self) -> Result<()> {
        if self.servers.get_file_config().replica_count == 1 {
            anyhow::ensure!(
                self.call_host(|host| host.get_replicator().is_active()).await?,
                "the client's cluster file has replicas, but this server's disk and cluster file have none"
            );
        }
        Ok(())
    }

    /// Returns false for a metadata server whose heartbeats have stopped.
    async fn is_responsive(&self, server: ServerAddress) -> Result<bool> {
        let config = self.servers.get_config();
        if server.kind == ServerKind::Data || config.get_server(server).is_none() {
            return Ok(true);
        }
        let peer = MetadataServerId(server.index as u8);
        let get_time = move |host: &mut Host| host.get_replicator().get_unresponsive_time(peer);
        Ok(self.call_host(get_time).await? < config.get_lease_term())
    }

    async fn dispatch_connection(self: Arc<Self>, socket: TcpStream) -> Result<()> {
        // The other end only probed the port, or does not speak TLS.
        let Ok(handshake) = StartedHandshake::read_from(socket).await else { return Ok(()) };
        if handshake.is_from_peer() {
            return self.serve_connection(handshake).await;
        }
        // The task is cancelled only when the server stops.
        self.handshake_runtime
            .clone()
            .spawn(self.serve_connection(handshake))
            .await
            .unwrap_or(Ok(()))
    }

    async fn serve_connection(self: Arc<Self>, handshake: StartedHandshake) -> Result<()> {
        set_connection_timeout(handshake.get_socket(), CLIENT_TIMEOUT)?;
        let client_admission =
            check_descriptor_reserve(handshake.get_socket(), DescriptorClass::Client);
        let identity = ServerIdentity::new(self.servers.get_file_config(), self.server);
        let (connection, purpose) = match handshake.accept_connection(&self.access, &identity).await
        {
            // The other end gave up, or only probed the port.
            Err(error) if !error.is_misconfiguration() => return Ok(()),
            result => result?,
        };
        match purpose {
            Purpose::Peer(peer, traffic) => self.accept_peer(peer, traffic, connection).await?,
            Purpose::ServerList => self.servers.answer_exchange(connection).await?,
            Purpose::Admin => self.serve_administrator(connection).await,
            // The other end reports a failure.
            Purpose::Access => drop(self.access.serve_connection(connection, &*self).await),
            Purpose::PathTest => drop(answer_path_test(connection).await),
            Purpose::Tunnel(server) => {
                client_admission?;
                let is_responsive = self.is_responsive(server).await?;
                drop(self.servers.serve_tunnel(connection, server, is_responsive).await)
            }
            _ => {
                client_admission?;
                if purpose == Purpose::ReplicatedClient {
                    self.check_replication().await?;
                }
                self.inbox
                    .push_event(Event::ClientConnected(TlsSocket::from_connection(connection)?));
            }
        }
        Ok(())
    }
}

fn create_runtime(thread_name: &str, thread_count: usize) -> io::Result<Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(thread_count).thread_name(thread_name).enable_all().build()
}

fn bind_listener(address: &str) -> Result<TcpListener> {
    let bind = || {
        let resolved = address.to_socket_addrs()?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let socket = if resolved.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(resolved)?;
        socket.listen(LISTEN_BACKLOG)
    };
    bind().with_context(|| format!("cannot listen on {address}"))
}
