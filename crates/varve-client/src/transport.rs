//! The engine's driver on tokio and TLS: one task per client, and one per connection.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::path::Path;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use varve_net::{
    ClusterConfig, ClusterFileError, ClusterId, Connection, Hello, Purpose, Role, ServerIdentity,
    ServerTable, append_frame_with,
};
use varve_proto::{ChannelHeader, Credentials, MonotonicTime, SectionKind};

use crate::data_transport::create_data_engine;
use crate::engine::{Clock, ConnectionId, Disconnection, DriverEvent, Engine, EngineConfig};
use crate::{Client, ClientOptions};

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
    servers: Arc<ServerTable>,
    pub(crate) data_runtime: Option<tokio::runtime::Handle>,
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
        Ok(Self { servers: ServerTable::new(config, credentials), data_runtime: None })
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
        let config = EngineConfig {
            cluster_id: cluster.cluster_id.0,
            initial_server_count: cluster.initial_server_count,
            server_count: cluster.get_shard_count(),
            root_squash: cluster.root_squash,
            seed: ClusterId::generate_random().0,
            options: options.clone(),
        };
        let engine = Engine::new(config, BootClock);
        tokio::spawn(self.clone().drive_engine(engine.clone()));
        let client = Client::from_engine(engine).with_credentials(get_process_credentials());
        client.attach_data_engine(create_data_engine(self, client.get_client_id(), options));
        client
    }

    async fn drive_engine(self, engine: Arc<Engine>) {
        let mut tasks = BTreeMap::new();
        let mut timer = pin!(tokio::time::sleep_until(tokio::time::Instant::now()));
        poll_fn(|context| {
            engine.set_driver_waker(context.waker().clone());
            engine.handle_tick();
            while let Some(event) = engine.pop_event() {
                let previous_task = match event {
                    DriverEvent::Connect(id) => {
                        let task = tokio::spawn(self.clone().run_connection(engine.clone(), id));
                        tasks.insert(id.server, task)
                    }
                    DriverEvent::Disconnect(id) => tasks.remove(&id.server),
                    DriverEvent::Stop => return Poll::Ready(()),
                };
                previous_task.inspect(|task| task.abort());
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

    async fn run_connection(self, engine: Arc<Engine>, id: ConnectionId) {
        // Boxed, so that the handshake's state is freed when it ends.
        let cause = match Box::pin(self.connect_server(&engine, id)).await {
            Ok(connection) => {
                let mut output = Vec::new();
                append_frame_with(&mut output, |output| {
                    create_header(SectionKind::Open, id).append_encoded(output)
                });
                let mut pump = Pump { engine: &engine, id, connection, output, written_count: 0 };
                engine.handle_connected(
                    id,
                    poll_fn(|context| Poll::Ready(context.waker().clone())).await,
                );
                let error = poll_fn(|context| pump.poll_until_error(context)).await;
                Disconnection::Failed(error.to_string().into())
            }
            Err(cause) => cause,
        };
        tracing::debug!(server = id.server.0, ?cause, "metadata connection ended");
        engine.handle_disconnected(id, cause);
    }

    async fn connect_server(
        &self,
        engine: &Engine,
        id: ConnectionId,
    ) -> Result<Connection, Disconnection> {
        let address = self.servers.find_address(id.server.into()).await;
        let address = address.map_err(|error| Disconnection::Failed(error.to_string().into()))?;
        let attempt = async {
            let socket = TcpStream::connect(&address).await?;
            engine.handle_accepted(id);
            let expected = ServerIdentity::new(self.servers.get_file_config(), id.server);
            let hello = Hello { expected, purpose: Purpose::Client };
            let (credentials, options) =
                (self.servers.get_credentials(), &engine.get_config().options);
            Connection::start_monitored_connection(
                socket,
                credentials,
                hello,
                options.silence_timeout,
            )
            .await
        };
        attempt.await.map_err(|error| {
            let reason = format!("{address}: {error}").into();
            match error.is_misconfiguration() {
                true => Disconnection::Rejected(reason),
                false => Disconnection::Failed(reason),
            }
        })
    }
}

fn get_process_credentials() -> Credentials {
    let groups = rustix::process::getgroups().expect("getgroups fails only for a short buffer");
    Credentials {
        uid: rustix::process::geteuid().as_raw(),
        gid: rustix::process::getegid().as_raw(),
        groups: groups.into_iter().map(|group| group.as_raw()).collect(),
        job_id: std::env::var("SLURM_JOB_ID").ok().and_then(|text| text.parse().ok()).unwrap_or(0),
    }
}

fn create_header(kind: SectionKind, id: ConnectionId) -> ChannelHeader {
    ChannelHeader { kind, shard: id.server, channel: 0 }
}

/// Moves frames between one connection and the engine.
struct Pump<'a> {
    engine: &'a Engine,
    id: ConnectionId,
    connection: Connection,
    output: Vec<u8>,
    /// Bytes of `output` that TLS has accepted.
    written_count: usize,
}

impl Pump<'_> {
    fn poll_until_error(&mut self, context: &mut Context<'_>) -> Poll<io::Error> {
        match self.poll_receive(context) {
            Poll::Ready(Err(error)) => Poll::Ready(error),
            _ => match self.poll_send(context) {
                Poll::Ready(Err(error)) => Poll::Ready(error),
                _ => Poll::Pending,
            },
        }
    }

    fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Connection { stream, decoder } = &mut self.connection;
        loop {
            while let Some(frame) = decoder.pop_frame()? {
                let (header, body) = ChannelHeader::split_frame(frame).map_err(io::Error::other)?;
                match header.kind {
                    SectionKind::Data => {
                        self.engine.handle_frame(self.id, body).map_err(io::Error::other)?
                    }
                    SectionKind::Close => Err(io::Error::other("the server closed the channel"))?,
                    _ => {}
                }
            }
            let mut buffer = ReadBuf::new(decoder.get_read_buffer());
            match ready!(Pin::new(&mut *stream).poll_read(context, &mut buffer)) {
                Ok(()) if !buffer.filled().is_empty() => {}
                Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error)?,
                _ => Err(io::Error::other("the server closed the connection"))?,
            }
            let byte_count = buffer.filled().len();
            decoder.commit_read(byte_count);
        }
    }

    /// Takes a frame only when the socket has accepted the previous one, so that requests for a
    /// stalled server stay unsent.
    fn poll_send(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut stream = Pin::new(&mut self.connection.stream);
        loop {
            if !self.output.is_empty() {
                while self.written_count < self.output.len() {
                    let remainder = &self.output[self.written_count..];
                    self.written_count += ready!(stream.as_mut().poll_write(context, remainder))?;
                }
                ready!(stream.as_mut().poll_flush(context))?;
                self.output.clear();
                self.written_count = 0;
            }
            if !append_frame_with(&mut self.output, |output| {
                let start = output.len();
                create_header(SectionKind::Data, self.id).append_encoded(output);
                if !self.engine.take_frame(self.id, output) {
                    output.truncate(start);
                }
            }) {
                return Poll::Ready(Ok(()));
            }
        }
    }
}
