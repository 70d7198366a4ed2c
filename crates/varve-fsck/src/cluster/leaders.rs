//! Detects that a shard has changed its leader.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use varve_net::{ClusterConfig, TlsCredentials, query_server};
use varve_proto::codec::decode_value;
use varve_proto::{LeaderEpoch, LeaderHint, MetadataServerId, SectionKind, ShardId, ShardSet};

const QUERY_TIMEOUT: Duration = Duration::from_secs(1);
const QUERY_INTERVAL: Duration = Duration::from_millis(100);
/// A failover that has caused an error changes the epoch within this time.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(5);

/// For each shard, the leader of the highest epoch that a server has reported.
pub(super) struct Leaders(Vec<LeaderHint>);

impl Leaders {
    pub(super) async fn fetch_leaders(
        config: &ClusterConfig,
        credentials: &TlsCredentials,
    ) -> Self {
        let servers = (0..=u8::MAX).map(MetadataServerId).zip(&config.metadata_servers);
        let queries = servers.filter(|(_, entry)| !entry.is_removed).map(async |(server, _)| {
            let query = query_server(config, credentials, server, SectionKind::Leaders);
            decode_value::<Vec<LeaderHint>>(&timeout(QUERY_TIMEOUT, query).await.ok()?.ok()?).ok()
        });
        let reports = join_all(queries).await;
        let find_leader = |shard: ShardId| {
            let first =
                LeaderHint { server: config.get_first_leader(shard), epoch: LeaderEpoch(0) };
            let hints = reports.iter().flatten().filter_map(|hints| hints.get(shard.to_index()));
            hints.fold(first, |latest, hint| if hint.epoch > latest.epoch { *hint } else { latest })
        };
        Self(ShardSet::from_count(config.get_shard_count()).iter().map(find_leader).collect())
    }

    pub(super) fn get_leader(&self, shard: ShardId) -> LeaderHint {
        self.0[shard.to_index()]
    }

    /// Returns the current leaders if some shard has, or soon gets, a later epoch.
    pub(super) async fn wait_for_change(
        &self,
        config: &ClusterConfig,
        credentials: &TlsCredentials,
    ) -> Option<Self> {
        let has_replicas =
            config.replica_count > 1 || self.0.iter().any(|leader| leader.epoch.0 > 0);
        let deadline = Instant::now() + FAILOVER_TIMEOUT;
        while has_replicas && Instant::now() < deadline {
            let current = Self::fetch_leaders(config, credentials).await;
            if current.0.iter().zip(&self.0).any(|(new, old)| new.epoch > old.epoch) {
                return Some(current);
            }
            sleep(QUERY_INTERVAL).await;
        }
        None
    }
}
