//! The data engine's driver on tokio and TLS: one task for the timer, and one per connection.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, RemoteHandle};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc};
use tokio_util::io::InspectReader;
use varve_net::{
    BulkFrame, ConnectError, Purpose, ServerAddress, ServerTable, TlsStream, read_bulk_frame,
    read_tcp_info, write_bulk_frames,
};
use varve_proto::{
    ClientId, DataRequest, DataServerId, HEARTBEAT_TAG, MonotonicTime, Timestamp, WIRE_VERSIONS,
};

use crate::data_engine::{DataConnectionId, DataDriver, DataEngine, DataEngineConfig};
use crate::engine::{Clock, Disconnection, Engine};
use crate::transport::{PathMonitor, PathUse};
use crate::{BootClock, ClientOptions, Connector};

/// Age at which the list of data servers is read again, so that new files use added servers.
const SERVER_LIST_LIFETIME: Duration = Duration::from_secs(10);
/// The engine learns of the arrival of a reply in steps of this size.
const PROGRESS_BYTES: usize = 8 << 10;
/// The transfer of a smaller payload takes too little time to repay another message.
const MIN_STAGED_BYTES: usize = 32 << 10;
const MIN_APPEND_STREAK: u32 = 32;

/// After this many consecutive timeouts of one TCP segment, which take 1.4 s or more, requests do not
/// reach the server, although its heartbeats may arrive. An MTU mismatch causes that.
const MAX_RETRANSMISSION_COUNT: u8 = 3;

/// Starts no task and no connection, so a client that opens no file pays nothing.
pub(crate) fn create_data_engine(
    connector: &Connector,
    metadata_engine: &Arc<Engine>,
    paths: Arc<PathMonitor>,
    options: ClientOptions,
) -> Arc<DataEngine> {
    let holder = metadata_engine.get_config().get_client_id();
    let driver = Arc::new(TokioDriver {
        engine: OnceLock::new(),
        holder,
        metadata_engine: Arc::downgrade(metadata_engine),
        servers: connector.get_server_table().clone(),
        paths,
        response_timeout: options.silence_timeout,
        runtime: Handle::current(),
        connection_runtime: connector.data_runtime.clone().unwrap_or_else(Handle::current),
        connections: Mutex::default(),
        tick_requests: Arc::default(),
        timer_task: OnceLock::new(),
    });
    let inline_file_bytes = connector.get_cluster_config().get_inline_file_bytes();
    let config = DataEngineConfig {
        holder,
        inline_file_bytes,
        min_staged_bytes: MIN_STAGED_BYTES,
        min_append_streak: MIN_APPEND_STREAK,
        options,
    };
    let engine = DataEngine::new(config, driver.clone());
    driver.engine.get_or_init(|| Arc::downgrade(&engine));
    engine
}

struct TokioDriver {
    engine: OnceLock<Weak<DataEngine>>,
    holder: ClientId,
    metadata_engine: Weak<Engine>,
    servers: Arc<ServerTable>,
    paths: Arc<PathMonitor>,
    response_timeout: Duration,
    runtime: Handle,
    connection_runtime: Handle,
    /// The latest connection of each server.
    connections: Mutex<BTreeMap<DataServerId, Connection>>,
    tick_requests: Arc<Notify>,
    timer_task: OnceLock<RemoteHandle<()>>,
}

struct Connection {
    id: DataConnectionId,
    frames: mpsc::UnboundedSender<BulkFrame>,
    _task: RemoteHandle<()>,
}

/// Dropping the result cancels `task`.
fn spawn_owned_task(
    runtime: &Handle,
    task: impl Future<Output = ()> + Send + 'static,
) -> RemoteHandle<()> {
    let (task, handle) = task.remote_handle();
    runtime.spawn(task);
    handle
}

impl TokioDriver {
    fn get_engine(&self) -> Weak<DataEngine> {
        self.engine.get().expect("`create_data_engine` sets it").clone()
    }
}

impl DataDriver for TokioDriver {
    fn get_time(&self) -> MonotonicTime {
        BootClock.get_time()
    }

