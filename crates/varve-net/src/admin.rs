//! The administration protocol of a metadata server: one request per frame, answered in order.
//!
//! The server's runtime answers these requests, not its state machine. Add variants at the end.

use std::io;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use varve_proto::codec::{decode_value, encode_value};
use varve_proto::{ServerId, ServerSet, ServerStatus};

use crate::{
    ClusterConfig, ConnectError, Connection, Hello, Purpose, ServerIdentity, TlsCredentials,
};

/// Delays the frames between the faulty server and some of its peers. Connections stay open and
/// lose nothing: a changed delay also applies to the frames that are waiting.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkDelay {
    pub peers: ServerSet,
    /// [`Duration::MAX`] cuts the links in this direction.
    pub delay: Duration,
}

/// Faults of one server process. The default is none.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Faults {
    /// Added to each fsync of the update log.
    pub fsync_delay: Duration,
    /// Fails the next fsync of the update log, which stops the server.
    pub is_fsync_failing: bool,
    /// Replaces the measured free space.
    pub free_bytes: Option<u64>,
    /// Connections with these peers are closed, and new ones are refused.
    pub disconnected_peers: ServerSet,
    pub incoming_delay: LinkDelay,
    pub outgoing_delay: LinkDelay,
    /// The server ignores votes, outcomes and recovery messages, so its transactions stay in doubt.
    pub is_withholding_outcomes: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminRequest {
    /// Answered by `Status`, also while the server is starting.
    GetStatus,
    /// Replaces all faults. Refused unless the server runs with `--enable-fault-injection`.
    SetFaults(Faults),
    /// Answered when a checkpoint of the current state is durable.
    WriteCheckpoint,
    /// Durably closes the server to new directories, or opens it.
    SetClosed(bool),
    /// An encoded `varve_check::fsck::MaintenanceRequest`. Answered by `Maintenance`.
    Maintenance(ByteBuf),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminResponse {
    Done,
    /// The cause.
    Failed(String),
    Status {
        status: Box<ServerStatus>,
        is_serving: bool,
    },
    Maintenance(ByteBuf),
}

/// An administration connection to one metadata server.
#[derive(Debug)]
pub struct AdminConnection(Connection);

impl AdminConnection {
    /// `credentials` must be a server's.
    pub async fn connect_server(
        config: &ClusterConfig,
        credentials: &TlsCredentials,
        server: ServerId,
    ) -> Result<Self, ConnectError> {
        let entry = config.get_server(server.into()).ok_or_else(|| {
            io::Error::other(format!("the cluster file has no metadata server {server}"))
        })?;
        let expected = ServerIdentity::new(config, server);
        let hello = Hello { expected, purpose: Purpose::Admin };
        Connection::connect_server(&entry.address, credentials, hello).await.map(Self)
    }

    /// Sends `request` and waits, without a timeout, for its response. `Failed` becomes an error.
    pub async fn send_request(&mut self, request: &AdminRequest) -> io::Result<AdminResponse> {
        self.0.write_frame(&encode_value(request)).await?;
        match decode_value(self.0.read_required_frame().await?).map_err(io::Error::other)? {
            AdminResponse::Failed(cause) => Err(io::Error::other(cause)),
            response => Ok(response),
        }
    }
}
