//! Administration connections to the metadata servers, and a check through them.

mod leaders;

use std::io::ErrorKind;
use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::try_join_all;
use varve_client::{Cause, Error};
use varve_net::{
    AdminConnection, AdminRequest, AdminResponse, ClusterConfig, ClusterId, Role, TlsCredentials,
};
use varve_proto::codec::{decode_value, encode_value};
use varve_proto::{DirectoryHandle, MIN_ACTIVE_VERSION, MetadataServerId, ShardId, ShardSet};
use varve_scan::{MaintenanceRequest, MaintenanceResponse, ScanRequest, ScanResponse};

use self::leaders::Leaders;
use crate::driver::{FsckReport, Progress, check_namespace};
use crate::shards::{ScanConnection, Shards, create_response_error};

const SNAPSHOT_ATTEMPT_COUNT: usize = 20;
const MAX_RECONNECTION_COUNT: usize = 50;

pub(crate) struct ShardConnection {
    pub(crate) shard: ShardId,
    pub(crate) server: MetadataServerId,
    connection: AdminConnection,
    timeout: Duration,
    is_skipping_gaps: bool,
    /// The server has answered a scan with an error.
    has_failed_scan: bool,
}

impl ShardConnection {
    /// A shard's own error is final; a broken or unresponsive connection is retryable.
    async fn send_admin_request(
        &mut self,
        request: &AdminRequest,
        is_change: bool,
    ) -> Result<AdminResponse> {
        let Self { server, shard, .. } = *self;
        let cause =
            match tokio::time::timeout(self.timeout, self.connection.send_request(request)).await {
                Ok(Ok(response)) => return Ok(response),
                Ok(Err(error)) if error.kind() == ErrorKind::Other => {
                    bail!("metadata server {server}: {error}")
                }
                Ok(Err(error)) => Cause::Unreachable(error.to_string().into()),
                Err(_) => Cause::Timeout,
            };
        bail!(if is_change {
            Error::OutcomeUnknown { server, shard, cause }
        } else {
            Error::NotApplied { server, shard, cause }
        })
    }

    pub(crate) async fn send_maintenance(
        &mut self,
        request: &MaintenanceRequest,
    ) -> Result<MaintenanceResponse> {
        use MaintenanceRequest::{FencePeer, ForgetPeerTransactions, Repair};
        let is_change =
            matches!(request, Repair(_) | FencePeer { .. } | ForgetPeerTransactions { .. });
        let request = AdminRequest::Maintenance(encode_value(request).into());
        match self.send_admin_request(&request, is_change).await? {
            AdminResponse::Maintenance(bytes) => Ok(decode_value(&bytes)?),
            _ => Err(create_response_error()),
        }
    }
}

impl ScanConnection for ShardConnection {
    async fn send_request(&mut self, request: ScanRequest) -> Result<ScanResponse> {
        let result = self.send_maintenance(&MaintenanceRequest::Scan(request)).await;
        self.has_failed_scan |= result.as_ref().is_err_and(|error| !error.is::<Error>());
        match result? {
            MaintenanceResponse::Scan(response) => Ok(response),
            _ => Err(create_response_error()),
        }
    }

    fn is_skipping_gaps(&self) -> bool {
        self.is_skipping_gaps
    }
}

/// Connections to metadata servers. They need a server's credentials and a tokio runtime.
pub struct Cluster {
    pub(crate) connections: Vec<ShardConnection>,
    pub(crate) root: DirectoryHandle,
    pub(crate) config: ClusterConfig,
    excluded: ShardSet,
    /// The shards whose scans have failed, and that no other replica has taken over.
    pub(crate) gap_shards: ShardSet,
    timeout: Duration,
    credentials: TlsCredentials,
    /// The leaders before the connections were made. No connection is to an earlier one.
    leaders: Leaders,
    reconnection_count: usize,
    /// The cluster's format version, which the caller sets if it is later than the earliest.
    pub active_version: u32,
    /// Whether a repair removes the names of what no replica can read.
    pub discards_unreadable: bool,
}

