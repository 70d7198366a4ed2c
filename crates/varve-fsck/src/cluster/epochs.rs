//! Detects that a shard has changed its leader.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use varve_net::{ClusterConfig, TlsCredentials, query_server};
use varve_proto::codec::decode_value;
use varve_proto::{LeaderEpoch, LeaderHint, MetadataServerId, SectionKind};

const QUERY_TIMEOUT: Duration = Duration::from_secs(1);
const QUERY_INTERVAL: Duration = Duration::from_millis(100);
/// A failover that has caused an error changes the epoch within this time.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(5);

/// For each shard, the highest epoch that a server has reported.
pub(super) struct LeaderEpochs(Vec<LeaderEpoch>);

impl LeaderEpochs {
    pub(super) async fn fetch_epochs(config: &ClusterConfig, credentials: &TlsCredentials) -> Self {
        let servers = (0..=u8::MAX).map(MetadataServerId).zip(&config.metadata_servers);
        let queries = servers.filter(|(_, entry)| !entry.is_removed).map(async |(server, _)| {
            let query = query_server(config, credentials, server, SectionKind::Leaders);
            decode_value::<Vec<LeaderHint>>(&timeout(QUERY_TIMEOUT, query).await.ok()?.ok()?).ok()
        });
        let mut epochs = vec![LeaderEpoch(0); config.get_shard_count()];
        for hints in join_all(queries).await.into_iter().flatten() {
            for (epoch, hint) in epochs.iter_mut().zip(hints) {
                *epoch = hint.epoch.max(*epoch);
            }
        }
        Self(epochs)
    }

    /// Returns whether some shard has, or soon gets, a later epoch.
    pub(super) async fn wait_for_change(
        &self,
        config: &ClusterConfig,
        credentials: &TlsCredentials,
    ) -> bool {
        let has_replicas = config.replica_count > 1 || self.0.iter().any(|epoch| epoch.0 > 0);
        let deadline = Instant::now() + FAILOVER_TIMEOUT;
        while has_replicas && Instant::now() < deadline {
            let current = Self::fetch_epochs(config, credentials).await;
            if current.0.iter().zip(&self.0).any(|(current, previous)| current > previous) {
                return true;
            }
            sleep(QUERY_INTERVAL).await;
        }
        false
    }
}
