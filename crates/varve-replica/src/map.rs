//! The cluster map, and the changes that servers propose for it.
//!
//! For each shard, the map holds a version, an *epoch* that each new leader raises, the leader, the
//! *in-sync set*, and the *targets*: the servers that should hold copies. A *member* of the set is a
//! server and an *incarnation*, which changes with each start and whenever the copy is replaced or
//! found damaged. An entry changes only by compare-and-set on its version.

use std::fmt;

use serde::{Deserialize, Serialize};
use varve_proto::limits::MAX_SHARD_COUNT;
use varve_proto::{
    LeaderEpoch, LeaderHint, MIN_REPLICATED_SERVER_COUNT, MetadataServerId, MetadataServerSet,
};

use crate::{Config, MAX_VOTER_COUNT};

/// Index of a replicated log, from 0.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId(pub u16);

impl fmt::Display for GroupId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// No replica has this incarnation.
const NO_INCARNATION: u64 = 0;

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
    /// The servers that should hold replicas. The first should lead, and the second succeed it.
    /// While failed servers race their substitutes, there are more than the replica count.
    pub targets: Vec<MetadataServerId>,
    /// The group may have served under this map, so an empty disk no longer counts as its copy.
    /// A new group becomes established with its second member, and serves only then.
    pub is_established: bool,
    /// The epoch of the latest forced recovery, which may have lost durable records, or 0.
    pub recovery_epoch: LeaderEpoch,
    /// The version in which the group was asked to give up a copy. It keeps its surplus targets,
    /// members and stores until the targets have read their whole stores since that version.
    pub pending_verification: Option<u64>,
}

impl GroupEntry {
    fn new(first_leader: MetadataServerId) -> Self {
        Self {
            version: 0,
            epoch: LeaderEpoch(0),
            leader: first_leader,
            members: vec![Member { server: first_leader, incarnation: NO_INCARNATION }],
            targets: vec![first_leader],
            is_established: false,
            recovery_epoch: LeaderEpoch(0),
            pending_verification: None,
        }
    }

    pub fn has_member(&self, server: MetadataServerId) -> bool {
        self.members.iter().any(|member| member.server == server)
    }