impl Cluster {
    /// Connects to all shards except `excluded`. `timeout` bounds each request.
    pub async fn connect_shards(
        config: &ClusterConfig,
        excluded: ShardSet,
        timeout: Duration,
    ) -> Result<Self> {
        let credentials = config.load_credentials(Role::Server)?;
        let mut cluster = Self {
            connections: Vec::new(),
            root: config.get_root(),
            config: config.clone(),
            excluded,
            timeout,
            leaders: Leaders::fetch_leaders(config, &credentials).await,
            credentials,
            reconnection_count: 0,
            gap_shards: ShardSet::EMPTY,
            discards_unreadable: false,
            active_version: MIN_ACTIVE_VERSION,
        };
        if let Err(error) = cluster.connect_leaders().await {
            cluster.reconnect_after_failover(error).await?;
        }
        Ok(cluster)
    }

    async fn connect_leaders(&mut self) -> Result<()> {
        // The shards end the snapshots of closed connections.
        self.connections.clear();
        let Self {
            ref config, ref credentials, ref leaders, excluded, gap_shards, timeout, ..
        } = *self;
        let connect_shard = async |shard| {
            let mut leader = leaders.get_leader(shard);
            let attempt = AdminConnection::connect_leader(config, credentials, shard, &mut leader);
            let result = tokio::time::timeout(timeout, attempt).await;
            let server = leader.server;
            let connection = match result {
                Ok(Ok(connection)) => connection,
                Ok(Err(error)) if error.is_misconfiguration() => {
                    bail!("metadata server {server}: {error}")
                }
                Ok(Err(error)) => bail!(Error::NotApplied {
                    server,
                    shard,
                    cause: Cause::Unreachable(error.to_string().into())
                }),
                Err(_) => bail!(Error::NotApplied { server, shard, cause: Cause::Timeout }),
            };
            let is_skipping_gaps = gap_shards.contains(shard);
            Ok(ShardConnection {
                shard,
                server,
                connection,
                timeout,
                is_skipping_gaps,
                has_failed_scan: false,
            })
        };
        let shards = ShardSet::from_count(config.get_shard_count()) - excluded;
        self.connections = try_join_all(shards.iter().map(connect_shard)).await?;
        self.check_shard_count().await
    }

    /// Fails if the cluster has a shard that the cluster file lacks. Its inodes and entries would
    /// appear to be missing, and a repair would then remove their counterparts.
    async fn check_shard_count(&mut self) -> Result<()> {
        let (server_count, shard_count) =
            (self.config.metadata_servers.len(), self.config.get_shard_count());
        try_join_all(self.connections.iter_mut().map(async |connection| {
            match connection.send_admin_request(&AdminRequest::GetStatus, false).await? {
                AdminResponse::Status { status, .. } if status.shard_count > shard_count => bail!(
                    "the cluster file is outdated: it lists {server_count} metadata servers with \
                     {shard_count} shards, but the cluster has {} shards",
                    status.shard_count
                ),
                _ => Ok(()),
            }
        }))
        .await
        .map(drop)
    }

    /// Fails if the cluster has gained shards.
    pub(crate) async fn confirm_shard_count(&self) -> Result<()> {
        // The present connections may have ended while they were idle.
        Self::connect_shards(&self.config, self.excluded, self.timeout).await?;
        Ok(())
    }

    /// Connects to the current leaders if one has changed, which may have caused `error`. Otherwise
    /// returns `error`. The new connections have no snapshots.
    pub(crate) async fn reconnect_after_failover(
        &mut self,
        mut error: anyhow::Error,
    ) -> Result<()> {
        while self.reconnection_count < MAX_RECONNECTION_COUNT
            && let Some(leaders) =
                self.leaders.wait_for_change(&self.config, &self.credentials).await
        {
            self.leaders = leaders;
            self.reconnection_count += 1;
            // Another leader may fail while the connections are made.
            let Err(next_error) = self.connect_leaders().await else { return Ok(()) };
            error = next_error;
        }
        Err(error)
    }

