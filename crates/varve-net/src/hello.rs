//! The hello exchange: the first frame in each direction.
//!
//! Each payload starts with the sender's highest wire version as 4 little-endian bytes, and from
//! version 5 on with its lowest. Both ends then use the highest version that they share. The rest
//! of these two frames has the encoding of version 5, to which later versions may only append.

use std::fmt;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use varve_proto::codec::{append_encoded, decode_next};
use varve_proto::{ClientId, MetadataServerId, PeerTraffic, VersionRange, WIRE_VERSIONS};

use crate::{ClusterConfig, ClusterId, ProcessDescription, Role, append_frame_with};

/// The first wire version whose hello has a range.
const FIRST_RANGE_VERSION: u32 = 5;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ServerKind {
    Metadata,
    Data,
}

/// A server's position in the cluster file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ServerAddress {
    pub kind: ServerKind,
    pub index: u16,
}

impl ServerAddress {
    pub fn from_data_index(index: u16) -> Self {
        Self { kind: ServerKind::Data, index }
    }
}

impl From<MetadataServerId> for ServerAddress {
    fn from(server: MetadataServerId) -> Self {
        Self { kind: ServerKind::Metadata, index: server.0.into() }
    }
}

impl fmt::Display for ServerAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.kind {
            ServerKind::Metadata => write!(formatter, "metadata server {}", self.index),
            ServerKind::Data => write!(formatter, "data server {}", self.index),
        }
    }
}

/// The protocol that follows the hello exchange.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// The client protocol of a metadata server.
    Client,
    /// From this metadata server, to a server of either kind. Requires server credentials.
    Peer(MetadataServerId, PeerTraffic),
    /// Administration of a server of either kind. Requires server credentials.
    Admin,
    /// The client protocol of a data server.
    Data,
    /// One exchange of address lists with a metadata server: see [`crate::ServerTable`].
    ServerList,
    /// Like `Client`, from a client whose cluster file has replicas. A server that knows of none is on
    /// an old disk, and closes the connection.
    ReplicatedClient,
    /// The requests of [`crate::AccessConnection`], to a server of either kind. Requires server credentials.
    Access,
    /// From wire version 6 on. One large frame in each direction: see [`crate::NetworkPath`].
    PathTest,
    /// From wire version 6 on. A metadata server relays a connection to this server. For a data server,
    /// that requires server credentials.
    Tunnel(ServerAddress),
}

/// What both ends must agree on about the server that accepts a connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerIdentity {
    pub cluster_id: ClusterId,
    pub initial_server_count: usize,
    pub server: ServerAddress,
    /// Checked only between metadata servers.
    pub lease_term: Duration,
    /// Not checked. The server sends its own in the reply.
    pub open_lease_term: Duration,
}

/// The first frame from the connecting side.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    pub expected: ServerIdentity,
    pub purpose: Purpose,
}

/// Follows the [`Hello`] of a client's engine.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientDescription {
    pub id: ClientId,
    pub process: ProcessDescription,
}

/// Why a hello exchange failed. Both ends obtain the same value.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum HandshakeError {
    #[error("the server has wire version {server}, but the connecting side has {connector}")]
    WireVersion { server: VersionRange, connector: VersionRange },
    #[error("the hello frame is malformed")]
    Malformed,
    #[error("the server belongs to cluster {actual}, but the connecting side expected {expected}")]
    ClusterId { actual: ClusterId, expected: ClusterId },
    #[error("the server has initial_server_count {actual}, but the connecting side has {expected}")]
    InitialServerCount { actual: usize, expected: usize },
    #[error("the address belongs to {actual}, but the connecting side expected {expected}")]
    WrongServer { actual: ServerAddress, expected: ServerAddress },
    #[error("purpose {0:?} requires server credentials, but client credentials were presented")]
    ServerCredentialsRequired(Purpose),
    #[error("{server} does not accept purpose {purpose:?}")]
    UnsupportedPurpose { server: ServerAddress, purpose: Purpose },
    #[error("the server has the lease term {actual:?}, but the connecting side has {expected:?}")]
    LeaseTerm { actual: Duration, expected: Duration },
    #[error("the credentials are revoked")]
    Revoked,
    #[error("the client is evicted")]
    Evicted,
}

impl Hello {
    /// Appends the hello frame, with its header.
    pub fn append_frame(&self, client: Option<&ClientDescription>, output: &mut Vec<u8>) {
        append_versioned_frame(&(self, client), output);
    }
}

/// Interprets the payload of the first frame from a server. Returns the connection's wire version
/// and that server's open lease term.
pub fn parse_hello_reply(payload: &[u8]) -> Result<(u32, Duration), HandshakeError> {
    let (version, reply): (_, Result<_, _>) = parse_versioned(payload, |server| {
        HandshakeError::WireVersion { server, connector: WIRE_VERSIONS }
    })?;
    Ok((version, reply?))
}

