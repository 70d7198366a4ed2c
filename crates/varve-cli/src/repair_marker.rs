//! Records that a repair has followed all forced recoveries.
//!
//! A recovery can leave wrong parents and link counts, which hide changes from a comparison of snapshots.
//! The marker is an extended attribute of the root, so each snapshot shows whether it follows the repair.

use std::fmt::Write;
use std::time::Duration;

use varve_client::{Client, Connector, Error};
use varve_cluster::Redundancy;
use varve_proto::{Node, XattrChange};

pub(crate) const REPAIR_MARKER_XATTR: &[u8] = b"trusted.varve.repaired_recoveries";

/// Names the last recovery of each shard. It is empty if there has been none.
pub(crate) struct Recoveries(String);

impl Recoveries {
    /// Returns `None` if no server of a cluster with replicas answers.
    pub(crate) async fn fetch_recoveries(connector: &Connector) -> Option<Self> {
        let table = connector.get_server_table();
        let config = table.refresh_config(Duration::ZERO).await;
        let mut text = String::new();
        let Some(reports) = Redundancy::fetch_reports(&config, table.get_credentials()).await
        else {
            return (config.replica_count <= 1).then_some(Self(text));
        };
        for (group, entry) in reports.map.iterate_groups().filter(|it| it.1.recovery_epoch.0 > 0) {
            _ = write!(text, "{}/{group}:{} ", config.cluster_id, entry.recovery_epoch);
        }
        Some(Self(text))
    }

    /// Returns whether the namespace that `client` reads was consistent after these recoveries.
    pub(crate) async fn are_repaired(&self, client: &Client) -> bool {
        let marker = client.get_xattr_of(Node::Directory(client.get_root()), REPAIR_MARKER_XATTR);
        self.0.is_empty() || marker.await.is_ok_and(|value| value == self.0.as_bytes())
    }

    /// Call this after a clean check of the namespace that began after [`Self::fetch_recoveries`].
    pub(crate) async fn record_repair(&self, client: &Client) -> Result<(), Error> {
        if !self.are_repaired(client).await {
            let (root, change) = (client.get_root(), XattrChange::Set(self.0.clone().into()));
            client.change_xattr_of(Node::Directory(root), REPAIR_MARKER_XATTR, change).await?;
        }
        Ok(())
    }
}