    /// Returns whether later versions may have existed on disks that are lost. See
    /// [`ClusterMap::mark_entries_unconfirmed`].
    pub fn is_unconfirmed(&self) -> bool {
        self.epoch > LeaderEpoch(0)
            && self.members.iter().all(|member| member.incarnation == NO_INCARNATION)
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
        self.is_established |= self.members.len() > 1;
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
    /// The format version that servers write. It is first, so that every version can read it.
    pub active_version: u32,
    /// Raised by each change, so it orders all chosen values.
    pub sequence: u64,
    pub voters: Vec<MetadataServerId>,
    /// During a joint configuration, a quorum also needs a majority of these.
    pub next_voters: Option<Vec<MetadataServerId>>,
    pub(crate) voter_version: u64,
    pub replica_count: usize,
    pub servers: Vec<ServerState>,
    /// Per server. A server without a name is a domain of its own.
    pub failure_domains: Vec<Option<String>>,
    /// Raised by each change of `replica_count`, of a server's state or of its failure domain.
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
    FailureDomain {
        version: u64,
        servers: MetadataServerSet,
        name: String,
    },
    /// Adds groups up to this count.
    GroupCount {
        version: u64,
        group_count: usize,
    },
    /// See [`ClusterMap::extend_servers`].
    Extension {
        failure_domains: Vec<Option<String>>,
    },
    /// Raises the active version.
    ActiveVersion(u32),
}

/// Returns how many of `server_count` servers vote. An even count makes majorities share two voters.
pub(crate) fn get_voter_count(server_count: usize) -> usize {
    if server_count < MIN_REPLICATED_SERVER_COUNT {
        server_count
    } else {
        (server_count - server_count % 2).min(MAX_VOTER_COUNT)
    }
}

/// Returns the indexes as a list for a message.
pub(crate) fn format_servers(servers: impl IntoIterator<Item = MetadataServerId>) -> String {
    let servers = MetadataServerSet::from_iter(servers);
    Vec::from_iter(servers.iter().map(|server| server.to_string())).join(", ")
}

fn list_first_voters(server_count: usize) -> Vec<MetadataServerId> {
    (0..).map(MetadataServerId).take(get_voter_count(server_count)).collect()
}

impl ClusterMap {
    /// Returns what a server assumes while its disk has no map. It is not a chosen value.
    pub(crate) fn create_initial(config: &Config) -> Self {
        Self {
            active_version: varve_proto::MIN_ACTIVE_VERSION,
            sequence: 0,
            voters: list_first_voters(config.server_count),
            next_voters: None,
            voter_version: 0,
            replica_count: config.replica_count,
            servers: vec![ServerState::Active; config.server_count],
            failure_domains: vec![None; config.server_count],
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

    /// Returns the servers that have not been drained.
    pub fn iterate_used_servers(&self) -> impl Iterator<Item = MetadataServerId> {
        let servers = self.iterate_servers();
        servers
            .filter(|&(server, state)| state == ServerState::Active || self.involves_server(server))
            .map(|(server, _)| server)
    }

    /// Returns whether the responding servers hold the latest chosen map, if any server still does:
    /// either the voters with a stored vote meet every majority, or no server is absent.
    pub fn can_read_latest_vote(
        &self,
        has_responded: impl Fn(MetadataServerId) -> bool,
        has_vote: impl Fn(MetadataServerId) -> bool,
    ) -> bool {
        self.has_half_of_voters(has_vote) || self.iterate_used_servers().all(has_responded)
    }

    /// Returns whether the servers for which `is_included` holds meet every majority of the voters.
    pub(crate) fn has_half_of_voters(
        &self,
        is_included: impl Fn(MetadataServerId) -> bool,
    ) -> bool {
        2 * self.voters.iter().filter(|voter| is_included(**voter)).count() >= self.voters.len()
    }

    /// Records that a majority of the voters has lost its votes, and may have chosen later maps in
    /// which any member was removed. Each leader stops, and each member counts as restarted.
    pub(crate) fn mark_entries_unconfirmed(&mut self) {
        self.sequence += 1;
        for entry in &mut self.groups {
            entry.version += 1;
            entry.epoch = entry.epoch.get_next();
            entry.is_established = true;
            entry.members.iter_mut().for_each(|member| member.incarnation = NO_INCARNATION);
        }
    }

    /// Returns the lowest index of a server in the failure domain of `server`.
    pub fn get_domain_index(&self, server: MetadataServerId) -> usize {
        let name = &self.failure_domains[server.to_index()];
        let index = self.failure_domains.iter().position(|other| other.is_some() && other == name);
        index.unwrap_or(server.to_index())
    }

    /// Returns whether [`Self::extend_servers`] would change the map.
    pub(crate) fn is_extended_by(&self, failure_domains: &[Option<String>]) -> bool {
        let mut pairs = self.failure_domains.iter().zip(failure_domains);
        failure_domains.len() > self.servers.len()
            || pairs.any(|(known, name)| known.is_none() && name.is_some())
    }

    /// Adds the servers and domains that the map lacks. `failure_domains` has one element per
    /// server. Each added server brings one group, while there are free IDs.
    pub(crate) fn extend_servers(&mut self, failure_domains: &[Option<String>]) {
        for (server, name) in (0..=u8::MAX).map(MetadataServerId).zip(failure_domains) {
            match self.failure_domains.get_mut(server.to_index()) {
                Some(Some(_)) => {}
                Some(unknown) => unknown.clone_from(name),
                None => {
                    self.servers.push(ServerState::Active);
                    self.failure_domains.push(name.clone());
                    if self.groups.len() < MAX_SHARD_COUNT {
                        self.groups.push(GroupEntry::new(server));
                    }
                }
            }
        }
        if self.sequence == 0 {
            self.voters = list_first_voters(self.servers.len());
        }
    }

    /// Adds a group on the active server that should lead the fewest.
    fn add_group(&mut self) {
        let count_groups = |server: &MetadataServerId| {
            self.groups.iter().filter(|entry| entry.targets[0] == *server).count()
        };
        let server = self.iterate_active_servers().min_by_key(count_groups);
        self.groups.push(GroupEntry::new(server.expect("a cluster has an active server")));
    }

    pub(crate) fn accepts_change(&self, change: &MapChange) -> bool {
        match change {
            MapChange::Entry { group, entry } => {
                self.get_entry(*group).is_some_and(|current| entry.version == current.version + 1)
            }
            MapChange::Voters { version, .. } => *version == self.voter_version + 1,
            MapChange::ReplicaCount { version, .. }
            | MapChange::FailureDomain { version, .. }
            | MapChange::GroupCount { version, .. } => *version == self.policy_version + 1,
            MapChange::ServerState { version, server, .. } => {
                *version == self.policy_version + 1 && server.to_index() < self.servers.len()
            }
            MapChange::Extension { failure_domains } => self.is_extended_by(failure_domains),
            MapChange::ActiveVersion(version) => *version > self.active_version,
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
                if replica_count < self.replica_count {
                    for entry in &mut self.groups {
                        entry.version += 1;
                        entry.pending_verification = Some(entry.version);
                    }
                } else if self.replica_count <= 2 {
                    // These begin to need watermarks, which must cover all commits of a version.
                    let entries = self.groups.iter_mut().filter(|entry| entry.members.len() == 2);
                    entries.for_each(|entry| entry.version += 1);
                }
                self.replica_count = replica_count;
            }
            MapChange::ServerState { version, server, state } => {
                self.policy_version = version;
                self.servers[server.to_index()] = state;
            }
            MapChange::FailureDomain { version, servers, name } => {
                self.policy_version = version;
                for server in (servers & MetadataServerSet::from_count(self.servers.len())).iter() {
                    self.failure_domains[server.to_index()] = Some(name.clone());
                }
            }
            MapChange::GroupCount { version, group_count } => {
                self.policy_version = version;
                (self.groups.len()..group_count).for_each(|_| self.add_group());
            }
            MapChange::Extension { failure_domains } => self.extend_servers(&failure_domains),
            MapChange::ActiveVersion(version) => self.active_version = version,
        }
    }
}
