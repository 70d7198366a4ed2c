//! Connections on tokio.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use rustix::net::sockopt;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::{LazyConfigAcceptor, StartHandshake, TlsConnector};
use varve_proto::ClientId;

use crate::{
    AccessControl, ClientDescription, FrameDecoder, HandshakeError, Hello, ProcessDescription,
    Purpose, Registration, ServerIdentity, TlsCredentials, append_frame, describe_tls_error,
    get_peer_role, get_tls_server_name, parse_hello_reply,
};

/// Bound on the TLS handshake and the hello exchange together.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The bound while the other end is known to be alive. Handshakes that start together share the
/// CPU and end together, so under a short timeout all would be abandoned and repeated forever.
pub const BUSY_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(60);

/// Three keepalive intervals, each of which is at least 1 s.
const MIN_KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(3);

/// The ALPN name that a peer offers. No server selects it.
const PEER_PROTOCOL: &[u8] = b"varve-peer";

pub type TlsStream = tokio_rustls::TlsStream<TcpStream>;

/// Why a connection was not established.
#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    #[error("{0}")]
    Io(io::Error),
    #[error("{}", describe_tls_error(.0))]
    Tls(rustls::Error),
    #[error(transparent)]
    Refused(#[from] HandshakeError),
}

impl ConnectError {
    /// Returns whether the cause is configuration, so that a retry is unlikely to succeed.
    pub fn is_misconfiguration(&self) -> bool {
        !matches!(self, Self::Io(_))
    }

    pub fn is_eviction(&self) -> bool {
        matches!(self, Self::Refused(HandshakeError::Evicted))
    }
}

impl From<io::Error> for ConnectError {
    fn from(error: io::Error) -> Self {
        error.downcast().map_or_else(Self::Io, Self::Tls)
    }
}

/// A connection whose hello exchange has succeeded.
#[derive(Debug)]
pub struct Connection {
    /// Present on a server. It must be dropped before `stream`.
    pub registration: Option<Registration>,
    pub stream: TlsStream,
    /// May hold bytes that followed the hello frame.
    pub decoder: FrameDecoder,
    /// That of the accepting side.
    pub open_lease_term: Duration,
    /// The version that the hello exchange has chosen for all later frames.
    pub wire_version: u32,
}

impl Connection {
    /// Connects to `address` and sends `hello`, within [`HANDSHAKE_TIMEOUT`].
    pub async fn connect_server(
        address: &str,
        credentials: &TlsCredentials,
        hello: Hello,
    ) -> Result<Self, ConnectError> {
        apply_handshake_timeout(HANDSHAKE_TIMEOUT, async {
            Self::start_connection(TcpStream::connect(address).await?, credentials, hello).await
        })
        .await
    }

    /// Performs the handshake of `client` on `socket`, within [`BUSY_HANDSHAKE_TIMEOUT`].
    /// Fails earlier if the server's kernel does not respond for `response_timeout`.
    pub async fn start_monitored_connection(
        socket: TcpStream,
        credentials: &TlsCredentials,
        hello: Hello,
        client: ClientId,
        response_timeout: Duration,
    ) -> Result<Self, ConnectError> {
        let response_timeout =
            response_timeout.clamp(MIN_KEEPALIVE_TIMEOUT, BUSY_HANDSHAKE_TIMEOUT);
        set_connection_timeout(&socket, response_timeout)?;
        credentials.reload_file().await;
        let client = ClientDescription { id: client, process: ProcessDescription::describe_self() };
        let file = credentials.get_file();
        let handshake = Self::send_hello(socket, credentials, hello, Some(&client));
        let connection = match apply_handshake_timeout(BUSY_HANDSHAKE_TIMEOUT, handshake).await {
            // A server that has missed a rotation learns the new authority from its peers.
            Err(error @ ConnectError::Tls(rustls::Error::AlertReceived(_)))
                if credentials.was_accepted() =>
            {
                return Err(ConnectError::Io(io::Error::other(error.to_string())));
            }
            Err(error @ ConnectError::Refused(HandshakeError::Revoked))
                if file != credentials.get_file() =>
            {
                return Err(ConnectError::Io(io::Error::other(error.to_string())));
            }
            result => result?,
        };
        credentials.record_acceptance();
        clear_connection_timeout(connection.stream.get_ref().0)?;
        // After a close, the kernel would retransmit requests for minutes, and so beyond the client's locks.
        sockopt::set_socket_linger(connection.stream.get_ref().0, Some(Duration::ZERO))
            .map_err(io::Error::from)?;
        Ok(connection)
    }

