//! The administration protocol of a metadata server: one request per frame, answered in order.
//!
//! The server's runtime answers these requests, not its state machine. Add variants at the end.

use std::io;
use std::pin::pin;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tokio::time::{Instant, sleep, timeout};
use varve_proto::codec::{decode_value, encode_value};
use varve_proto::{
    ChannelHeader, LeaderEpoch, LeaderHint, MetadataServerId, MetadataServerSet, SectionKind,
    ShardId, ShardSet, ShardStatus,
};

use crate::{
    ClusterConfig, ClusterId, ConnectError, Connection, Hello, Purpose, ServerAddress,
    ServerIdentity, TlsCredentials,
};

/// How long a connection to a replicated shard waits for the shard to get a leader.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(10);
const LEADER_QUERY_INTERVAL: Duration = Duration::from_millis(50);
const LEADER_QUERY_TIMEOUT: Duration = Duration::from_millis(500);
/// Bound on each of the two exchanges of a [`ShardRestart`].
const RESTART_TIMEOUT: Duration = Duration::from_secs(10);

/// Delays the frames between the faulty server and some of its peers. Connections stay open and
/// lose nothing: a changed delay also applies to the frames that are waiting.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkDelay {
    pub peers: MetadataServerSet,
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
    pub disconnected_peers: MetadataServerSet,
    pub incoming_delay: LinkDelay,
    pub outgoing_delay: LinkDelay,
    /// The server ignores votes, outcomes and recovery messages, so its transactions stay in doubt.
    pub is_withholding_outcomes: bool,
    /// Each of these shards that the server leads when the faults are set panics once.
    pub panicking_shards: ShardSet,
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
    /// An encoded `varve_scan::MaintenanceRequest`. Answered by `Maintenance`.
    Maintenance(ByteBuf),
    /// Directs the connection's `Maintenance` requests to a shard that this server leads.
    SelectShard(ShardId),
    /// An encoded `varve_replica::ReplicationRequest`. Answered by `Replication`.
    Replication(ByteBuf),
    /// An encoded `varve_core::Rollback`, for the shard's next forced recovery on this server.
    PrepareRollback(ShardId, ByteBuf),
    /// From format 6: an encoded `varve_scan::InspectionRequest` for this server's replica of the shard.
    /// Answered by `Maintenance`.
    InspectReplica(ShardId, ByteBuf),
    /// From format 6: the server runs [`prepare_restarts`] and its result, even if the connection ends.
    RestartShards(Vec<ShardRestart>),
}

/// The forced recovery of `shard` from a copy on `server` that lacks changes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardRestart {
    pub server: MetadataServerId,
    pub shard: ShardId,
    /// For [`AdminRequest::PrepareRollback`].
    pub rollback: ByteBuf,
    /// For [`AdminRequest::Replication`].
    pub request: ByteBuf,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminResponse {
    Done,
    /// The cause.
    Failed(String),
    Status {
        status: Box<ShardStatus>,
        is_serving: bool,
    },
    Maintenance(ByteBuf),
    Replication(ByteBuf),
    /// Answers `RestartShards` with the cause, if the server has requested no forced recovery.
    RestartsNotStarted(String),
}

/// An administration connection to one metadata server.
#[derive(Debug)]
pub struct AdminConnection(Connection);

impl AdminConnection {
    /// `credentials` must be a server's.
    pub async fn connect_server(
        config: &ClusterConfig,
        credentials: &TlsCredentials,
        server: impl Into<ServerAddress>,
    ) -> Result<Self, ConnectError> {
        connect_listed_server(config, credentials, server.into(), Purpose::Admin).await.map(Self)
    }

    /// Connects to the leader of `shard` and selects the shard. Waits for a failover in progress.
    pub async fn connect_shard(
        config: &ClusterConfig,
        credentials: &TlsCredentials,
        shard: ShardId,
    ) -> Result<Self, ConnectError> {
        let mut leader =
            LeaderHint { server: config.get_first_leader(shard), epoch: LeaderEpoch(0) };
        Self::connect_leader(config, credentials, shard, &mut leader).await
    }

