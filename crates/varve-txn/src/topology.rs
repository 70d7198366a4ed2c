//! Which shards fail together.

use varve_proto::{HostId, ServerId, ServerSet};

/// For each shard, the shards that the same host leads. By default each has its own host. It
/// affects availability only, so it may be out of date.
#[derive(Debug, Clone, Default)]
pub struct Topology(Vec<ServerSet>);

impl Topology {
    /// `leaders` holds the leading host of each shard, by shard index.
    pub fn from_leaders(leaders: &[HostId]) -> Self {
        let shards = ServerSet::from_count(leaders.len());
        let collect_shards = |host: &HostId| {
            shards.iter().filter(|shard| leaders[shard.to_index()] == *host).collect()
        };
        Self(leaders.iter().map(collect_shards).collect())
    }

    /// Returns `shard` and the other shards of its host.
    #[inline]
    pub fn get_colocated(&self, shard: ServerId) -> ServerSet {
        self.0.get(shard.to_index()).copied().unwrap_or(shard.into())
    }
}
