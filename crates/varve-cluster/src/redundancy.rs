//! The redundancy of any cluster, as the servers report it.

use std::time::Duration;

use futures::future::join_all;
use serde::de::DeserializeOwned;
use varve_net::{ClusterConfig, TlsCredentials, query_server};
use varve_proto::codec::decode_value;
use varve_proto::{MetadataServerId, MetadataServerSet, SectionKind};
use varve_replica::{ClusterMap, GroupId, ReplicaRole, ReplicaStatus, ReplicationStatus, Slowness};

/// Bound on the wait for one unresponsive server.
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns `None` if the server does not replicate. Client credentials suffice.
pub(crate) async fn fetch_replication_status(
    config: &ClusterConfig,
    credentials: &TlsCredentials,
    server: MetadataServerId,
) -> anyhow::Result<Option<ReplicationStatus>> {
    let status: ReplicationStatus =
        query_value(config, credentials, server, SectionKind::ReplicationStatus).await?;
    Ok(status.map.is_active().then_some(status))
}

async fn query_value<T: DeserializeOwned>(
    config: &ClusterConfig,
    credentials: &TlsCredentials,
    server: MetadataServerId,
    kind: SectionKind,
) -> anyhow::Result<T> {
    let query = query_server(config, credentials, server, kind);
    let Ok(body) = tokio::time::timeout(QUERY_TIMEOUT, query).await else {
        anyhow::bail!("no reply within {QUERY_TIMEOUT:?}");
    };
    Ok(decode_value(&body?)?)
}

/// The reports of all metadata servers of a replicated cluster.
#[derive(Debug)]
pub struct Redundancy {
    /// The newest map that a server reported.
    pub map: ClusterMap,
    /// Indexed by server.
    pub statuses: Vec<anyhow::Result<ReplicationStatus>>,
}

/// The servers that have confirmed a role in one shard.
#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize)]
pub struct ShardRedundancy {
    pub shard: GroupId,
    /// `None` unless a leader serves.
    pub leader: Option<MetadataServerId>,
    /// The servers with a current copy, including the leader.
    pub in_sync: Vec<MetadataServerId>,
    /// The servers that fetch a full copy or the missing log.
    pub catching_up: Vec<MetadataServerId>,
    /// The servers that should hold a copy. The first should lead.
    pub targets: Vec<MetadataServerId>,
    /// Log bytes that the slowest follower lacks.
    pub lag_bytes: u64,
}

impl Redundancy {
    /// Asks all servers at once. Returns `None` unless one of them replicates.
    pub async fn fetch_reports(
        config: &ClusterConfig,
        credentials: &TlsCredentials,
    ) -> Option<Self> {
        let servers = MetadataServerSet::from_count(config.metadata_servers.len());
        let is_removed = |it: &MetadataServerId| config.metadata_servers[it.to_index()].is_removed;
        let mut removed_servers = MetadataServerSet::from_iter(servers.iter().filter(is_removed));
        loop {
            let statuses = join_all(servers.iter().map(async |server| {
                anyhow::ensure!(!removed_servers.contains(server), "it was removed");
                let status = fetch_replication_status(config, credentials, server).await?;
                status.ok_or_else(|| anyhow::anyhow!("it has not received the cluster map"))
            }))
            .await;
            let maps = statuses.iter().flatten().map(|status| &status.map);
            let map = maps.max_by_key(|map| map.sequence)?.clone();
            // `config` may predate the cancellation of a removal.
            match removed_servers.iter().find(|&server| map.involves_server(server)) {
                Some(server) => removed_servers.remove(server),
                None => return Some(Self { map, statuses }),
            }
        }
    }

    /// Returns each server that reports that it is slow, with the cause unless it has not answered.
    pub async fn fetch_slow_servers(
        &self,
        config: &ClusterConfig,
        credentials: &TlsCredentials,
    ) -> Vec<(MetadataServerId, Option<Slowness>)> {
        let statuses = self.statuses.iter().flatten().filter(|status| status.is_disk_slow);
        join_all(statuses.map(async |&ReplicationStatus { server, .. }| {
            if self.map.active_version < 6 {
                return (server, Some(Slowness::Disk));
            }
            let slowness = query_value(config, credentials, server, SectionKind::Slowness).await;
            (server, slowness.unwrap_or_default())
        }))
        .await
    }

    pub fn find_status(&self, server: MetadataServerId) -> Option<&ReplicationStatus> {
        self.statuses.get(server.to_index())?.as_ref().ok()
    }

    /// Returns those of `servers` that did not respond, in ascending order and without repetitions.
    pub fn filter_down_servers(
        &self,
        servers: impl IntoIterator<Item = MetadataServerId>,
    ) -> Vec<MetadataServerId> {
        let servers = MetadataServerSet::from_iter(servers);
        servers.iter().filter(|&server| self.find_status(server).is_none()).collect()
    }

