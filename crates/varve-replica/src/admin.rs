//! Operators' requests, and what a replicator reports about itself.

use serde::{Deserialize, Serialize};
use varve_proto::limits::MAX_SHARD_COUNT;
use varve_proto::{
    MAX_REPLICA_COUNT, MIN_REPLICATED_SERVER_COUNT, MetadataServerId, MetadataServerSet,
};

use crate::map::MapChange;
use crate::storage::StorageReport;
use crate::{ClusterMap, GroupId, LogPoint, ServerState};

/// Each request is answered by a [`ReplicationStatus`] at once. A change has succeeded when a later
/// status shows it in the map.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicationRequest {
    GetStatus,
    SetReplicaCount(usize),
    SetServerState(MetadataServerId, ServerState),
    SetFailureDomain(MetadataServerSet, String),
    SetGroupCount(usize),
    /// Makes the receiving server the group's sole member, if the entry still has `version`.
    /// Durable records that its replica lacks are lost.
    ForceRecovery {
        group: GroupId,
        version: u64,
        /// The server first replaces its replica with an empty one.
        starts_empty: bool,
    },
    /// Has the receiving server read its whole store of the group. `id` is a random number.
    VerifyStore {
        group: GroupId,
        id: u64,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaRole {
    Leader,
    /// It leads, but has no lease.
    WaitingLeader,
    /// It is in the in-sync set.
    Follower,
    OutOfSync,
    Copying,
    Damaged,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub group: GroupId,
    pub role: ReplicaRole,
    pub incarnation: u64,
    /// The disk has recorded that an in-sync set listed it, so it does not count as empty.
    pub is_listed: bool,
    /// `None` without a store.
    pub log_end: Option<LogPoint>,
    /// On a leader, the log bytes that its slowest follower lacks.
    pub lag_bytes: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicationStatus {
    pub server: MetadataServerId,
    pub map: ClusterMap,
    pub replicas: Vec<ReplicaStatus>,
    /// The server hears a quorum of the voters, so the map can change.
    pub has_quorum: bool,
    /// It or its disk is much slower than the others, or the disk hangs.
    pub is_disk_slow: bool,
    /// Its free space, and the condition of its stores.
    pub storage: StorageReport,
    /// It has lost its link to another running server, and gives up its roles.
    pub is_yielding: bool,
    pub is_isolated_from_clients: bool,
    /// The running peers that it gives no groups yet, because they have failed repeatedly.
    pub flapping_servers: MetadataServerSet,
    /// It is the map proposer, and may be about to change targets or voters.
    pub is_planning: bool,
    /// Its disk holds a vote for some map.
    pub has_vote: bool,
    /// Any votes that its disk lost before this start have been replaced.
    pub is_voter_repaired: bool,
}

impl ClusterMap {
    pub(crate) fn plan_replica_count(&self, replica_count: usize) -> Result<MapChange, String> {
        if !(1..=MAX_REPLICA_COUNT).contains(&replica_count) {
            return Err(format!(
                "the replica count is {replica_count}; expected 1 to {MAX_REPLICA_COUNT}"
            ));
        }
        self.check_capacity(replica_count, self.iterate_active_servers().count())?;
        Ok(MapChange::ReplicaCount { version: self.policy_version + 1, replica_count })
    }

    pub(crate) fn plan_server_state(
        &self,
        server: MetadataServerId,
        state: ServerState,
    ) -> Result<MapChange, String> {
        if server.to_index() >= self.servers.len() {
            return Err(format!("the cluster has no metadata server {server}"));
        }
        if state != ServerState::Active {
            let remaining_servers = self.iterate_active_servers().filter(|other| *other != server);
            self.check_capacity(self.replica_count, remaining_servers.count())?;
        }
        let is_drained =
            self.servers[server.to_index()] != ServerState::Active && !self.involves_server(server);
        if state == ServerState::Removed && !is_drained {
            return Err(format!("metadata server {server} has not been drained"));
        }
        Ok(MapChange::ServerState { version: self.policy_version + 1, server, state })
    }

    pub(crate) fn plan_failure_domain(
        &self,
        servers: MetadataServerSet,
        name: String,
    ) -> Result<MapChange, String> {
        if !self.is_active() {
            return Err("the cluster keeps one copy of its metadata".into());
        }
        match (servers - MetadataServerSet::from_count(self.servers.len())).get_first() {
            Some(server) => Err(format!("the cluster has no metadata server {server}")),
            None => {
                Ok(MapChange::FailureDomain { version: self.policy_version + 1, servers, name })
            }
        }
    }

    pub(crate) fn plan_group_count(
        &self,
        group_count: usize,
        is_reachable: impl Fn(MetadataServerId) -> bool,
    ) -> Result<MapChange, String> {
        if !(self.groups.len()..=MAX_SHARD_COUNT).contains(&group_count) {
            return Err(format!(
                "the shard count is {group_count}; expected {} to {MAX_SHARD_COUNT}, because it \
                 can only grow",
                self.groups.len()
            ));
        }
        if self.replica_count == 1 {
            return Err("several shards per server need a replica count of at least 2".into());
        }
        // A new group has no other member that could replace its first leader.
        if let Some(server) = self.iterate_active_servers().find(|server| !is_reachable(*server)) {
            return Err(format!("metadata server {server} is down; start or drain it first"));
        }
        Ok(MapChange::GroupCount { version: self.policy_version + 1, group_count })
    }

    fn check_capacity(&self, replica_count: usize, server_count: usize) -> Result<(), String> {
        // Without failover, groups that share a server would not fail independently.
        let required_count = match replica_count {
            1 => self.groups.len(),
            _ => replica_count.max(MIN_REPLICATED_SERVER_COUNT),
        };
        if server_count < required_count {
            return Err(format!(
                "a replica count of {replica_count} needs {required_count} active metadata \
                 servers, but the cluster would have {server_count}"
            ));
        }
        Ok(())
    }
}
