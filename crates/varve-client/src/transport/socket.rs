//! One socket to one server, which carries a channel for each shard that the server leads.

use std::future::poll_fn;
use std::io;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker, ready};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use varve_net::{
    ConnectError, Connection, DelayedAck, Hello, NetworkPath, Purpose, ServerIdentity, ServerTable,
    append_frame_with, read_tcp_info,
};
use varve_proto::codec::encode_value;
use varve_proto::{ChannelHeader, SectionKind};

use super::{PathMonitor, PathUse};
use crate::engine::{ConnectionId, Disconnection, Engine};

/// A write takes no further frame once it has this size.
const WRITE_BYTES: usize = 64 << 10;
/// After this many consecutive timeouts of one TCP segment, which take 3 s or more, the connection ends.
const MAX_RETRANSMISSION_COUNT: u8 = 4;
const OUTPUT_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Runs the engine's connection `id` until it fails.
pub(super) async fn run_socket(
    id: ConnectionId,
    engine: Arc<Engine>,
    servers: Arc<ServerTable>,
    paths: Arc<PathMonitor>,
    sends_directly: bool,
) {
    let (path_use, path_change) = paths.start_attempt(id.server.into());
    let cause = tokio::select! {
        biased;
        cause = run_connection(id, &engine, &servers, path_use, sends_directly) => cause,
        reason = path_change => Disconnection::Failed(reason.to_string().into()),
    };
    tracing::debug!(server = id.server.0, ?cause, "metadata connection ended");
    engine.handle_disconnected(id, cause);
}

async fn run_connection(
    id: ConnectionId,
    engine: &Arc<Engine>,
    servers: &ServerTable,
    mut path_use: PathUse,
    sends_directly: bool,
) -> Disconnection {
    // Boxed, so that the handshake's state is freed when it ends.
    match Box::pin(connect_server(id, engine, servers, path_use.path)).await {
        Ok(connection) => {
            path_use.record_connection();
            servers.record_open_lease_term(connection.open_lease_term);
            let waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
            let pump = Arc::new(Mutex::new(Pump {
                id,
                engine: engine.clone(),
                connection,
                delayed_ack: DelayedAck::default(),
                output: Vec::new(),
                written_count: 0,
                output_check_time: Instant::now(),
                send_error: None,
            }));
            let send_waker = match sends_directly {
                true => Arc::new(DirectSender { pump: Arc::downgrade(&pump), waker }).into(),
                false => waker,
            };
            engine.handle_connected(id, send_waker);
            let Err(error) = poll_fn(|context| pump.lock().poll_until_error(context)).await;
            Disconnection::Failed(error.to_string().into())
        }
        Err(cause) => {
            engine.raise_server_count(servers.get_config().metadata_servers.len());
            cause
        }
    }
}

async fn connect_server(
    id: ConnectionId,
    engine: &Engine,
    servers: &ServerTable,
    path: NetworkPath,
) -> Result<Connection, Disconnection> {
    let address = servers.find_address(id.server.into()).await;
    let address = address.map_err(|error| Disconnection::Failed(error.to_string().into()))?;
    let attempt = async {
        let socket = servers.connect_socket(id.server.into(), path).await?;
        engine.handle_accepted(id);
        let expected = ServerIdentity::new(servers.get_file_config(), id.server);
        let has_replicas = servers.get_file_config().replica_count > 1;
        let purpose = if has_replicas { Purpose::ReplicatedClient } else { Purpose::Client };
        let hello = Hello { expected, purpose };
        let timeout = engine.get_config().options.silence_timeout;
        let (credentials, client) =
            (servers.get_credentials(), engine.get_config().get_client_id());
        let mut connection =
            Connection::start_monitored_connection(socket, credentials, hello, client, timeout)
                .await?;
        if let NetworkPath::Tunnel(_) = path {
            let header = ChannelHeader::from_kind(SectionKind::Tunnel);
            connection.write_frame(&header.encode_section(&encode_value(&client))).await?;
        }
        if connection.wire_version > engine.get_active_version() {
            let header = ChannelHeader::from_kind(SectionKind::ActiveVersion);
            connection.write_frame(&header.encode_section(&[])).await?;
        }
        Ok::<_, ConnectError>(connection)
    };
    attempt.await.map_err(|error| {
        if error.is_eviction() {
            engine.handle_eviction();
        }
        let reason = format!("{address}: {error}").into();
        if error.is_misconfiguration() {
            Disconnection::Rejected(reason)
        } else {
            Disconnection::Failed(reason)
        }
    })
}

/// See [`super::Connector::with_direct_sends`].
struct DirectSender {
    pump: Weak<Mutex<Pump>>,
    /// That of the socket's task.
    waker: Waker,
}

impl Wake for DirectSender {
    fn wake(self: Arc<Self>) {
        if tokio::task::try_id().is_none()
            && let Some(pump) = self.pump.upgrade()
            && let Some(mut pump) = pump.try_lock()
        {
            match pump.poll_send(&mut Context::from_waker(&self.waker)) {
                Poll::Ready(Err(error)) => pump.send_error = Some(error),
                _ => return,
            }
        }
        self.waker.wake_by_ref();
    }
}

/// Moves frames between an established connection and the engine.
struct Pump {
    id: ConnectionId,
    engine: Arc<Engine>,
    connection: Connection,
    delayed_ack: DelayedAck,
    output: Vec<u8>,
    /// Bytes of `output` that TLS has accepted.
    written_count: usize,
    output_check_time: Instant,
    /// That of a [`DirectSender`].
    send_error: Option<io::Error>,
}

impl Pump {
    fn poll_until_error(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<std::convert::Infallible>> {
        self.send_error.take().map_or(Ok(()), Err)?;
        let _ = self.poll_receive(context)?;
        let _ = self.poll_send(context)?;
        self.check_output()?;
        Poll::Pending
    }

    /// Fails if no request reaches the server. The engine misses that while the server's notices arrive.
    fn check_output(&mut self) -> io::Result<()> {
        if self.output_check_time.elapsed() >= OUTPUT_CHECK_INTERVAL {
            self.output_check_time = Instant::now();
            let socket = self.connection.stream.get_ref().0.as_raw_fd();
            if read_tcp_info(socket).tcpi_retransmits >= MAX_RETRANSMISSION_COUNT {
                return Err(io::Error::other(
                    "packets to the server are lost: check the path's MTU",
                ));
            }
        }
        Ok(())
    }

    fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            let Connection { stream, decoder, .. } = &mut self.connection;
            while let Some(frame) = decoder.pop_frame()? {
                self.engine.handle_frame(self.id, frame).map_err(io::Error::other)?;
            }
            let mut buffer = ReadBuf::new(decoder.get_read_buffer());
            match ready!(Pin::new(stream).poll_read(context, &mut buffer)) {
                Ok(()) if !buffer.filled().is_empty() => {}
                Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error)?,
                _ => Err(io::Error::other("the server closed the connection"))?,
            }
            let byte_count = buffer.filled().len();
            decoder.commit_read(byte_count);
        }
    }

    /// Takes frames only when the socket has accepted the previous ones, so that requests for a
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
            let mut has_more_frames = true;
            while has_more_frames && self.output.len() < WRITE_BYTES {
                append_frame_with(&mut self.output, |output| {
                    has_more_frames = self.engine.take_frame(self.id, output);
                });
            }
            if self.output.is_empty() {
                return Poll::Ready(Ok(()));
            }
            self.delayed_ack.prepare_write((*stream).get_ref().0, Instant::now())?;
        }
    }
}
