//! Which shards fail together.

use varve_proto::{MetadataServerId, ShardId, ShardSet};

/// For each shard, the shards that the same server leads. By default each has its own server. It
/// affects availability only, so it may be out of date.
#[derive(Debug, Clone, Default)]
pub struct Topology(Vec<ShardSet>);

impl Topology {
    /// `leaders` holds the leading server of each shard, by shard index.
    pub fn from_leaders(leaders: &[MetadataServerId]) -> Self {
        let shards = ShardSet::from_count(leaders.len());
        let collect_shards = |server: &MetadataServerId| {
            shards.iter().filter(|shard| leaders[shard.to_index()] == *server).collect()
        };
        Self(leaders.iter().map(collect_shards).collect())
    }

    /// Returns how many servers lead `shards`.
    #[inline]
    pub fn count_servers(&self, mut shards: ShardSet) -> u8 {
        let mut server_count = 0;
        while let Some(shard) = shards.get_first() {
            shards = shards - self.get_colocated(shard);
            server_count += 1;
        }
        server_count
    }

    /// Returns `shard` and the other shards of its server.
    #[inline]
    pub fn get_colocated(&self, shard: ShardId) -> ShardSet {
        self.0.get(shard.to_index()).copied().unwrap_or(shard.into())
    }
}
