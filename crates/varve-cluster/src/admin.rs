//! Administrative requests to the metadata servers of a one-machine cluster.

use std::time::Duration;

use anyhow::{Context, bail};
use futures::future::try_join_all;
use varve_net::{AdminConnection, AdminRequest, AdminResponse, Faults, Role};
use varve_proto::{MetadataServerId, MetadataServerSet, ShardStatus};

use crate::LocalCluster;
use crate::startup::block_on_thread;

const ADMIN_TIMEOUT: Duration = Duration::from_secs(60);

impl LocalCluster {
    /// Sends `request` to all of `servers` at once.
    pub fn send_admin_request(
        &self,
        servers: MetadataServerSet,
        request: &AdminRequest,
    ) -> anyhow::Result<Vec<AdminResponse>> {
        let config = self.load_config()?;
        let credentials = config.load_credentials(Role::Server)?;
        let call_server = async |server| {
            let exchange = async {
                let mut connection =
                    AdminConnection::connect_server(&config, &credentials, server).await?;
                anyhow::Ok(connection.send_request(request).await?)
            };
            let result = tokio::time::timeout(ADMIN_TIMEOUT, exchange).await;
            let result = result.unwrap_or_else(|timeout| Err(timeout.into()));
            result.with_context(|| format!("metadata server {server} did not answer {request:?}"))
        };
        block_on_thread(|| try_join_all(servers.iter().map(&call_server)))?
    }

    /// Replaces all faults that `server` simulates.
    pub fn set_faults(&self, server: MetadataServerId, faults: Faults) -> anyhow::Result<()> {
        self.send_admin_request(server.into(), &AdminRequest::SetFaults(faults)).map(drop)
    }

    /// Returns, for each of `servers`, the sums over the shards that it leads.
    pub fn fetch_statuses(&self, servers: MetadataServerSet) -> anyhow::Result<Vec<ShardStatus>> {
        let extract_status = |response| match response {
            AdminResponse::Status { status, .. } => Ok(*status),
            response => bail!("a metadata server answered GetStatus with {response:?}"),
        };
        self.send_admin_request(servers, &AdminRequest::GetStatus)?
            .into_iter()
            .map(extract_status)
            .collect()
    }
}
