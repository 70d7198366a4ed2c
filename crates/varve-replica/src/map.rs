//! The cluster map, and the changes that servers propose for it.

use std::fmt;

use serde::{Deserialize, Serialize};
use varve_proto::{HostId, LeaderHint, MIN_REPLICATED_SERVER_COUNT};

use crate::{Config, MAX_VOTER_COUNT};

/// Counts a group's leaders. Epoch 0 is the time before the first takeover.
pub type Epoch = u64;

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
    pub host: HostId,
    pub incarnation: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupEntry {
    /// Raised by each change of this entry.
    pub version: u64,
    pub epoch: Epoch,
    /// Always one of `members`.
    pub leader: HostId,
    /// The in-sync set.
    pub members: Vec<Member>,
    /// The servers that should hold replicas. The first should lead.
    pub targets: Vec<HostId>,
    /// Whether `members` has ever had more than one element.
    pub was_replicated: bool,
    /// The epoch of the latest forced recovery, which may have lost durable records, or 0.
    pub recovery_epoch: Epoch,
}

impl GroupEntry {
    fn new(first_leader: HostId) -> Self {
        Self {
            version: 0,
            epoch: 0,
            leader: first_leader,
            members: vec![Member { host: first_leader, incarnation: 0 }],
            targets: vec![first_leader],
            was_replicated: false,
            recovery_epoch: 0,
        }
    }

    pub fn has_member(&self, host: HostId) -> bool {
        self.members.iter().any(|member| member.host == host)
    }

    /// Returns whether `host` holds a replica or should obtain one.
    pub fn involves_host(&self, host: HostId) -> bool {
        self.has_member(host) || self.targets.contains(&host)
    }

    /// Returns the targets and then the other members, which is the order of preference to lead.
    pub fn iterate_hosts(&self) -> impl Iterator<Item = HostId> {
        let member_hosts = self.members.iter().map(|member| member.host);
        self.targets.iter().copied().chain(member_hosts.filter(|host| !self.targets.contains(host)))
    }

    /// Returns an equal entry with the next version, from which a proposal is built.
    pub(crate) fn create_successor(&self) -> Self {
        Self { version: self.version + 1, ..self.clone() }
    }

    /// Adds `member`, which replaces any other incarnation on its server.
    pub(crate) fn insert_member(&mut self, member: Member) {
        self.members.retain(|other| other.host != member.host);
        self.members.push(member);
        self.was_replicated |= self.members.len() > 1;
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum HostState {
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
    pub voters: Vec<HostId>,
    /// During a joint configuration, a quorum also needs a majority of these.
    pub next_voters: Option<Vec<HostId>>,
    pub(crate) voter_version: u64,
    pub replica_count: usize,
    pub hosts: Vec<HostState>,
    /// Raised when an operator changes `replica_count` or `hosts`.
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
        next_voters: Option<Vec<HostId>>,
    },
    ReplicaCount {
        version: u64,
        replica_count: usize,
    },
    HostState {
        version: u64,
        host: HostId,
        state: HostState,
    },
    /// Appends the servers and groups that the map lacks.
    Extension {
        host_count: usize,
        first_leaders: Vec<HostId>,
    },
}

/// Returns how many of `host_count` servers vote. An even count makes majorities share two voters.
pub(crate) fn get_voter_count(host_count: usize) -> usize {
    if host_count < MIN_REPLICATED_SERVER_COUNT {
        host_count
    } else {
        (host_count - host_count % 2).min(MAX_VOTER_COUNT)
    }
}

impl ClusterMap {
    pub(crate) fn create_initial(config: &Config) -> Self {
        let voter_count = get_voter_count(config.initial_host_count);
        Self {
            sequence: 0,
            voters: (0..).map(HostId).take(voter_count).collect(),
            next_voters: None,
            voter_version: 0,
            replica_count: config.replica_count,
            hosts: vec![HostState::Active; config.host_count],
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
        entries.map(|entry| LeaderHint { host: entry.leader, epoch: entry.epoch }).collect()
    }

    pub fn iterate_groups(&self) -> impl Iterator<Item = (GroupId, &GroupEntry)> {
        (0..=u16::MAX).map(GroupId).zip(&self.groups)
    }

    pub fn iterate_hosts(&self) -> impl Iterator<Item = (HostId, HostState)> {
        (0..=u8::MAX).map(HostId).zip(self.hosts.iter().copied())
    }

    pub fn iterate_active_hosts(&self) -> impl Iterator<Item = HostId> {
        self.iterate_hosts().filter(|(_, state)| *state == HostState::Active).map(|(host, _)| host)
    }

    /// Returns the voters of both configurations. A server that is in both occurs twice.
    pub fn iterate_voters(&self) -> impl Iterator<Item = HostId> {
        self.voters.iter().chain(self.next_voters.iter().flatten()).copied()
    }

    /// Returns whether `host` is a voter, a member or a target.
    pub fn involves_host(&self, host: HostId) -> bool {
        self.iterate_voters().any(|voter| voter == host)
            || self.groups.iter().any(|entry| entry.involves_host(host))
    }

    /// Returns whether the servers for which `is_included` holds are a quorum.
    pub fn has_quorum(&self, is_included: impl Fn(HostId) -> bool) -> bool {
        let has_majority = |voters: &Vec<HostId>| {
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
            MapChange::HostState { version, host, .. } => {
                *version == self.policy_version + 1 && host.to_index() < self.hosts.len()
            }
            MapChange::Extension { host_count, first_leaders } => {
                *host_count > self.hosts.len() || first_leaders.len() > self.groups.len()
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
            MapChange::HostState { version, host, state } => {
                self.policy_version = version;
                self.hosts[host.to_index()] = state;
            }
            MapChange::Extension { host_count, first_leaders } => {
                self.hosts.resize(host_count.max(self.hosts.len()), HostState::Active);
                let added_leaders = first_leaders.into_iter().skip(self.groups.len());
                self.groups.extend(added_leaders.map(GroupEntry::new));
            }
        }
    }
}