    /// Performs the connecting side's handshake on `socket`, without a timeout.
    pub async fn start_connection(
        socket: TcpStream,
        credentials: &TlsCredentials,
        hello: Hello,
    ) -> Result<Self, ConnectError> {
        Self::send_hello(socket, credentials, hello, None).await
    }

    async fn send_hello(
        socket: TcpStream,
        credentials: &TlsCredentials,
        hello: Hello,
        client: Option<&ClientDescription>,
    ) -> Result<Self, ConnectError> {
        configure_socket(&socket)?;
        let connector = TlsConnector::from(credentials.get_client_config());
        let protocols = matches!(hello.purpose, Purpose::Peer(..)).then(|| PEER_PROTOCOL.to_vec());
        let connector = connector.with_alpn(Vec::from_iter(protocols));
        let stream = connector.connect(get_tls_server_name(), socket).await?.into();
        let mut connection = Self {
            registration: None,
            stream,
            decoder: FrameDecoder::default(),
            open_lease_term: hello.expected.open_lease_term,
            wire_version: 0,
        };
        let mut output = Vec::new();
        hello.append_frame(client, &mut output);
        write_bytes(&mut connection.stream, &output).await?;
        (connection.wire_version, connection.open_lease_term) =
            parse_hello_reply(connection.read_required_frame().await?)?;
        Ok(connection)
    }

    /// Performs the server's handshake on `socket`.
    pub async fn accept_connection(
        socket: TcpStream,
        access: &Arc<AccessControl>,
        identity: &ServerIdentity,
    ) -> Result<(Self, Purpose), ConnectError> {
        StartedHandshake::read_from(socket).await?.accept_connection(access, identity).await
    }

    /// See [`read_frame`].
    pub async fn read_frame(&mut self) -> io::Result<Option<&[u8]>> {
        read_frame(&mut self.stream, &mut self.decoder).await
    }

    /// Like [`Self::read_frame`], but the end of the stream is an error.
    pub async fn read_required_frame(&mut self) -> io::Result<&[u8]> {
        self.read_frame().await?.ok_or_else(create_closed_error)
    }

    /// Sends one frame with the non-empty `payload`.
    pub async fn write_frame(&mut self, payload: &[u8]) -> io::Result<()> {
        let mut output = Vec::new();
        append_frame(&mut output, payload);
        write_bytes(&mut self.stream, &output).await
    }
}

/// An accepted socket whose TLS ClientHello has been read. It belongs to no runtime.
pub struct StartedHandshake {
    client_hello: rustls::server::Accepted,
    socket: std::net::TcpStream,
}

impl StartedHandshake {
    /// Waits for at most [`HANDSHAKE_TIMEOUT`].
    pub async fn read_from(socket: TcpStream) -> Result<Self, ConnectError> {
        apply_handshake_timeout(HANDSHAKE_TIMEOUT, async {
            configure_socket(&socket)?;
            let start = LazyConfigAcceptor::new(Default::default(), socket).await?;
            Ok(Self { client_hello: start.accepted, socket: start.io.into_std()? })
        })
        .await
    }

    pub fn get_socket(&self) -> &std::net::TcpStream {
        &self.socket
    }

    /// The claim is unauthenticated: use it only to order handshakes.
    pub fn is_from_peer(&self) -> bool {
        let protocols = self.client_hello.client_hello().alpn();
        protocols.is_some_and(|mut protocols| protocols.any(|name| name == PEER_PROTOCOL))
    }

    /// Completes the handshake within [`BUSY_HANDSHAKE_TIMEOUT`].
    pub async fn accept_connection(
        self,
        access: &Arc<AccessControl>,
        identity: &ServerIdentity,
    ) -> Result<(Connection, Purpose), ConnectError> {
        apply_handshake_timeout(BUSY_HANDSHAKE_TIMEOUT, async {
            let start =
                StartHandshake::from_parts(self.client_hello, TcpStream::from_std(self.socket)?);
            let stream = start.into_stream(access.get_server_config()?).await?;
            let role = get_peer_role(stream.get_ref().1);
            let mut connection = Connection {
                registration: None,
                stream: stream.into(),
                decoder: FrameDecoder::default(),
                open_lease_term: identity.open_lease_term,
                wire_version: 0,
            };
            let (hello, mut reply) = (connection.read_required_frame().await?.to_vec(), Vec::new());
            let admit_client =
                |protocol, client| access.admit_connection(&mut connection, protocol, client);
            let result = identity.answer_hello(&hello, role, admit_client, &mut reply);
            write_bytes(&mut connection.stream, &reply).await?;
            let purpose;
            (connection.wire_version, purpose) = result?;
            Ok((connection, purpose))
        })
        .await
    }
}

