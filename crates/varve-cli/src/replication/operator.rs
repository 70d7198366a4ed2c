//! An administrator's requests to the metadata servers' replicators.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use varve_cluster::Redundancy;
use varve_net::{
    AdminConnection, AdminRequest, AdminResponse, ClusterConfig, Role, ServerTable, TlsCredentials,
};
use varve_proto::MetadataServerId;
use varve_proto::codec::{decode_value, encode_value};
use varve_replica::{ClusterMap, ReplicationRequest, ReplicationStatus};

use crate::text::join_servers;

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(200);
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
pub(super) const MAP_CHANGE_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct Operator {
    pub(super) config_path: PathBuf,
    pub(super) file_config: ClusterConfig,
    /// Includes the servers that the cluster file lacks.
    pub(super) config: ClusterConfig,
    pub(super) credentials: TlsCredentials,
}

impl Operator {
    pub(super) async fn load_cluster(config_path: &Path) -> anyhow::Result<Self> {
        let config = ClusterConfig::load_file(config_path)?;
        let credentials = config.load_credentials(Role::Server)?;
        let table = ServerTable::new(config, credentials.clone());
        let config = ClusterConfig::clone(&*table.refresh_config(Duration::ZERO).await);
        Ok(Self {
            config_path: config_path.into(),
            file_config: table.get_file_config().clone(),
            config,
            credentials,
        })
    }

    /// The outer error is the server's refusal, and the inner one a failure to reach it.
    pub(super) async fn send_request(
        &self,
        server: MetadataServerId,
        request: &ReplicationRequest,
    ) -> anyhow::Result<anyhow::Result<ReplicationStatus>> {
        let exchange = async {
            let mut connection =
                AdminConnection::connect_server(&self.config, &self.credentials, server).await?;
            let request = AdminRequest::Replication(encode_value(request).into());
            match connection.send_request(&request).await {
                Ok(AdminResponse::Replication(bytes)) => Ok(Ok(decode_value(&bytes)?)),
                Ok(response) => bail!("unexpected response {response:?}"),
                Err(refusal) if refusal.kind() == std::io::ErrorKind::Other => Ok(Err(refusal)),
                Err(error) => Err(error.into()),
            }
        };
        let result = tokio::time::timeout(REQUEST_TIMEOUT, exchange).await;
        match result.unwrap_or_else(|timeout| Err(timeout.into())) {
            Ok(response) => Ok(Ok(response?)),
            Err(error) => Ok(Err(error.context(format!("metadata server {server}")))),
        }
    }

    /// Submits `request` until a server's map satisfies `is_applied`.
    pub(super) async fn change_map(
        &self,
        request: &ReplicationRequest,
        is_applied: impl Fn(&ClusterMap) -> bool,
    ) -> anyhow::Result<ClusterMap> {
        let deadline = Instant::now() + MAP_CHANGE_TIMEOUT;
        let mut index = 0;
        loop {
            let cause = match self.send_request(MetadataServerId(index as u8), request).await? {
                Ok(status) if is_applied(&status.map) => return Ok(status.map),
                Ok(status) if status.map.sequence == 0 => {
                    anyhow::anyhow!("all metadata servers must be up for the first replicas")
                }
                Ok(status) => {
                    index += usize::from(!status.has_quorum && status.map.is_active());
                    let voters = join_servers(&status.map.voters);
                    anyhow::anyhow!("a majority of the metadata servers {voters} must be up")
                }
                Err(error) => {
                    index += 1;
                    error
                }
            };
            if Instant::now() >= deadline {
                return Err(cause.context("the change is not confirmed, and may still take effect"));
            }
            index %= self.config.metadata_servers.len();
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    pub(super) async fn fetch_redundancy(&self) -> anyhow::Result<Redundancy> {
        let redundancy = Redundancy::fetch_reports(&self.config, &self.credentials).await;
        redundancy.context(
            "no metadata server that responds keeps replicas: start the servers that `varve status` \
             shows as down. A cluster that has always had one copy needs `varve set-replicas` first, \
             or `varve replace-disk` for a disk that is lost",
        )
    }

    /// Reports progress until `is_done` holds. The servers continue if the command is interrupted.
    pub(super) async fn wait_until(
        &self,
        mut is_done: impl FnMut(&Redundancy) -> bool,
    ) -> anyhow::Result<()> {
        let mut reported_count = 0;
        loop {
            let redundancy = self.fetch_redundancy().await?;
            if is_done(&redundancy) {
                return Ok(());
            }
            let shards = redundancy.list_shards();
            let copy_count = shards
                .iter()
                .flat_map(|shard| {
                    shard.targets.iter().filter(|server| !shard.in_sync.contains(server))
                })
                .count();
            if std::mem::replace(&mut reported_count, copy_count) != copy_count && copy_count > 0 {
                eprintln!("Waiting for {copy_count} copies of shards; `varve status` lists them.");
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
