//! The cluster map, and the changes that servers propose for it.

use std::fmt;

use serde::{Deserialize, Serialize};
use varve_proto::{LeaderEpoch, LeaderHint, MIN_REPLICATED_SERVER_COUNT, MetadataServerId};

use crate::{Config, MAX_VOTER_COUNT};

/// Index of a replicated log, from 0.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId(pub u16);

impl fmt::Display for GroupId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A replica during a period in which it cannot have lost a write that it acknowledged.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub server: MetadataServerId,
    pub incarnation: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupEntry {
    /// Raised by each change of this entry.
    pub version: u64,
    pub epoch: LeaderEpoch,
    /// Always one of `members`.
    pub leader: MetadataServerId,
    /// The in-sync set.
    pub members: Vec<Member>,
    /// The servers that should hold replicas. The first should lead.
    pub targets: Vec<MetadataServerId>,
    /// Whether `members` has ever had more than one element.
    pub was_replicated: bool,
    /// The epoch of the latest forced recovery, which may have lost durable records, or 0.
    pub recovery_epoch: LeaderEpoch,
}

impl GroupEntry {
    fn new(first_leader: MetadataServerId) -> Self {
        Self {
            version: 0,
            epoch: LeaderEpoch(0),
            leader: first_leader,
            members: vec![Member { server: first_leader, incarnation: 0 }],
            targets: vec![first_leader],
            was_replicated: false,
            recovery_epoch: LeaderEpoch(0),
        }
    }

    pub fn has_member(&self, server: MetadataServerId) -> bool {
        self.members.iter().any(|member| member.server == server)
    }

    /// Returns whether `server` holds a replica or should obtain one.
    pub fn involves_server(&self, server: MetadataServerId) -> bool {
        self.has_member(server) || self.targets.contains(&server)
    }

    /// Returns the targets and then the other members, which is the order of preference to lead.
    pub fn iterate_servers(&self) -> impl Iterator<Item = MetadataServerId> {
        let member_servers = self.members.iter().map(|member| member.server);
        self.targets
            .iter()
            .copied()
            .chain(member_servers.filter(|server| !self.targets.contains(server)))
    }

    /// Returns an equal entry with the next version, from which a proposal is built.
    pub(crate) fn create_successor(&self) -> Self {
        Self { version: self.version + 1, ..self.clone() }
    }

    /// Adds `member`, which replaces any other incarnation on its server.
    pub(crate) fn insert_member(&mut self, member: Member) {
        self.members.retain(|other| other.server != member.server);
        self.members.push(member);
        self.was_replicated |= self.members.len() > 1;
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ServerState {
    Active,
    /// Its replicas and its vote move to other servers.
    Draining,
    /// It holds nothing, and is not expected to run.
    Removed,
}

/// The value of the register. Servers' copies may be old, but each was chosen at some time.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Raised by each change, so it orders all chosen values.
    pub sequence: u64,
    pub voters: Vec<MetadataServerId>,
    /// During a joint configuration, a quorum also needs a majority of these.
    pub next_voters: Option<Vec<MetadataServerId>>,
    pub(crate) voter_version: u64,
    pub replica_count: usize,
    pub servers: Vec<ServerState>,
    /// Raised when an operator changes `replica_count` or `servers`.
    pub(crate) policy_version: u64,
    pub groups: Vec<GroupEntry>,
}

/// A compare-and-set. Each applies only to the version before the one that it carries.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum MapChange {
    Entry {
        group: GroupId,
        entry: GroupEntry,
    },
    /// Begins a joint configuration with `Some`, and completes it with `None`.
    Voters {
        version: u64,
        next_voters: Option<Vec<MetadataServerId>>,
    },
    ReplicaCount {
        version: u64,
        replica_count: usize,
    },
    ServerState {
        version: u64,
        server: MetadataServerId,
        state: ServerState,
    },
    /// Appends the servers and groups that the map lacks.
    Extension {
        server_count: usize,
        first_leaders: Vec<MetadataServerId>,
    },
}

/// Returns how many of `server_count` servers vote. An even count makes majorities share two voters.
pub(crate) fn get_voter_count(server_count: usize) -> usize {
    if server_count < MIN_REPLICATED_SERVER_COUNT {
        server_count
    } else {
        (server_count - server_count % 2).min(MAX_VOTER_COUNT)
    }
}

