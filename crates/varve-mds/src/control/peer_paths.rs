//! Finds another [`NetworkPath`] to a peer, if a broken link stops shards or leaves one with one copy.
//!
//! The replicator decides that. As with connections, only the server with the higher index acts.

use std::sync::Arc;

use anyhow::Result;
use tokio::task::JoinSet;
use tokio::time::sleep;
use varve_host::Host;
use varve_net::NetworkPath;
use varve_proto::MetadataServerId;

use super::Control;

impl Control {
    /// Runs until the server stops.
    pub(super) async fn maintain_paths(self: Arc<Self>) -> Result<()> {
        let lease_term = self.servers.get_file_config().get_lease_term();
        loop {
            sleep(lease_term / 2).await;
            let peers = (0..self.server.0).map(MetadataServerId);
            let list_relays = move |host: &mut Host| {
                Vec::from_iter(peers.map(|peer| (peer, host.get_replicator().list_relays(peer))))
            };
            let mut tests = JoinSet::new();
            for (peer, relays) in self.call_host(list_relays).await? {
                let relay = fastrand::choice(Vec::from_iter(relays.iter()));
                if relay.is_some() || *self.get_peer_path(peer).borrow() != NetworkPath::Direct {
                    tests.spawn(self.clone().update_path(peer, relay));
                }
            }
            while tests.join_next().await.is_some() {}
        }
    }

    /// Keeps the present path to `peer` if none passes its test.
    async fn update_path(self: Arc<Self>, peer: MetadataServerId, relay: Option<MetadataServerId>) {
        let paths = self.get_peer_path(peer);
        let timeout = self.servers.get_file_config().get_lease_term();
        if let Some(path) = self.servers.find_path(peer.into(), relay, timeout).await
            && paths.send_if_modified(|current| std::mem::replace(current, path) != path)
        {
            tracing::warn!("this server reaches metadata server {peer} {path}");
        }
    }
}
