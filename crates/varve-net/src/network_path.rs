//! The paths on which a client or a peer can reach a server, and their test. They need wire version 6.
//!
//! A tunnel starts with the hello exchange with its relay, which then sends one frame: whether it has
//! connected to the server. Both ends then drop that TLS session, and the relay copies TCP bytes. The
//! client's handshake with the server follows, so the relay can neither read nor forge a request.

use std::os::fd::AsRawFd;
use std::time::Duration;
use std::{fmt, io};

use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::time::timeout;
use varve_proto::MetadataServerId;
use varve_proto::codec::{decode_value, encode_value};

use crate::stream::configure_socket;
use crate::{
    ConnectError, Connection, HANDSHAKE_TIMEOUT, Hello, Purpose, ServerAddress, ServerIdentity,
    ServerTable, TlsStream, set_connection_timeout,
};

/// The default of TCP, which every path carries.
const SMALL_SEGMENT_BYTES: libc::c_int = 536;
/// More than the largest MTU of Ethernet.
const TEST_FRAME_BYTES: usize = 10 << 10;
const RELAY_CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum NetworkPath {
    #[default]
    Direct,
    /// Direct, but with packets that pass a link with a wrong MTU.
    SmallSegments,
    /// Through this relay, with small segments up to there.
    Tunnel(MetadataServerId),
}

impl fmt::Display for NetworkPath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Direct => write!(formatter, "directly"),
            Self::SmallSegments => write!(formatter, "only with small packets: check the MTU"),
            Self::Tunnel(relay) => write!(formatter, "only through metadata server {relay}"),
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{0} does not reach it either")]
struct UnreachableForRelay(ServerAddress);

/// Before the connection's start, this limits both directions.
fn limit_segment_size(socket: &TcpSocket) -> io::Result<()> {
    let value = SMALL_SEGMENT_BYTES;
    let (pointer, size) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: `value` outlives the call, which copies `size` bytes of it.
    let result = unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_MAXSEG, pointer, size)
    };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

async fn connect_with_small_segments(address: &str) -> io::Result<TcpStream> {
    let mut result = Err(io::ErrorKind::AddrNotAvailable.into());
    for address in lookup_host(address).await? {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        limit_segment_size(&socket)?;
        result = socket.connect(address).await;
        if result.is_ok() {
            break;
        }
    }
    result
}

fn take_socket(stream: TlsStream) -> TcpStream {
    match stream {
        TlsStream::Client(stream) => stream.into_inner().0,
        TlsStream::Server(stream) => stream.into_inner().0,
    }
}

impl ServerTable {
    /// Unlike [`Self::find_address`], this learns of no added server.
    fn get_address(&self, server: ServerAddress) -> io::Result<String> {
        let address = self.get_config().get_server(server).map(|entry| entry.address.clone());
        address.ok_or_else(|| io::Error::other(format!("{server} has no known address")))
    }

    /// Returns a socket on which the handshake with the known `server` can start. It has no timeout.
    pub async fn connect_socket(
        &self,
        server: ServerAddress,
        path: NetworkPath,
    ) -> io::Result<TcpStream> {
        match path {
            NetworkPath::Direct => TcpStream::connect(self.get_address(server)?).await,
            NetworkPath::SmallSegments => {
                connect_with_small_segments(&self.get_address(server)?).await
            }
            NetworkPath::Tunnel(relay) => Box::pin(self.open_tunnel(relay.into(), server)).await,
        }
    }

    async fn open_tunnel(
        &self,
        relay: ServerAddress,
        server: ServerAddress,
    ) -> io::Result<TcpStream> {
        let socket = connect_with_small_segments(&self.get_address(relay)?).await?;
        // A refusal by `relay` says nothing about `server`, so it is no misconfiguration.
        let mut connection = (self.start_connection(socket, relay, Purpose::Tunnel(server)).await)
            .map_err(|error| io::Error::other(format!("{relay}: {error}")))?;
        match decode_value(connection.read_required_frame().await?).map_err(io::Error::other)? {
            true => Ok(take_socket(connection.stream)),
            false => Err(io::Error::other(UnreachableForRelay(relay))),
        }
    }

    async fn start_connection(
        &self,
        socket: TcpStream,
        server: ServerAddress,
        purpose: Purpose,
    ) -> Result<Connection, ConnectError> {
        let hello =
            Hello { expected: ServerIdentity::new(self.get_file_config(), server), purpose };
        Connection::start_connection(socket, self.get_credentials(), hello).await
    }

    /// Returns once a large frame has passed `path` in both directions. It has no timeout.
    async fn test_path(&self, server: ServerAddress, path: NetworkPath) -> io::Result<()> {
        let socket = self.connect_socket(server, path).await?;
        let connection = self.start_connection(socket, server, Purpose::PathTest).await;
        let mut connection = connection.map_err(io::Error::other)?;
        connection.write_frame(&[0; TEST_FRAME_BYTES]).await?;
        connection.read_required_frame().await.map(drop)
    }

    /// Returns the shortest path to `server` whose test passes within `test_timeout`. The direct one gets
    /// twice that time, so that load, which delays all paths alike, selects no other.
    pub async fn find_path(
        &self,
        server: ServerAddress,
        relay: Option<MetadataServerId>,
        test_timeout: Duration,
    ) -> Option<NetworkPath> {
        let test_path = async |path, duration| {
            timeout(duration, self.test_path(server, path)).await?.map(|()| path)
        };
        let mut tunnel = None;
        if let Some(relay) = relay {
            match test_path(NetworkPath::Tunnel(relay), test_timeout).await {
                // The server may be paused, and direct tests would fill its queue of connections.
                Err(error) if error.get_ref().is_some_and(|it| it.is::<UnreachableForRelay>()) => {
                    return None;
                }
                result => tunnel = result.ok(),
            }
        }
        let (direct, small_segments) = tokio::join!(
            test_path(NetworkPath::Direct, 2 * test_timeout),
            test_path(NetworkPath::SmallSegments, test_timeout),
        );
        direct.or(small_segments).ok().or(tunnel)
    }

    /// Serves a connection with [`Purpose::Tunnel`] until one of its ends closes it. Unless
    /// `is_responsive`, it only reports that `server` is unreachable.
    pub async fn serve_tunnel(
        &self,
        mut connection: Connection,
        server: ServerAddress,
        is_responsive: bool,
    ) -> io::Result<()> {
        let mut server_socket = None;
        if is_responsive {
            let attempt = self.connect_socket(server, NetworkPath::Direct);
            server_socket = timeout(RELAY_CONNECT_TIMEOUT, attempt).await.ok().and_then(Result::ok);
        }
        connection.write_frame(&encode_value(&server_socket.is_some())).await?;
        let Some(mut server_socket) = server_socket else { return Ok(()) };
        configure_socket(&server_socket)?;
        set_connection_timeout(&server_socket, HANDSHAKE_TIMEOUT)?;
        let mut client_socket = take_socket(connection.stream);
        // Declared later, so that it is dropped before `client_socket`.
        let _registration = connection.registration;
        tokio::io::copy_bidirectional(&mut client_socket, &mut server_socket).await.map(drop)
    }
}

/// Serves a connection with [`Purpose::PathTest`].
pub async fn answer_path_test(mut connection: Connection) -> io::Result<()> {
    let exchange = async {
        connection.read_required_frame().await?;
        connection.write_frame(&[0; TEST_FRAME_BYTES]).await
    };
    timeout(HANDSHAKE_TIMEOUT, exchange).await?
}