impl ServerIdentity {
    pub fn new(config: &ClusterConfig, server: impl Into<ServerAddress>) -> Self {
        let ClusterConfig { cluster_id, initial_server_count, .. } = *config;
        Self {
            cluster_id,
            initial_server_count,
            server: server.into(),
            lease_term: config.get_lease_term(),
            open_lease_term: config.get_open_lease_term(),
        }
    }

    /// Checks the `payload` of a connection's first frame, and appends the reply frame, with its
    /// header, to `output`. `role` is from [`crate::get_peer_role`]. `admit_client` may refuse
    /// a valid hello. After a refusal, send the reply and close the connection. Also returns the wire version.
    pub fn answer_hello(
        &self,
        payload: &[u8],
        role: Role,
        admit_client: impl FnOnce(
            (u32, Purpose),
            Option<ClientDescription>,
        ) -> Result<(), HandshakeError>,
        output: &mut Vec<u8>,
    ) -> Result<(u32, Purpose), HandshakeError> {
        let result = parse_versioned(payload, |connector| HandshakeError::WireVersion {
            server: WIRE_VERSIONS,
            connector,
        });
        let result = result.and_then(|(version, (hello, client)): (_, (Hello, _))| {
            self.check_hello(hello, role)?;
            admit_client((version, hello.purpose), client).map(|()| (version, hello.purpose))
        });
        append_versioned_frame(&result.map(|_| self.open_lease_term), output);
        result
    }

    fn check_hello(
        &self,
        Hello { expected, purpose }: Hello,
        role: Role,
    ) -> Result<(), HandshakeError> {
        let server = self.server;
        if expected.cluster_id != self.cluster_id {
            let (actual, expected) = (self.cluster_id, expected.cluster_id);
            return Err(HandshakeError::ClusterId { actual, expected });
        }
        if expected.initial_server_count != self.initial_server_count {
            let (actual, expected) = (self.initial_server_count, expected.initial_server_count);
            return Err(HandshakeError::InitialServerCount { actual, expected });
        }
        if expected.server != server {
            return Err(HandshakeError::WrongServer { actual: server, expected: expected.server });
        }
        let is_supported = match purpose {
            Purpose::Peer(..)
            | Purpose::Admin
            | Purpose::Access
            | Purpose::Tunnel(ServerAddress { kind: ServerKind::Data, .. })
                if role != Role::Server =>
            {
                return Err(HandshakeError::ServerCredentialsRequired(purpose));
            }
            Purpose::Peer(..)
                if server.kind == ServerKind::Metadata
                    && expected.lease_term != self.lease_term =>
            {
                let (actual, expected) = (self.lease_term, expected.lease_term);
                return Err(HandshakeError::LeaseTerm { actual, expected });
            }
            Purpose::Peer(peer, _) => {
                peer.to_index() < varve_proto::limits::MAX_METADATA_SERVER_COUNT
                    && server != peer.into()
            }
            Purpose::Admin | Purpose::Access | Purpose::PathTest => true,
            Purpose::Tunnel(target) => server.kind == ServerKind::Metadata && target != server,
            Purpose::Client | Purpose::ReplicatedClient | Purpose::ServerList => {
                server.kind == ServerKind::Metadata
            }
            Purpose::Data => server.kind == ServerKind::Data,
        };
        is_supported.then_some(()).ok_or(HandshakeError::UnsupportedPurpose { server, purpose })
    }
}

fn append_versioned_frame(value: &impl Serialize, output: &mut Vec<u8>) {
    append_frame_with(output, |output| {
        output.extend([WIRE_VERSIONS.max, WIRE_VERSIONS.min].map(u32::to_le_bytes).as_flattened());
        append_encoded(value, output);
    });
}

/// Returns the negotiated version, and the rest of `payload`.
fn parse_versioned<T: DeserializeOwned>(
    mut payload: &[u8],
    create_version_refusal: impl FnOnce(VersionRange) -> HandshakeError,
) -> Result<(u32, T), HandshakeError> {
    let mut read_version =
        || decode_next(&mut payload).map(u32::from_le_bytes).map_err(|_| HandshakeError::Malformed);
    let max = read_version()?;
    let min = if max < FIRST_RANGE_VERSION { max } else { read_version()? };
    let versions = VersionRange { min, max };
    let version = WIRE_VERSIONS
        .negotiate_version(versions)
        .ok_or_else(|| create_version_refusal(versions))?;
    Ok((version, decode_next(&mut payload).map_err(|_| HandshakeError::Malformed)?))
}
