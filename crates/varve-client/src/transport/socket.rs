//! One socket to one server, which carries a channel for each shard that the server leads.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use smallvec::SmallVec;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};
use tokio::time::Sleep;
use varve_net::{
    Connection, HANDSHAKE_TIMEOUT, Hello, Purpose, ServerIdentity, ServerTable, append_frame_with,
};
use varve_proto::codec::decode_value;
use varve_proto::{ChannelHeader, LeaderHint, MetadataServerId, SectionKind, ShardId};

use crate::engine::{ConnectionId, Disconnection, Engine};

/// From the router to a socket's task.
pub(super) enum Command {
    Open(ConnectionId),
    /// The router has bound the opened channel to this socket, and will not redirect it.
    StartSending(ConnectionId),
    Close(ConnectionId),
    QueryLeaders,
}

/// From a socket's task to the router.
pub(super) enum Notification {
    /// The server's machine has accepted the connection, and the handshake has started.
    Accepted,
    Established,
    /// With the waker that makes the task take the engine's frames.
    Opened(ConnectionId, Waker),
    /// The server has closed the channel, or refused to open it.
    Closed(ConnectionId, Option<LeaderHint>),
    Leaders(Vec<LeaderHint>),
    Ended(Disconnection),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct SocketId {
    pub(super) server: MetadataServerId,
    pub(super) number: u64,
}

pub(super) struct SocketTask {
    pub(super) id: SocketId,
    pub(super) engine: Arc<Engine>,
    pub(super) commands: UnboundedReceiver<Command>,
    pub(super) notifications: UnboundedSender<(SocketId, Notification)>,
}

impl SocketTask {
    pub(super) async fn run_socket(mut self, servers: Arc<ServerTable>) {
        // Boxed, so that the handshake's state is freed when it ends.
        let cause = match Box::pin(self.connect_server(&servers)).await {
            Ok(connection) => {
                self.notify_router(Notification::Established);
                let mut pump = Pump {
                    task: &mut self,
                    connection,
                    channels: SmallVec::new(),
                    silence_timer: None,
                    output: Vec::new(),
                    written_count: 0,
                };
                let Err(error) = poll_fn(|context| pump.poll_until_error(context)).await;
                Disconnection::Failed(error.to_string().into())
            }
            Err(cause) => cause,
        };
        tracing::debug!(server = self.id.server.0, ?cause, "metadata connection ended");
        self.notify_router(Notification::Ended(cause));
    }

    fn notify_router(&self, notification: Notification) {
        // The router is gone only if the client has closed.
        let _ = self.notifications.send((self.id, notification));
    }

    async fn connect_server(&self, servers: &ServerTable) -> Result<Connection, Disconnection> {
        let address = servers.find_address(self.id.server.into()).await;
        let address = address.map_err(|error| Disconnection::Failed(error.to_string().into()))?;
        let attempt = async {
            let socket = TcpStream::connect(&address).await?;
            self.notify_router(Notification::Accepted);
            let expected = ServerIdentity::new(servers.get_file_config(), self.id.server);
            let hello = Hello { expected, purpose: Purpose::Client };
            let timeout = self.engine.get_config().options.silence_timeout;
            Connection::start_monitored_connection(
                socket,
                servers.get_credentials(),
                hello,
                timeout,
            )
            .await
        };
        attempt.await.map_err(|error| {
            let reason = format!("{address}: {error}").into();
            if error.is_misconfiguration() {
                Disconnection::Rejected(reason)
            } else {
                Disconnection::Failed(reason)
            }
        })
    }
}

fn create_header(kind: SectionKind, id: ConnectionId) -> ChannelHeader {
    ChannelHeader { kind, shard: id.shard, channel: id.generation.0 as u32 }
}

struct Channel {
    id: ConnectionId,
    is_sending: bool,
}

/// Moves frames between an established connection and the engine.
struct Pump<'a> {
    task: &'a mut SocketTask,
    connection: Connection,
    channels: SmallVec<[Channel; 2]>,
    /// Runs from an `Open` or a query until the next frame. The engine gives up silent channels,
    /// but they would be reopened on a dead socket for as long as one other channel holds it.
    silence_timer: Option<Pin<Box<Sleep>>>,
    output: Vec<u8>,
    /// Bytes of `output` that TLS has accepted.
    written_count: usize,
}

