//! The engine's driver on tokio and TLS: one task per client, and one per socket.

mod path_monitor;
mod socket;

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::path::Path;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::Duration;

use tokio_util::task::AbortOnDropHandle;
use varve_net::{ClusterConfig, ClusterFileError, ClusterId, Role, ServerTable};
use varve_proto::limits::MAX_SHARD_COUNT;
use varve_proto::{Credentials, MetadataServerId, MonotonicTime, ShardSet};

pub(crate) use self::path_monitor::{PathMonitor, PathUse};
use self::socket::run_socket;
use crate::data_engine::DataEngine;
use crate::data_transport::create_data_engine;
use crate::engine::{Clock, DriverEvent, Engine, EngineConfig};
use crate::proxy::RequestAuthority;
use crate::{Client, ClientOptions};

const CREDENTIAL_CHANGE: &str = "the credentials have changed";
const ADDRESS_SEARCH_COUNT: u32 = 40;
const ADDRESS_SEARCH_INTERVAL: Duration = Duration::from_millis(250);

/// `CLOCK_BOOTTIME`, which also counts the time that the machine was suspended.
#[derive(Debug, Clone, Copy, Default)]
pub struct BootClock;

impl Clock for BootClock {
    #[inline]
    fn get_time(&self) -> MonotonicTime {
        use rustix::time::{DynamicClockId, clock_gettime_dynamic};
        let time = clock_gettime_dynamic(DynamicClockId::Boottime).expect("Linux has this clock");
        MonotonicTime(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
    }
}

/// A cluster file with its client credentials loaded. It creates any number of independent clients.
#[derive(Debug, Clone)]
pub struct Connector {
    request_authority: Option<RequestAuthority>,
    servers: Arc<ServerTable>,
    pub(crate) data_runtime: Option<tokio::runtime::Handle>,
    sends_directly: bool,
}

impl Client {
    /// Returns a client with default options. See [`Connector::create_client`].
    pub fn from_cluster_file(path: impl AsRef<Path>) -> Result<Self, ClusterFileError> {
        Ok(Connector::from_cluster_file(path)?.create_client(ClientOptions::default()))
    }
}

impl Connector {
    pub fn new(config: ClusterConfig) -> Result<Self, ClusterFileError> {
        Self::with_role(config, Role::Client)
    }

    /// Presents the credentials of `role`. A server's machine may have only its own.
    pub fn with_role(config: ClusterConfig, role: Role) -> Result<Self, ClusterFileError> {
        let credentials = config.load_credentials(role)?;
        let request_authority = RequestAuthority::load_key(&config).ok();
        Ok(Self {
            request_authority,
            servers: ServerTable::new(config, credentials),
            data_runtime: None,
            sends_directly: false,
        })
    }

    pub fn from_cluster_file(path: impl AsRef<Path>) -> Result<Self, ClusterFileError> {
        Self::new(ClusterConfig::load_file(path.as_ref())?)
    }

    /// Runs the connections to data servers on `runtime`, so that encrypting file contents does
    /// not occupy the runtime of the calls.
    #[must_use]
    pub fn with_data_runtime(self, runtime: tokio::runtime::Handle) -> Self {
        Self { data_runtime: Some(runtime), ..self }
    }

    /// Makes a call that starts outside a tokio task send its request on its own thread. That saves
    /// waking the runtime, but such calls then share no packet.
    #[must_use]
    pub fn with_direct_sends(self) -> Self {
        Self { sends_directly: true, ..self }
    }

    /// Returns the cluster file as it was read.
    pub fn get_cluster_config(&self) -> &ClusterConfig {
        self.servers.get_file_config()
    }

    /// Returns the addresses of all servers, including those that the cluster file lacks.
    pub fn get_server_table(&self) -> &Arc<ServerTable> {
        &self.servers
    }

