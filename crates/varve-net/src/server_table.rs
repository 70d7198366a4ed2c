//! The addresses of all servers, including those added after this process read its cluster file.
//!
//! The lists of servers only grow, so a longer list is a newer one. Every server periodically
//! exchanges its lists with a metadata server, and clients ask when they need to. Only metadata
//! servers store what they learn, and only of data servers: any other process learns it again. A client also reads
//! its cluster file again before it connects, since all servers that it knew may have been replaced.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use varve_proto::codec::{decode_value, encode_value};
use varve_proto::{ClientId, MetadataServerId};

use crate::file_io::ReadLimiter;
use crate::{
    ClusterConfig, ClusterId, ConnectError, Connection, HANDSHAKE_TIMEOUT, Hello, NetworkPath,
    Purpose, Role, ServerAddress, ServerEntry, ServerIdentity, ServerKind, TlsCredentials,
    get_peer_role,
};

/// Bound on one exchange, after which the next metadata server is asked.
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(1);
/// Minimum interval between searches for the address of a server that is not in the cluster file.
const SEARCH_INTERVAL: Duration = Duration::from_secs(1);
/// Age at which a learned address is read again before use, because it may have been corrected.
const ADDRESS_LIFETIME: Duration = Duration::from_secs(10);
const METADATA_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(1);
/// Longer, because there may be thousands of data servers.
const DATA_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(10);

/// The one frame in each direction of a connection with [`Purpose::ServerList`].
#[derive(Debug, Default, Serialize, Deserialize)]
struct ServerLists {
    /// Set by a server that connects. Its own address is authoritative.
    sender: Option<ServerAddress>,
    metadata_servers: Vec<ListedServer>,
    data_servers: Vec<ListedServer>,
}

/// The part of a [`ServerEntry`] that other processes need.
#[derive(Debug, Serialize, Deserialize)]
struct ListedServer {
    address: String,
    failure_domain: Option<String>,
}

impl From<&ServerEntry> for ListedServer {
    fn from(entry: &ServerEntry) -> Self {
        Self { address: entry.address.clone(), failure_domain: entry.failure_domain.clone() }
    }
}

impl From<&ListedServer> for ServerEntry {
    fn from(server: &ListedServer) -> Self {
        Self { failure_domain: server.failure_domain.clone(), ..Self::new(&server.address) }
    }
}

/// A cluster's configuration, extended at run time. Servers never change the cluster file's entries.
#[derive(Debug)]
pub struct ServerTable {
    file: ClusterConfig,
    current: watch::Sender<Arc<ClusterConfig>>,
    /// The cluster file as it was last read.
    latest_file: watch::Sender<ClusterConfig>,
    read_limiter: ReadLimiter,
    credentials: TlsCredentials,
    /// When the last search ended. It is locked during a search, so concurrent callers share one.
    search_time: Mutex<Option<Instant>>,
    open_lease_term_milliseconds: AtomicU64,
}

fn is_stale(search_time: Option<Instant>, max_age: Duration) -> bool {
    search_time.is_none_or(|time| time.elapsed() >= max_age)
}

/// Returns whether `current` has changed.
fn merge_file(
    current: &mut Arc<ClusterConfig>,
    previous_file: &ClusterConfig,
    file: &ClusterConfig,
) -> bool {
    let mut merged = ClusterConfig::clone(current);
    for (kind, entries) in [
        (ServerKind::Metadata, &mut merged.metadata_servers),
        (ServerKind::Data, &mut merged.data_servers),
    ] {
        for (index, entry) in file.get_servers(kind).iter().enumerate() {
            match entries.get_mut(index) {
                None => entries.push(entry.clone()),
                Some(known) if previous_file.get_servers(kind).get(index) != Some(entry) => {
                    known.clone_from(entry)
                }
                Some(_) => {}
            }
        }
    }
    let has_changed = merged != **current;
    *current = Arc::new(merged);
    has_changed
}

/// Returns whether `current` has changed.
fn merge_addresses(
    current: &mut Arc<ClusterConfig>,
    previous_file: &ClusterConfig,
    file: &ClusterConfig,
) -> bool {
    let mut has_changed = false;
    let entries = previous_file.metadata_servers.iter().zip(&file.metadata_servers);
    for (index, (previous, entry)) in entries.enumerate().take(current.metadata_servers.len()) {
        if previous.address != entry.address {
            Arc::make_mut(current).metadata_servers[index].address.clone_from(&entry.address);
            has_changed = true;
        }
    }
    has_changed
}

impl ServerTable {
    pub fn new(config: ClusterConfig, credentials: TlsCredentials) -> Arc<Self> {
        let current = watch::Sender::new(Arc::new(config.clone()));
        Arc::new(Self {
            latest_file: watch::Sender::new(config.clone()),
            read_limiter: ReadLimiter::new(),
            open_lease_term_milliseconds: AtomicU64::new(
                config.get_open_lease_term().as_millis() as u64
            ),
            file: config,
            current,
            credentials,
            search_time: Mutex::default(),
        })
    }