    fn get_wall_time(&self) -> Timestamp {
        Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as i64)
    }

    fn get_server_count(&self) -> u16 {
        self.servers.start_refresh(SERVER_LIST_LIFETIME);
        self.servers.get_config().data_servers.len() as u16
    }

    fn get_default_copy_count(&self) -> u8 {
        self.servers.get_config().data_replica_count as u8
    }

    fn get_open_lease_term(&self) -> Duration {
        self.servers.get_open_lease_term()
    }

    fn connect(&self, id: DataConnectionId) {
        let (frames, frame_receiver) = mpsc::unbounded_channel();
        let engine = self.get_engine();
        let (servers, paths) = (self.servers.clone(), self.paths.clone());
        let (holder, timeout) = (self.holder, self.response_timeout);
        let metadata_engine = self.metadata_engine.clone();
        let task = spawn_owned_task(&self.connection_runtime, async move {
            let server = ServerAddress::from_data_index(id.server.0);
            let (mut path_use, path_change) = paths.start_attempt(server);
            let run_connection = async {
                let path = path_use.path;
                match servers.connect_server(server, path, Purpose::Data, holder, timeout).await {
                    Ok(connection) => {
                        path_use.record_connection();
                        servers.record_open_lease_term(connection.open_lease_term);
                        let version = connection.wire_version;
                        let check_version = || check_wire_version(version, &metadata_engine);
                        let stream = connection.stream;
                        let transfer = transfer_frames(
                            &engine,
                            id,
                            stream,
                            &path_use,
                            frame_receiver,
                            check_version,
                        );
                        ConnectError::Io(transfer.await)
                    }
                    Err(error) => error,
                }
            };
            let error = tokio::select! {
                biased;
                error = run_connection => error,
                reason = path_change => ConnectError::Io(reason),
            };
            if let Some(engine) = metadata_engine.upgrade().filter(|_| error.is_eviction()) {
                engine.handle_eviction();
            }
            let config = servers.get_config();
            let address = config.get_server(server).map_or("unknown address", |it| &it.address);
            let reason = format!("{address}: {error}").into();
            tracing::debug!(server = id.server.0, %reason, "data connection ended");
            let cause = match error.is_misconfiguration() {
                true => Disconnection::Rejected(reason),
                false => Disconnection::Failed(reason),
            };
            if let Some(engine) = engine.upgrade() {
                engine.handle_disconnected(id, cause);
            }
        });
        self.connections.lock().insert(id.server, Connection { id, frames, _task: task });
    }

    fn disconnect(&self, id: DataConnectionId) {
        self.connections.lock().remove(&id.server);
    }

    fn send_request(
        &self,
        id: DataConnectionId,
        tag: u64,
        request: &DataRequest,
        payload: Vec<Bytes>,
    ) {
        let frame = BulkFrame::new(tag, request, payload, ());
        if let Some(connection) = self.connections.lock().get(&id.server)
            && connection.id == id
        {
            // This fails only if the connection has ended, which its task reports.
            let _ = connection.frames.send(frame);
        }
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        self.runtime.spawn(task);
    }

    fn request_tick(&self) {
        self.timer_task.get_or_init(|| {
            spawn_owned_task(
                &self.runtime,
                run_timer(self.get_engine(), self.tick_requests.clone()),
            )
        });
        self.tick_requests.notify_one();
    }
}

async fn run_timer(engine: Weak<DataEngine>, tick_requests: Arc<Notify>) {
    while let Some(engine) = engine.upgrade() {
        engine.handle_tick();
        let delay = engine.get_next_deadline() - engine.get_time();
        drop(engine);
        let _ = tokio::time::timeout(delay, tick_requests.notified()).await;
    }
}

/// A server that has missed `varve upgrade finalize` counts as down. It decodes neither the requests of the
/// active version nor the access list, so it would also serve evicted clients.
fn check_wire_version(wire_version: u32, metadata_engine: &Weak<Engine>) -> io::Result<()> {
    if wire_version < WIRE_VERSIONS.max
        && let Some(active_version) = metadata_engine.upgrade().map(|it| it.get_active_version())
        && wire_version < active_version
    {
        return Err(io::Error::other(format!(
            "it supports only format {wire_version}, but format {active_version} is active: upgrade it"
        )));
    }
    Ok(())
}

/// Moves frames between `stream` and `engine` until the connection or `check_version` fails.
async fn transfer_frames(
    engine: &Weak<DataEngine>,
    id: DataConnectionId,
    stream: TlsStream,
    path_use: &PathUse,
    frames: mpsc::UnboundedReceiver<BulkFrame>,
    check_version: impl Fn() -> io::Result<()>,
) -> io::Error {
    let socket = stream.get_ref().0.as_raw_fd();
    let (reader, writer) = tokio::io::split(stream);
    let mut unreported_bytes = 0;
    let mut reader = InspectReader::new(reader, |bytes: &[u8]| {
        unreported_bytes += bytes.len();
        if unreported_bytes >= PROGRESS_BYTES
            && let Some(engine) = engine.upgrade()
        {
            unreported_bytes = 0;
            engine.handle_progress(id);
        }
    });
    let get_engine = || engine.upgrade().ok_or(io::ErrorKind::BrokenPipe);
    let read_replies = async {
        check_version()?;
        get_engine()?.handle_connected(id);
        loop {
            let (tag, reply, payload) = read_bulk_frame(&mut reader).await?;
            check_version()?;
            if tag == HEARTBEAT_TAG
                && read_tcp_info(socket).tcpi_retransmits >= MAX_RETRANSMISSION_COUNT
            {
                path_use.record_stall();
                get_engine()?.handle_blocked_output(id);
            }
            get_engine()?.handle_reply(id, tag, reply, payload);
        }
    };
    let result: io::Result<()> = tokio::select! {
        result = write_bulk_frames(writer, frames) => result,
        result = read_replies => result,
    };
    result.err().unwrap_or_else(|| io::ErrorKind::BrokenPipe.into())
}
