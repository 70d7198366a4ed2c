//! The hello exchange: the first frame in each direction.
//!
//! Each payload starts with the sender's wire version as 4 little-endian bytes. That prefix is the
//! same in every version, so both ends can name a mismatch.

use std::fmt;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use varve_proto::codec::{append_encoded, decode_value};
use varve_proto::{MetadataServerId, PeerTraffic, WIRE_VERSION};

use crate::{ClusterConfig, ClusterId, Role, append_frame_with};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ServerKind {
    Metadata,
    Data,
}

/// A server's position in the cluster file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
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

/// Why a hello exchange failed. Both ends obtain the same value.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum HandshakeError {
    #[error("the server has wire version {server}, but the connecting side has {connector}")]
    WireVersion { server: u32, connector: u32 },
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
}

impl Hello {
    /// Appends the hello frame, with its header.
    pub fn append_frame(&self, output: &mut Vec<u8>) {
        append_versioned_frame(self, output);
    }
}

/// Interprets the payload of the first frame from a server, and returns that server's open lease term.
pub fn parse_hello_reply(payload: &[u8]) -> Result<Duration, HandshakeError> {
    parse_versioned(payload, |server| HandshakeError::WireVersion {
        server,
        connector: WIRE_VERSION,
    })?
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
    /// header, to `output`. `role` is from [`crate::get_peer_role`]. After a refusal, send the
    /// reply and close the connection.
    pub fn answer_hello(
        &self,
        payload: &[u8],
        role: Role,
        output: &mut Vec<u8>,
    ) -> Result<Purpose, HandshakeError> {
        let result = self.check_hello(payload, role);
        append_versioned_frame(&result.map(|_| self.open_lease_term), output);
        result
    }

    fn check_hello(&self, payload: &[u8], role: Role) -> Result<Purpose, HandshakeError> {
        let Hello { expected, purpose } = parse_versioned(payload, |connector| {
            HandshakeError::WireVersion { server: WIRE_VERSION, connector }
        })?;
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
            Purpose::Peer(..) | Purpose::Admin if role != Role::Server => {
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
            Purpose::Admin => true,
            Purpose::Client | Purpose::ReplicatedClient | Purpose::ServerList => {
                server.kind == ServerKind::Metadata
            }
            Purpose::Data => server.kind == ServerKind::Data,
        };
        is_supported
            .then_some(purpose)
            .ok_or(HandshakeError::UnsupportedPurpose { server, purpose })
    }
}

fn append_versioned_frame(value: &impl Serialize, output: &mut Vec<u8>) {
    append_frame_with(output, |output| {
        output.extend_from_slice(&WIRE_VERSION.to_le_bytes());
        append_encoded(value, output);
    });
}

fn parse_versioned<T: DeserializeOwned>(
    payload: &[u8],
    create_version_refusal: impl FnOnce(u32) -> HandshakeError,
) -> Result<T, HandshakeError> {
    let (version, body) = payload.split_first_chunk().ok_or(HandshakeError::Malformed)?;
    match u32::from_le_bytes(*version) {
        WIRE_VERSION => decode_value(body).map_err(|_| HandshakeError::Malformed),
        version => Err(create_version_refusal(version)),
    }
}
