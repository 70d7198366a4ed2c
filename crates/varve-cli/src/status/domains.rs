//! Where the copies of metadata and the voters are not spread over failure domains.

use std::collections::BTreeSet;

use varve_net::ClusterConfig;
use varve_proto::{MetadataServerId, ShardId};
use varve_replica::ClusterMap;

use crate::text::join_servers;

pub(super) fn list_warnings(map: &ClusterMap, config: &ClusterConfig) -> Vec<String> {
    let get_domain = |server: MetadataServerId| map.failure_domains[server.to_index()].as_ref();
    let mut warnings = Vec::new();
    for name in BTreeSet::from_iter(map.failure_domains.iter().flatten()) {
        let is_inside = |server| get_domain(server) == Some(name);
        let (mut confined_shards, mut shared_shards) = (Vec::new(), Vec::new());
        for (shard, entry) in (0..=u8::MAX).map(ShardId).zip(&map.groups) {
            match entry.members.iter().filter(|member| is_inside(member.server)).count() {
                0 | 1 => {}
                count if count == entry.members.len() => confined_shards.push(shard),
                _ => shared_shards.push(shard),
            }
        }
        for (shards, quantity) in [(confined_shards, "all"), (shared_shards, "several")] {
            if !shards.is_empty() {
                let shards = join_servers(&shards);
                warnings.push(format!(
                    "failure domain {name} has {quantity} copies of shards {shards}"
                ));
            }
        }
        if !map.has_quorum(|voter| !is_inside(voter)) {
            let voter_count = map.voters.iter().filter(|voter| is_inside(**voter)).count();
            warnings.push(format!(
                "failure domain {name} has {voter_count} of the {} voters, so nothing can fail over \
                 without it",
                map.voters.len()
            ));
        }
    }
    for ((server, _), entry) in map.iterate_servers().zip(&config.metadata_servers) {
        if let Some(name) =
            entry.failure_domain.as_ref().filter(|name| get_domain(server) != Some(name))
        {
            warnings.push(format!(
                "only this cluster file puts metadata server {server} in failure domain {name}; see \
                 `varve set-domain`"
            ));
        }
    }
    warnings
}