impl ClusterMap {
    pub(crate) fn create_initial(config: &Config) -> Self {
        let voter_count = get_voter_count(config.initial_server_count);
        Self {
            sequence: 0,
            voters: (0..).map(MetadataServerId).take(voter_count).collect(),
            next_voters: None,
            voter_version: 0,
            replica_count: config.replica_count,
            servers: vec![ServerState::Active; config.server_count],
            policy_version: 0,
            groups: config.first_leaders.iter().copied().map(GroupEntry::new).collect(),
        }
    }

    /// Returns false for a cluster that has never had more than one replica.
    pub fn is_active(&self) -> bool {
        self.replica_count > 1 || self.sequence > 0
    }

    pub fn get_entry(&self, group: GroupId) -> Option<&GroupEntry> {
        self.groups.get(usize::from(group.0))
    }

    /// Returns the leader of each group, or nothing if the map is not active.
    pub fn list_leader_hints(&self) -> Vec<LeaderHint> {
        let entries = self.groups.iter().filter(|_| self.is_active());
        entries.map(|entry| LeaderHint { server: entry.leader, epoch: entry.epoch }).collect()
    }

    pub fn iterate_groups(&self) -> impl Iterator<Item = (GroupId, &GroupEntry)> {
        (0..=u16::MAX).map(GroupId).zip(&self.groups)
    }

    pub fn iterate_servers(&self) -> impl Iterator<Item = (MetadataServerId, ServerState)> {
        (0..=u8::MAX).map(MetadataServerId).zip(self.servers.iter().copied())
    }

    pub fn iterate_active_servers(&self) -> impl Iterator<Item = MetadataServerId> {
        self.iterate_servers()
            .filter(|(_, state)| *state == ServerState::Active)
            .map(|(server, _)| server)
    }

    /// Returns the voters of both configurations. A server that is in both occurs twice.
    pub fn iterate_voters(&self) -> impl Iterator<Item = MetadataServerId> {
        self.voters.iter().chain(self.next_voters.iter().flatten()).copied()
    }

    /// Returns whether `server` is a voter, a member or a target.
    pub fn involves_server(&self, server: MetadataServerId) -> bool {
        self.iterate_voters().any(|voter| voter == server)
            || self.groups.iter().any(|entry| entry.involves_server(server))
    }

    /// Returns whether the servers for which `is_included` holds are a quorum.
    pub fn has_quorum(&self, is_included: impl Fn(MetadataServerId) -> bool) -> bool {
        let has_majority = |voters: &Vec<MetadataServerId>| {
            2 * voters.iter().filter(|voter| is_included(**voter)).count() > voters.len()
        };
        has_majority(&self.voters) && self.next_voters.iter().all(has_majority)
    }

    pub(crate) fn accepts_change(&self, change: &MapChange) -> bool {
        match change {
            MapChange::Entry { group, entry } => {
                self.get_entry(*group).is_some_and(|current| entry.version == current.version + 1)
            }
            MapChange::Voters { version, .. } => *version == self.voter_version + 1,
            MapChange::ReplicaCount { version, .. } => *version == self.policy_version + 1,
            MapChange::ServerState { version, server, .. } => {
                *version == self.policy_version + 1 && server.to_index() < self.servers.len()
            }
            MapChange::Extension { server_count, first_leaders } => {
                *server_count > self.servers.len() || first_leaders.len() > self.groups.len()
            }
        }
    }

    /// Applies `change` if the map has the version that it expects.
    pub(crate) fn apply_change(&mut self, change: &MapChange) {
        if !self.accepts_change(change) {
            return;
        }
        self.sequence += 1;
        match change.clone() {
            MapChange::Entry { group, entry } => self.groups[usize::from(group.0)] = entry,
            MapChange::Voters { version, next_voters } => {
                self.voter_version = version;
                if let Some(voters) = std::mem::replace(&mut self.next_voters, next_voters) {
                    self.voters = voters;
                }
            }
            MapChange::ReplicaCount { version, replica_count } => {
                self.policy_version = version;
                self.replica_count = replica_count;
            }
            MapChange::ServerState { version, server, state } => {
                self.policy_version = version;
                self.servers[server.to_index()] = state;
            }
            MapChange::Extension { server_count, first_leaders } => {
                self.servers.resize(server_count.max(self.servers.len()), ServerState::Active);
                let added_leaders = first_leaders.into_iter().skip(self.groups.len());
                self.groups.extend(added_leaders.map(GroupEntry::new));
            }
        }
    }
}