    /// Like [`Self::connect_shard`]. It starts at `leader`, and leaves there the server last tried.
    pub async fn connect_leader(
        config: &ClusterConfig,
        credentials: &TlsCredentials,
        shard: ShardId,
        leader: &mut LeaderHint,
    ) -> Result<Self, ConnectError> {
        let deadline = Instant::now() + FAILOVER_TIMEOUT;
        loop {
            let server = leader.server;
            let attempt = async {
                let mut connection = Self::connect_server(config, credentials, server).await?;
                connection.send_request(&AdminRequest::SelectShard(shard)).await?;
                Ok::<_, ConnectError>(connection)
            };
            let mut search = pin!(wait_for_new_leader(config, credentials, shard, *leader));
            let error = tokio::select! {
                result = attempt => match result {
                    Err(error) if !error.is_misconfiguration() => error,
                    result => return result,
                },
                new_leader = &mut search => {
                    *leader = new_leader;
                    continue;
                }
            };
            if config.replica_count == 1 && leader.epoch == LeaderEpoch(0) {
                // The cluster file may be older than a change of the replica count.
                *leader = timeout(4 * LEADER_QUERY_INTERVAL, search).await.map_err(|_| error)?;
            } else if Instant::now() >= deadline {
                return Err(error);
            } else {
                *leader = timeout(LEADER_QUERY_TIMEOUT, search).await.unwrap_or(*leader);
            }
        }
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

impl ShardRestart {
    async fn run_exchange<T>(
        &self,
        exchange: impl Future<Output = Result<T, ConnectError>>,
    ) -> io::Result<T> {
        let result = timeout(RESTART_TIMEOUT, exchange).await;
        result.unwrap_or_else(|elapsed| Err(ConnectError::Io(elapsed.into()))).map_err(|error| {
            let Self { server, shard, .. } = self;
            io::Error::other(format!(
                "metadata server {server} has not confirmed the recovery of shard {shard}: {error}"
            ))
        })
    }
}

/// Gives all servers their rollbacks, which changes no shard, and returns the future that restarts the shards.
/// It restarts none unless the first server accepts its request. That shard refuses the present copies of the
/// others, so all other requests are then sent, whichever of them fails.
pub async fn prepare_restarts(
    config: &ClusterConfig,
    credentials: &TlsCredentials,
    restarts: &[ShardRestart],
) -> io::Result<impl Future<Output = io::Result<()>>> {
    let mut requests = Vec::new();
    for restart in restarts {
        let prepare_rollback = async {
            let mut connection =
                AdminConnection::connect_server(config, credentials, restart.server).await?;
            let request = AdminRequest::PrepareRollback(restart.shard, restart.rollback.clone());
            connection.send_request(&request).await?;
            Ok(connection)
        };
        let mut connection = restart.run_exchange(prepare_rollback).await?;
        // On the same connection, because a restart of the server forgets the rollback.
        requests.push(restart.run_exchange(async move {
            let request = AdminRequest::Replication(restart.request.clone());
            Ok(connection.send_request(&request).await.map(drop)?)
        }));
    }
    Ok(async move {
        let mut requests = requests.into_iter();
        if let Some(request) = requests.next() {
            request.await?;
        }
        let mut result = Ok(());
        for request in requests {
            result = result.and(request.await);
        }
        result
    })
}

pub(crate) async fn connect_listed_server(
    config: &ClusterConfig,
    credentials: &TlsCredentials,
    server: ServerAddress,
    purpose: Purpose,
) -> Result<Connection, ConnectError> {
    let entry = config.get_server(server);
    let entry =
        entry.ok_or_else(|| io::Error::other(format!("the cluster file has no {server}")))?;
    let hello = Hello { expected: ServerIdentity::new(config, server), purpose };
    Connection::connect_server(&entry.address, credentials, hello).await
}

/// Sends `server` a section of `kind` that needs no channel, and returns the body of the reply.
/// Client credentials suffice. Only the handshake has a timeout.
pub async fn query_server(
    config: &ClusterConfig,
    credentials: &TlsCredentials,
    server: MetadataServerId,
    kind: SectionKind,
) -> Result<Vec<u8>, ConnectError> {
    let mut connection =
        connect_listed_server(config, credentials, server.into(), Purpose::Client).await?;
    let header = ChannelHeader { kind, shard: ShardId(0), channel: 0 };
    connection.write_frame(&header.encode_section(&[])).await?;
    let frame = connection.read_required_frame().await?;
    Ok(ChannelHeader::split_frame(frame).map_err(io::Error::other)?.1.to_vec())
}

/// Asks random servers until one names a later leader than `known`, on another server.
async fn wait_for_new_leader(
    config: &ClusterConfig,
    credentials: &TlsCredentials,
    shard: ShardId,
    known: LeaderHint,
) -> LeaderHint {
    let first_index = ClusterId::generate_random().0 as usize % config.metadata_servers.len();
    let servers = (0..).map(MetadataServerId).take(config.metadata_servers.len());
    for server in servers.cycle().skip(first_index) {
        sleep(LEADER_QUERY_INTERVAL).await;
        let query = query_server(config, credentials, server, SectionKind::Leaders);
        if let Ok(Ok(body)) = timeout(LEADER_QUERY_TIMEOUT, query).await
            && let Ok(hints) = decode_value::<Vec<LeaderHint>>(&body)
            && let Some(hint) = hints.get(shard.to_index())
            && hint.epoch > known.epoch
            && hint.server != known.server
        {
            return *hint;
        }
    }
    unreachable!("a cluster has at least one metadata server")
}
