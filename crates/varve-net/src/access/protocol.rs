//! Connections with [`Purpose::Access`]: one request per frame, answered in order.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use varve_proto::codec::{decode_value, encode_value};
use varve_proto::{AccessList, AuthorityId, ClientId, Holdings, check_active_version};

use super::{AccessControl, ClientConnection, ProcessDescription};
use crate::{
    ClusterConfig, ConnectError, Connection, Purpose, ServerAddress, TlsCredentials,
    connect_listed_server,
};

/// A data server that has just started catches up within this time.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(3);

/// Each has the method of [`AccessConnection`] of its name. A reply is a `Result` whose error is text.
#[derive(Serialize, Deserialize)]
enum Request {
    FetchList { known_digest: Option<u64> },
    ExtendList(AccessList),
    FetchReport,
    FindClosedConnections(BTreeSet<ClientId>),
    CheckListIsCurrent,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerReport {
    pub process: ProcessDescription,
    /// The lowest of its access list, its cluster map and the shards that it leads.
    pub active_version: u32,
    /// That of the server's newest certificate.
    pub authority: AuthorityId,
    pub connections: Vec<ClientConnection>,
    /// On the shards that the server leads.
    pub holdings: Holdings,
}

/// The part of a server that handles its clients' requests.
pub trait AccessEnforcer: Send + Sync + 'static {
    /// Returns once no request of the clients that `list` evicts can start.
    fn apply_list(&self, list: &AccessList) -> impl Future<Output = io::Result<()>> + Send;
    fn list_holdings(&self) -> impl Future<Output = io::Result<Holdings>> + Send;
    /// Returns the lowest that the server's cluster map and shards have, if it has any.
    fn find_active_version(&self) -> impl Future<Output = io::Result<Option<u32>>> + Send;
}

fn encode_reply(result: io::Result<impl Serialize>) -> Vec<u8> {
    encode_value(&result.map_err(|error| error.to_string()))
}

impl AccessControl {
    pub(super) async fn enforce_list(
        &self,
        additions: &AccessList,
        enforcer: &impl AccessEnforcer,
    ) -> io::Result<()> {
        check_active_version(additions.get_active_version())
            .inspect_err(|error| tracing::error!(%error, "cannot join the cluster"))
            .map_err(io::Error::other)?;
        self.merge_list(additions);
        enforcer.apply_list(additions).await
    }

    /// Answers the requests of `connection` until it ends.
    pub async fn serve_connection(
        &self,
        mut connection: Connection,
        enforcer: &impl AccessEnforcer,
    ) -> io::Result<()> {
        while let Some(frame) = connection.read_frame().await? {
            let reply = match decode_value(frame).map_err(io::Error::other)? {
                Request::FetchList { known_digest } => {
                    let current = self.current.borrow().clone();
                    encode_reply(Ok((known_digest != Some(current.digest)).then_some(current.list)))
                }
                Request::ExtendList(additions) => {
                    let result = self.enforce_list(&additions, enforcer).await;
                    encode_reply(result.and(self.store_list().await))
                }
                Request::CheckListIsCurrent => {
                    encode_reply(Ok(timeout(CATCH_UP_TIMEOUT, self.wait_until_current())
                        .await
                        .is_ok()))
                }
                Request::FetchReport => encode_reply(self.create_report(enforcer).await),
                Request::FindClosedConnections(clients) => encode_reply(Ok(self
                    .connections
                    .lock()
                    .list_closed(|it| clients.contains(&it)))),
            };
            connection.write_frame(&reply).await?;
        }
        Ok(())
    }

    /// Returns at once unless the server has a [`super::ListFollower`].
    pub(super) async fn wait_until_current(&self) {
        if let Some(mut expiry) = self.follower_expiry.get().cloned() {
            let _ = expiry.wait_for(|expiry| Instant::now() < *expiry).await;
        }
    }

    async fn create_report(&self, enforcer: &impl AccessEnforcer) -> io::Result<ServerReport> {
        let (holdings, version) =
            (enforcer.list_holdings().await?, enforcer.find_active_version().await?);
        Ok(ServerReport {
            active_version: self.get_list().get_active_version().min(version.unwrap_or(u32::MAX)),
            process: ProcessDescription::describe_self(),
            authority: self.credentials.get_file().get_identity().authority,
            connections: self.connections.lock().list_open(&self.get_list()),
            holdings,
        })
    }
}

/// No request has a timeout.
#[derive(Debug)]
pub struct AccessConnection(pub(super) Connection);

impl AccessConnection {
    /// `credentials` must be a server's.
    pub async fn connect_server(
        config: &ClusterConfig,
        credentials: &TlsCredentials,
        server: ServerAddress,
    ) -> Result<Self, ConnectError> {
        connect_listed_server(config, credentials, server, Purpose::Access).await.map(Self)
    }

    async fn send_request<T: DeserializeOwned>(&mut self, request: Request) -> io::Result<T> {
        self.0.write_frame(&encode_value(&request)).await?;
        let reply = decode_value::<Result<T, String>>(self.0.read_required_frame().await?);
        reply.map_err(io::Error::other)?.map_err(io::Error::other)
    }

    /// Returns the server's list, unless that has `known_digest`.
    pub async fn fetch_list(
        &mut self,
        known_digest: Option<u64>,
    ) -> io::Result<Option<AccessList>> {
        self.send_request(Request::FetchList { known_digest }).await
    }

    /// Returns once the server enforces `additions`, and has stored them.
    pub async fn extend_list(&mut self, additions: AccessList) -> io::Result<()> {
        self.send_request(Request::ExtendList(additions)).await
    }

    pub async fn fetch_report(&mut self) -> io::Result<ServerReport> {
        self.send_request(Request::FetchReport).await
    }

    /// Returns false for a data server whose clients wait until it reaches a metadata server. It needs format 6.
    pub async fn check_list_is_current(&mut self) -> io::Result<bool> {
        self.send_request(Request::CheckListIsCurrent).await
    }

    /// Returns the connections of `clients` that have ended recently.
    pub async fn find_closed_connections(
        &mut self,
        clients: BTreeSet<ClientId>,
    ) -> io::Result<Vec<ClientConnection>> {
        self.send_request(Request::FindClosedConnections(clients)).await
    }
}