    /// Returns the least of the cluster file's open lease term and those that servers have announced.
    pub fn get_open_lease_term(&self) -> Duration {
        Duration::from_millis(self.open_lease_term_milliseconds.load(Relaxed))
    }

    /// Records the [`Connection::open_lease_term`] of a server, before any of its replies is used.
    pub fn record_open_lease_term(&self, term: Duration) {
        self.open_lease_term_milliseconds.fetch_min(term.as_millis() as u64, Relaxed);
    }

    /// Returns the cluster file as it was read.
    pub fn get_file_config(&self) -> &ClusterConfig {
        &self.file
    }

    /// Returns the cluster file plus the servers learned so far.
    pub fn get_config(&self) -> Arc<ClusterConfig> {
        self.current.borrow().clone()
    }

    pub fn watch_config(&self) -> watch::Receiver<Arc<ClusterConfig>> {
        self.current.subscribe()
    }

    pub fn get_credentials(&self) -> &TlsCredentials {
        &self.credentials
    }

    /// Returns the address of `server`, from the metadata servers if the cluster file lacks it.
    pub async fn find_address(&self, server: ServerAddress) -> io::Result<String> {
        self.reload_file().await;
        if self.latest_file.borrow().get_server(server).is_none() {
            let is_known = || self.current.borrow().get_server(server).is_some();
            let max_age = if is_known() { ADDRESS_LIFETIME } else { SEARCH_INTERVAL };
            self.search_servers(max_age, is_known).await;
        }
        let address = self.current.borrow().get_server(server).map(|entry| entry.address.clone());
        address.ok_or_else(|| {
            io::Error::other(format!("neither the cluster file nor any server lists {server}"))
        })
    }

    /// Learns of added servers, unless that was done within `max_age`.
    pub async fn refresh_config(&self, max_age: Duration) -> Arc<ClusterConfig> {
        self.reload_file().await;
        self.search_servers(max_age, || true).await;
        self.get_config()
    }

    /// Like [`Self::refresh_config`], but in a task of its own.
    pub fn start_refresh(self: &Arc<Self>, max_age: Duration) {
        if self.search_time.try_lock().is_ok_and(|time| is_stale(*time, max_age)) {
            let table = self.clone();
            tokio::spawn(async move { table.refresh_config(max_age).await });
        }
    }

    /// Connects `client` to `server`. Fails if its machine does not respond for `response_timeout`.
    pub async fn connect_server(
        &self,
        server: ServerAddress,
        path: NetworkPath,
        purpose: Purpose,
        client: ClientId,
        response_timeout: Duration,
    ) -> Result<Connection, ConnectError> {
        let hello = Hello { expected: ServerIdentity::new(&self.file, server), purpose };
        let connect_socket = async {
            self.find_address(server).await?;
            self.connect_socket(server, path).await
        };
        let socket = timeout(response_timeout, connect_socket).await.map_err(io::Error::from)??;
        Connection::start_monitored_connection(
            socket,
            &self.credentials,
            hello,
            client,
            response_timeout,
        )
        .await
    }

    /// Answers a connection with [`Purpose::ServerList`]. Only servers can extend this table.
    pub async fn answer_exchange(&self, mut connection: Connection) -> io::Result<()> {
        let role = get_peer_role(connection.stream.get_ref().1);
        let exchange = async {
            let lists: ServerLists =
                decode_value(connection.read_required_frame().await?).map_err(io::Error::other)?;
            if role == Role::Server {
                self.merge_lists(&lists, |server| Some(server) == lists.sender)?;
            }
            connection.write_frame(&encode_value(&self.create_lists(None))).await
        };
        timeout(HANDSHAKE_TIMEOUT, exchange).await?
    }

    /// Runs for the life of the server `own`, once it listens. Exchanges lists with all metadata
    /// servers at once, and from then on with one after another.
    pub async fn announce_server(self: Arc<Self>, own: ServerAddress) {
        let interval = match own.kind {
            ServerKind::Metadata => METADATA_ANNOUNCEMENT_INTERVAL,
            ServerKind::Data => DATA_ANNOUNCEMENT_INTERVAL,
        };
        let mut exchanges = JoinSet::new();
        for server in self.list_metadata_servers().filter(|&server| server != own) {
            let table = self.clone();
            exchanges.spawn(async move { table.exchange_lists(server, Some(own)).await });
        }
        exchanges.join_all().await;
        loop {
            for server in self.list_metadata_servers() {
                sleep(interval).await;
                // Peer connections and the status report the servers that cannot be reached.
                let _ = self.exchange_lists(server, Some(own)).await;
            }
        }
    }

    /// Adopts the entries of the cluster file that are new or changed since it was last read. A file
    /// that is unreadable, or that describes another cluster, changes nothing.
    async fn reload_file(&self) {
        self.merge_latest_file(merge_file).await
    }