/// Returns the next payload, or `None` if the stream ended between frames. Cancel-safe.
pub async fn read_frame<'a>(
    reader: &mut (impl AsyncRead + Unpin),
    decoder: &'a mut FrameDecoder,
) -> io::Result<Option<&'a [u8]>> {
    while !decoder.has_frame()? {
        let byte_count = match reader.read(decoder.get_read_buffer()).await {
            // Frames delimit themselves, so TLS's close notification is optional.
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => 0,
            result => result?,
        };
        match byte_count {
            0 if decoder.get_buffered_byte_count() == 0 => return Ok(None),
            0 => return Err(create_closed_error()),
            _ => decoder.commit_read(byte_count),
        }
    }
    Ok(decoder.pop_frame()?)
}

/// Writes `bytes`, which are whole frames, and flushes TLS's buffer.
pub async fn write_bytes(writer: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
    writer.write_all(bytes).await?;
    writer.flush().await
}

fn create_closed_error() -> io::Error {
    io::Error::new(io::ErrorKind::UnexpectedEof, "the other end closed the connection")
}

/// Metadata frames are small and bursty. BBR, the default of some systems, paces each with a timer,
/// which costs more than the packet.
pub(crate) fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    match sockopt::set_tcp_congestion(socket, "reno") {
        // `net.ipv4.tcp_allowed_congestion_control` may exclude it, which costs only CPU time.
        Ok(()) | Err(rustix::io::Errno::PERM) => {}
        Err(error) => return Err(error.into()),
    }
    socket.set_nodelay(true)
}

/// The part of the open-file limit that an accepted connection may occupy.
#[derive(Debug, Clone, Copy)]
pub enum DescriptorClass {
    /// Leaves an eighth of the limit.
    Client,
    /// Handshakes, peers and administrators. Leaves a sixteenth, for the server's own files.
    Control,
}

fn get_descriptor_limit() -> u64 {
    rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Returns the count of descriptors that [`DescriptorClass::Control`] leaves free. `Client` leaves
/// twice as many.
pub fn get_file_reserve() -> u64 {
    const MIN_FILE_RESERVE: u64 = 20;
    (get_descriptor_limit() / 16).max(MIN_FILE_RESERVE)
}

/// Fails if `socket` occupies a descriptor that `class` must leave free. Linux assigns the lowest
/// free descriptor, so closing such sockets at once keeps the highest ones available.
pub fn check_descriptor_reserve(
    socket: &impl std::os::fd::AsRawFd,
    class: DescriptorClass,
) -> io::Result<()> {
    let (limit, file_reserve) = (get_descriptor_limit(), get_file_reserve());
    let reserve = match class {
        DescriptorClass::Client => 2 * file_reserve,
        DescriptorClass::Control => file_reserve,
    };
    if socket.as_raw_fd() as u64 + reserve >= limit {
        let message = format!("too many connections for the open-file limit of {limit}");
        return Err(io::Error::other(message));
    }
    Ok(())
}

/// Makes the kernel close `socket` once the other machine has not responded for `timeout`.
pub fn set_connection_timeout(socket: &impl AsFd, timeout: Duration) -> io::Result<()> {
    sockopt::set_socket_keepalive(socket, true)?;
    sockopt::set_tcp_keepidle(socket, timeout / 3)?;
    sockopt::set_tcp_keepintvl(socket, timeout / 3)?;
    Ok(sockopt::set_tcp_user_timeout(socket, timeout.as_millis() as u32)?)
}

fn clear_connection_timeout(socket: &TcpStream) -> io::Result<()> {
    sockopt::set_socket_keepalive(socket, false)?;
    Ok(sockopt::set_tcp_user_timeout(socket, 0)?)
}

async fn apply_handshake_timeout<T>(
    timeout: Duration,
    handshake: impl Future<Output = Result<T, ConnectError>>,
) -> Result<T, ConnectError> {
    tokio::time::timeout(timeout, handshake).await.unwrap_or_else(|_| {
        let message = format!("no handshake within {timeout:?}");
        Err(io::Error::new(io::ErrorKind::TimedOut, message).into())
    })
}