impl Pump<'_> {
    fn poll_until_error(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<std::convert::Infallible>> {
        while let Poll::Ready(Some(command)) = self.task.commands.poll_recv(context) {
            self.handle_command(command);
        }
        let _ = self.poll_receive(context)?;
        let _ = self.poll_send(context)?;
        let Some(timer) = &mut self.silence_timer else { return Poll::Pending };
        ready!(timer.as_mut().poll(context));
        Poll::Ready(Err(io::Error::other(format!("no reply within {:?}", self.get_timeout()))))
    }

    /// Longer than the engine's timeout, which alone decides in a socket with one channel.
    fn get_timeout(&self) -> Duration {
        self.task.engine.get_config().options.silence_timeout.saturating_add(HANDSHAKE_TIMEOUT)
    }

    fn handle_command(&mut self, command: Command) {
        let header = match command {
            Command::Open(id) => {
                self.channels.retain(|open| open.id.shard != id.shard);
                self.channels.push(Channel { id, is_sending: false });
                create_header(SectionKind::Open, id)
            }
            Command::StartSending(id) => {
                self.channels.iter_mut().for_each(|open| open.is_sending |= open.id == id);
                return;
            }
            Command::Close(id) => {
                self.channels.retain(|open| open.id != id);
                create_header(SectionKind::Close, id)
            }
            Command::QueryLeaders => {
                ChannelHeader { kind: SectionKind::Leaders, shard: ShardId(0), channel: 0 }
            }
        };
        if header.kind != SectionKind::Close && self.silence_timer.is_none() {
            self.silence_timer = Some(Box::pin(tokio::time::sleep(self.get_timeout())));
        }
        append_frame_with(&mut self.output, |output| header.append_encoded(output));
    }

    fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            while self.handle_next_frame(context.waker())? {}
            let Connection { stream, decoder } = &mut self.connection;
            let mut buffer = ReadBuf::new(decoder.get_read_buffer());
            match ready!(Pin::new(stream).poll_read(context, &mut buffer)) {
                Ok(()) if !buffer.filled().is_empty() => {}
                Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error)?,
                _ => Err(io::Error::other("the server closed the connection"))?,
            }
            let byte_count = buffer.filled().len();
            decoder.commit_read(byte_count);
            self.silence_timer = None;
        }
    }

    /// Returns false if no complete frame has been received.
    fn handle_next_frame(&mut self, waker: &Waker) -> io::Result<bool> {
        let Some(frame) = self.connection.decoder.pop_frame()? else { return Ok(false) };
        let (header, body) = ChannelHeader::split_frame(frame).map_err(io::Error::other)?;
        let channel = self.channels.iter().find(|it| create_header(header.kind, it.id) == header);
        let task = &self.task;
        match (header.kind, channel.map(|channel| channel.id)) {
            (SectionKind::Data, Some(id)) => {
                task.engine.handle_frame(id, body).map_err(io::Error::other)?;
            }
            (SectionKind::Opened, Some(id)) => {
                task.notify_router(Notification::Opened(id, waker.clone()));
            }
            (SectionKind::Close, Some(id)) => {
                self.channels.retain(|open| open.id != id);
                let hint = decode_value(body).map_err(io::Error::other)?;
                task.notify_router(Notification::Closed(id, hint));
            }
            (SectionKind::Leaders, _) => {
                let hints = decode_value(body).map_err(io::Error::other)?;
                task.notify_router(Notification::Leaders(hints));
            }
            // The server sent the section before it received the channel's `Close`.
            _ => {}
        }
        Ok(true)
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
            for &Channel { id, .. } in self.channels.iter().filter(|channel| channel.is_sending) {
                append_frame_with(&mut self.output, |output| {
                    let start = output.len();
                    create_header(SectionKind::Data, id).append_encoded(output);
                    if !self.task.engine.take_frame(id, output) {
                        output.truncate(start);
                    }
                });
            }
            if self.output.is_empty() {
                return Poll::Ready(Ok(()));
            }
        }
    }
}