    /// Like [`Self::reload_file`], for the addresses of known metadata servers alone. A server must not
    /// learn of an added one from the file, because that one may not run yet.
    pub async fn reload_addresses(&self) {
        self.merge_latest_file(merge_addresses).await
    }

    async fn merge_latest_file(
        &self,
        merge: fn(&mut Arc<ClusterConfig>, &ClusterConfig, &ClusterConfig) -> bool,
    ) {
        let Some(path) = self.file.file_path.clone() else { return };
        let (latest_file, current) = (self.latest_file.clone(), self.current.clone());
        let cluster_id = self.file.cluster_id;
        let read_file = move || {
            if let Ok(file) = ClusterConfig::load_file(&path)
                && file.cluster_id == cluster_id
            {
                let previous_file = latest_file.send_replace(file.clone());
                current.send_if_modified(|current| merge(current, &previous_file, &file));
            }
        };
        self.read_limiter.run_if_due(read_file).await;
    }

    /// Asks metadata servers in turn, until one has answered and `is_found` holds.
    async fn search_servers(&self, max_age: Duration, is_found: impl Fn() -> bool) {
        let mut search_time = self.search_time.lock().await;
        if !is_stale(*search_time, max_age) {
            return;
        }
        for server in self.list_metadata_servers() {
            if self.exchange_lists(server, None).await.is_ok() && is_found() {
                break;
            }
        }
        *search_time = Some(Instant::now());
    }

    /// Starts at a random server, to spread the load of many clients.
    pub fn list_metadata_servers(&self) -> impl Iterator<Item = ServerAddress> + use<> {
        let server_count = self.current.borrow().metadata_servers.len();
        let first_index = ClusterId::generate_random().0 as usize % server_count;
        (first_index..server_count)
            .chain(0..first_index)
            .map(|index| MetadataServerId(index as u8).into())
    }

    async fn exchange_lists(
        &self,
        server: ServerAddress,
        own: Option<ServerAddress>,
    ) -> Result<(), ConnectError> {
        let config = self.get_config();
        let address = &config.get_server(server).expect("the lists only grow").address;
        let hello =
            Hello { expected: ServerIdentity::new(&config, server), purpose: Purpose::ServerList };
        let request = own.map_or_else(ServerLists::default, |_| self.create_lists(own));
        let exchange = async {
            let mut connection =
                Connection::connect_server(address, &self.credentials, hello).await?;
            connection.write_frame(&encode_value(&request)).await?;
            let lists =
                decode_value(connection.read_required_frame().await?).map_err(io::Error::other)?;
            // A server hears of corrected addresses from their owners; a client, only from here.
            Ok(self.merge_lists(&lists, |_| own.is_none())?)
        };
        timeout(EXCHANGE_TIMEOUT, exchange).await.map_err(io::Error::from)?
    }

    /// Returns the known data servers, for [`Self::restore_data_servers`].
    pub fn encode_data_servers(&self) -> Vec<u8> {
        encode_value(&self.create_lists(None).data_servers)
    }

    /// Appends the data servers of an earlier [`Self::encode_data_servers`] that this table lacks.
    pub fn restore_data_servers(&self, bytes: &[u8]) -> io::Result<()> {
        let data_servers = decode_value(bytes).map_err(io::Error::other)?;
        self.merge_lists(&ServerLists { data_servers, ..ServerLists::default() }, |_| false)
    }

    fn create_lists(&self, sender: Option<ServerAddress>) -> ServerLists {
        let config = self.get_config();
        let [metadata_servers, data_servers] = [&config.metadata_servers, &config.data_servers]
            .map(|entries| entries.iter().map(ListedServer::from).collect());
        ServerLists { sender, metadata_servers, data_servers }
    }

    /// Appends the servers that are new, and replaces the learned ones that `is_replaced` selects.
    fn merge_lists(
        &self,
        lists: &ServerLists,
        is_replaced: impl Fn(ServerAddress) -> bool,
    ) -> io::Result<()> {
        let mut result = Ok(());
        self.current.send_if_modified(|current| {
            let mut merged = ClusterConfig::clone(current);
            for (kind, entries, servers) in [
                (ServerKind::Metadata, &mut merged.metadata_servers, &lists.metadata_servers),
                (ServerKind::Data, &mut merged.data_servers, &lists.data_servers),
            ] {
                let file_count = self.file.get_servers(kind).len();
                for (index, server) in (0..=u16::MAX).zip(servers).skip(file_count) {
                    match entries.get_mut(usize::from(index)) {
                        None => entries.push(server.into()),
                        Some(entry) if is_replaced(ServerAddress { kind, index }) => {
                            *entry = server.into();
                        }
                        Some(_) => {}
                    }
                }
            }
            if merged == **current {
                return false;
            }
            result = merged.validate().map(|()| *current = Arc::new(merged));
            result.is_ok()
        });
        result.map_err(|cause| io::Error::other(format!("invalid list of servers: {cause}")))
    }
}