    /// Returns why the map cannot change, unless it can.
    pub fn describe_missing_quorum(&self) -> Option<String> {
        let has_responded = |server| self.find_status(server).is_some();
        let has_vote = |server| self.find_status(server).is_some_and(|status| status.has_vote);
        let format_absent_servers = |servers: &mut dyn Iterator<Item = MetadataServerId>| {
            let servers = self.filter_down_servers(servers);
            Vec::from_iter(servers.iter().map(|server| server.to_string())).join(", ")
        };
        let voters = self.map.voters.iter().copied();
        // The servers' own reports of a quorum outlast it by their failure detection's delay.
        let lacks_majority = !self.statuses.iter().flatten().any(|status| status.has_quorum)
            || !self.map.can_read_latest_vote(has_responded, has_responded);
        if self.map.sequence == 0 {
            let servers = format_absent_servers(&mut self.map.iterate_active_servers());
            let cause =
                "every running metadata server has a new disk, so all must be up and connected";
            Some(if servers.is_empty() {
                cause.into()
            } else {
                format!("{cause}, including {servers}")
            })
        } else if lacks_majority {
            let voters = Vec::from_iter(voters.map(|voter| voter.to_string())).join(", ");
            Some(format!("failover needs a majority of the metadata servers {voters}"))
        } else if !self.map.can_read_latest_vote(has_responded, has_vote) {
            Some(format!(
                "too many voters have new disks, so failover needs the metadata servers {}",
                format_absent_servers(&mut self.map.iterate_used_servers())
            ))
        } else {
            None
        }
    }

    /// Returns the replicas of `shard` on the servers that responded.
    pub fn iterate_replicas(
        &self,
        shard: GroupId,
    ) -> impl Iterator<Item = (MetadataServerId, &ReplicaStatus)> {
        self.statuses.iter().flatten().filter_map(move |status| {
            Some((status.server, status.replicas.iter().find(|replica| replica.group == shard)?))
        })
    }

    pub fn list_shards(&self) -> Vec<ShardRedundancy> {
        let mut shards = Vec::new();
        for (shard, entry) in self.map.iterate_groups() {
            let mut summary = ShardRedundancy {
                shard,
                leader: None,
                in_sync: Vec::new(),
                catching_up: Vec::new(),
                targets: entry.targets.clone(),
                lag_bytes: 0,
            };
            for (server, replica) in self.iterate_replicas(shard) {
                let member = varve_replica::Member { server, incarnation: replica.incarnation };
                if entry.members.contains(&member) && replica.is_listed {
                    summary.in_sync.push(server);
                } else if entry.involves_server(server) {
                    summary.catching_up.push(server);
                }
                if replica.role == ReplicaRole::Leader && entry.leader == server {
                    summary.leader = Some(server);
                    summary.lag_bytes = replica.lag_bytes;
                }
            }
            shards.push(summary);
        }
        shards
    }

    /// Returns a shard that keeps surplus copies because its members cannot repair each other.
    pub fn find_damaged_surplus(&self) -> Option<GroupId> {
        let mut groups = self.map.iterate_groups().filter(|(shard, entry)| {
            let mut statuses = entry.members.iter().map(|member| self.find_status(member.server));
            entry.targets.len() > self.map.replica_count
                && statuses
                    .clone()
                    .flatten()
                    .any(|it| it.storage.irreparable_groups.contains(shard))
                && statuses.all(|it| it.is_some_and(|it| it.storage.conditions.contains_key(shard)))
        });
        groups.next().map(|(shard, _)| shard)
    }

    /// Returns whether the map lists all servers, and each shard has a leader that serves.
    pub fn is_serving(&self) -> bool {
        self.map.servers.len() >= self.statuses.len()
            && self.list_shards().iter().all(|shard| shard.leader.is_some())
    }

    /// Returns whether each shard has as many current copies as it should.
    pub fn has_all_copies(&self) -> bool {
        self.list_shards().iter().all(|shard| shard.in_sync.len() >= self.map.replica_count)
    }

    /// Returns whether all shards serve with all copies, and no copy or leader is about to move.
    pub fn is_settled(&self) -> bool {
        self.is_settled_beside(|_| false)
    }

    /// Like [`Self::is_settled`], but does not wait for the return of slow servers' roles.
    pub fn is_settled_beside_slow_servers(&self) -> bool {
        self.is_settled_beside(|server| self.find_status(server).is_some_and(|it| it.is_disk_slow))
    }

    fn is_settled_beside(&self, is_slow: impl Fn(MetadataServerId) -> bool) -> bool {
        self.is_serving()
            && !self.statuses.iter().flatten().any(|status| status.is_planning)
            && self.has_all_copies()
            && self.map.groups.iter().all(|entry| {
                entry
                    .targets
                    .first()
                    .is_some_and(|&server| server == entry.leader || is_slow(server))
                    && entry.members.iter().all(|member| entry.targets.contains(&member.server))
                    && entry.members.len() == self.map.replica_count
                    && entry
                        .targets
                        .iter()
                        .all(|&server| entry.has_member(server) || is_slow(server))
            })
    }
}