    /// Returns a client that acts as this process's effective user and groups. It connects to each
    /// server at the first call that needs it. Its tasks run on the current tokio runtime.
    ///
    /// # Panics
    /// Outside a tokio runtime that has I/O and time enabled.
    pub fn create_client(&self, options: ClientOptions) -> Client {
        let cluster = self.servers.get_config();
        let shards = ShardSet::from_count(MAX_SHARD_COUNT).iter();
        let host_name = rustix::system::uname().nodename().to_string_lossy().into_owned();
        let config = EngineConfig {
            cluster_id: cluster.cluster_id.0,
            initial_server_count: cluster.initial_server_count,
            server_count: cluster.metadata_servers.len(),
            shard_count: cluster.get_shard_count(),
            first_leaders: shards.map(|shard| cluster.get_first_leader(shard)).collect(),
            is_replicated: cluster.replica_count > 1,
            root_squash: cluster.root_squash,
            min_active_version: varve_proto::MIN_ACTIVE_VERSION,
            has_kernel_acls: cluster.acls != Some(false),
            lease_term: cluster.get_lease_term(),
            seed: options.succession.map_or(ClusterId::generate_random().0, |it| it.client_id.0),
            client_name: format!("{host_name} (process {})", std::process::id()).into(),
            options: options.clone(),
        };
        let engine = Engine::new(config, BootClock);
        let paths = PathMonitor::new(self.servers.clone(), &engine);
        let data_engine = create_data_engine(self, &engine, paths.clone(), options);
        tokio::spawn(self.clone().drive_engine(
            engine.clone(),
            Arc::downgrade(&data_engine),
            paths,
        ));
        let client = Client::from_engine(engine).with_credentials(get_process_credentials());
        if let Some(authority) = &self.request_authority {
            client.shared.request_authority.get_or_init(|| authority.clone());
        }
        client.attach_data_engine(data_engine);
        client
    }

    async fn drive_engine(
        self,
        engine: Arc<Engine>,
        data_engine: Weak<DataEngine>,
        paths: Arc<PathMonitor>,
    ) {
        // Servers then see which credentials this client has, and it survives the revocation of the old ones.
        let replace_connections = {
            let engine = engine.clone();
            move || {
                engine.end_connections(CREDENTIAL_CHANGE);
                data_engine.upgrade().inspect(|engine| engine.end_connections(CREDENTIAL_CHANGE));
            }
        };
        let watch_file = self.servers.get_credentials().clone().watch_file(replace_connections);
        let _watch_task = AbortOnDropHandle::new(tokio::spawn(watch_file));
        // By server: the task of its latest connection.
        let mut sockets = BTreeMap::new();
        let mut timer = pin!(tokio::time::sleep_until(tokio::time::Instant::now()));
        poll_fn(|context| {
            engine.set_driver_waker(context.waker().clone());
            engine.handle_tick();
            while let Some(event) = engine.pop_event() {
                match event {
                    DriverEvent::Connect(id) => {
                        let task = run_socket(
                            id,
                            engine.clone(),
                            self.servers.clone(),
                            paths.clone(),
                            self.sends_directly,
                        );
                        sockets.insert(id.server, tokio::spawn(task));
                    }
                    DriverEvent::Disconnect(id) => {
                        sockets.remove(&id.server).inspect(|task| task.abort());
                    }
                    DriverEvent::FindAddress(server) => {
                        tokio::spawn(find_address(server, self.servers.clone()));
                    }
                    DriverEvent::Stop => return Poll::Ready(()),
                }
            }
            let deadline = engine.get_next_deadline();
            if deadline != MonotonicTime::NEVER {
                timer.as_mut().reset(tokio::time::Instant::now() + (deadline - engine.get_time()));
                if timer.as_mut().poll(context).is_ready() {
                    context.waker().wake_by_ref();
                }
            }
            Poll::Pending
        })
        .await;
    }
}

/// Repeats the search, because servers learn of an added one at different times.
async fn find_address(server: MetadataServerId, servers: Arc<ServerTable>) {
    for _ in 0..ADDRESS_SEARCH_COUNT {
        if servers.find_address(server.into()).await.is_ok() {
            return;
        }
        tokio::time::sleep(ADDRESS_SEARCH_INTERVAL).await;
    }
}

fn get_process_credentials() -> Credentials {
    let groups = rustix::process::getgroups().expect("getgroups fails only for a short buffer");
    Credentials {
        uid: rustix::process::geteuid().as_raw(),
        gid: rustix::process::getegid().as_raw(),
        groups: groups.into_iter().map(|group| group.as_raw()).collect(),
        job_id: std::env::var("SLURM_JOB_ID").ok().and_then(|text| text.parse().ok()).unwrap_or(0),
        umask: 0,
        capabilities: None,
    }
}