    /// Runs `scan_snapshots`, and repeats it on new snapshots if a change of leader makes it fail.
    pub async fn repeat_after_failover<T>(
        &mut self,
        mut scan_snapshots: impl AsyncFnMut(&mut Self) -> Result<T>,
    ) -> Result<T> {
        loop {
            match scan_snapshots(self).await {
                Ok(output) => return Ok(output),
                Err(error) => self.reconnect_after_failed_scan(error).await?,
            }
            self.take_snapshots().await?;
        }
    }

    /// Like [`Self::reconnect_after_failover`]. Without a failover, a shard whose scan has failed gets
    /// one further attempt, which skips its unreadable keys.
    async fn reconnect_after_failed_scan(&mut self, error: anyhow::Error) -> Result<()> {
        let failed_connections = self.connections.iter().filter(|it| it.has_failed_scan);
        let failed_shards = ShardSet::from_iter(failed_connections.map(|it| it.shard));
        match self.reconnect_after_failover(error).await {
            Err(_) if self.active_version >= 6 && !self.gap_shards.contains_all(failed_shards) => {
                self.gap_shards = self.gap_shards | failed_shards;
                self.connect_leaders().await
            }
            result => result,
        }
    }

    /// Gives each connection a snapshot, so that together they form a consistent cut.
    async fn take_snapshots(&mut self) -> Result<()> {
        while let Err(error) = self.request_snapshots().await {
            self.reconnect_after_failover(error).await?;
        }
        Ok(())
    }

    pub(crate) async fn broadcast_request(
        &mut self,
        request: MaintenanceRequest,
    ) -> Result<Vec<MaintenanceResponse>> {
        try_join_all(self.connections.iter_mut().map(|it| it.send_maintenance(&request))).await
    }

    /// Like [`Self::take_snapshots`], but keeps the present connections.
    pub(crate) async fn request_snapshots(&mut self) -> Result<()> {
        for attempt_index in 0..SNAPSHOT_ATTEMPT_COUNT {
            let id = ClusterId::generate_random().0;
            let is_complete =
                |responses: Vec<_>| responses.iter().all(|it| *it == MaintenanceResponse::Done);
            if is_complete(self.broadcast_request(MaintenanceRequest::BeginSnapshot { id }).await?)
                && is_complete(self.broadcast_request(MaintenanceRequest::TakeSnapshot).await?)
            {
                for connection in self.connections.iter_mut().filter(|it| it.is_skipping_gaps) {
                    connection.send_request(ScanRequest::SkipGaps).await?;
                }
                // Shards may have been added since the connections were made.
                return self.check_shard_count().await;
            }
            self.broadcast_request(MaintenanceRequest::CancelSnapshot).await?;
            // The delay is random, because another fsck may have taken some of the shards.
            tokio::time::sleep(Duration::from_millis(id % (100 * (attempt_index as u64 + 1))))
                .await;
        }
        bail!(
            "no snapshot of all shards succeeded in {SNAPSHOT_ATTEMPT_COUNT} attempts: checkpoints are too slow"
        )
    }

    /// Adds the faults of the file system's snapshots to `report`, after [`Self::check_namespace`].
    pub async fn check_snapshots(&mut self, report: &mut FsckReport) -> Result<()> {
        crate::snapshots::check_snapshots(&mut self.connections, self.root, report).await
    }

    /// Checks the namespace as it is now. No shard may have been excluded. Lists about
    /// `max_fault_count` faults at most, and counts the others.
    pub async fn check_namespace(
        &mut self,
        max_fault_count: usize,
        report_progress: &mut dyn FnMut(Progress),
    ) -> Result<FsckReport> {
        self.take_snapshots().await?;
        self.repeat_after_failover(async |Self { connections, root, active_version, .. }| {
            let request = (*active_version >= 6).then_some(ScanRequest::ComparePolicies);
            Shards(connections).send_requests(|_| request.clone()).await?;
            check_namespace(connections, *root, max_fault_count, report_progress).await
        })
        .await
    }
}
