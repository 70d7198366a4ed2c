//! The followers that a leader waits for, and the changes that it proposes to the in-sync set.
//!
//! Invariant: the leader waits for every follower that is a member, or can still become one through
//! a proposal on the entry's current version.

use std::collections::BTreeMap;
use std::time::Duration;

use varve_proto::{LogPosition, MetadataServerId, MetadataServerSet, MonotonicTime};

use super::awaited_follower::{AwaitedFollower, Condition, Stage, TimedPosition};
use crate::environment::Environment;
use crate::evacuation::EVACUATION_CAUSE;
use crate::log::ReplicaLog;
use crate::map::format_servers;
use crate::{GroupEntry, GroupId, Member, StoreCondition};

/// The `removal_condition` of a healthy follower that has been replaced because it is evacuated.
const EVACUATED: Condition = Condition::Impaired(EVACUATION_CAUSE);

pub(super) struct InSyncSet {
    lease_term: Duration,
    group: GroupId,
    followers: Vec<AwaitedFollower>,
    /// For servers that lagged, the time before which they do not rejoin.
    rejoin_times: BTreeMap<MetadataServerId, MonotonicTime>,
}

impl InSyncSet {
    pub(super) fn new(group: GroupId, lease_term: Duration) -> Self {
        Self { lease_term, group, followers: Vec::new(), rejoin_times: BTreeMap::new() }
    }

    /// Adopts a new version of the entry, on which no earlier proposal can succeed.
    pub(super) fn apply_entry(&mut self, entry: &GroupEntry, environment: &mut Environment) {
        self.log_changes(entry, environment);
        self.followers.retain_mut(|follower| {
            match follower.stage {
                _ if entry.members.contains(&follower.member) => follower.stage = Stage::Listed,
                Stage::Listed => return false,
                Stage::Proposed => follower.stage = Stage::Ready,
                Stage::Joining(_) | Stage::Ready => {}
            }
            true
        });
        for &member in entry.members.iter().filter(|member| member.server != environment.server) {
            if !self.is_awaited(member) {
                self.followers.push(AwaitedFollower::new(member, Stage::Listed, environment.now));
            }
        }
    }

    fn log_changes(&self, entry: &GroupEntry, environment: &mut Environment) {
        let mut changes = Vec::new();
        let mut has_loss = false;
        for follower in &self.followers {
            let AwaitedFollower { member: Member { server, .. }, removal_condition, .. } =
                *follower;
            if follower.is_listed() && !entry.has_member(server) {
                changes.push(format!("server {server} has left, because {removal_condition}"));
                has_loss |= ![Condition::Healthy, EVACUATED].contains(&removal_condition);
            } else if !follower.is_listed() && entry.members.contains(&follower.member) {
                changes.push(format!("server {server} has caught up"));
            }
        }
        if !changes.is_empty() {
            let text = format!(
                "shard {} has {} of {} copies, on servers {}: {}",
                self.group,
                entry.members.len(),
                environment.map.replica_count,
                format_servers(entry.members.iter().map(|member| member.server)),
                changes.join("; ")
            );
            environment.log_event(has_loss, text);
        }
    }

    /// Returns whether the leader is the only member that has not restarted.
    fn lacks_second_copy(&self) -> bool {
        self.iterate_listed().all(|follower| follower.is_restarted)
    }

    pub(super) fn iterate_awaited(&self) -> impl Iterator<Item = Member> {
        self.followers.iter().map(|follower| follower.member)
    }

    fn is_awaited(&self, member: Member) -> bool {
        self.followers.iter().any(|follower| follower.member == member)
    }

    /// Returns the position through which the leader and all its followers have synced the log.
    pub(super) fn get_common_position(&self, log: &ReplicaLog) -> LogPosition {
        let positions = self.followers.iter().map(|follower| follower.acknowledged_position);
        positions.fold(log.get_synced_position(), LogPosition::min)
    }

    pub(super) fn get_lease_deadline(&self, now: MonotonicTime) -> MonotonicTime {
        let deadlines = self.followers.iter().map(|follower| follower.lease_deadline);
        deadlines.min().unwrap_or(now + self.lease_term)
    }

    pub(super) fn record_incarnation(&mut self, sender: Member) {
        for follower in &mut self.followers {
            if follower.member.server == sender.server {
                follower.is_restarted = follower.member != sender;
            }
        }
    }

    /// Records that the replica on `server` cannot catch up from the log.
    pub(super) fn record_copy_request(&mut self, server: MetadataServerId) {
        for follower in &mut self.followers {
            follower.needs_copy |= follower.member.server == server && follower.is_restarted;
        }
    }

    /// Returns whether `sender` has become ready to be proposed.
    pub(super) fn record_acknowledgement(
        &mut self,
        sender: Member,
        position: LogPosition,
        send_time: MonotonicTime,
        now: MonotonicTime,
    ) -> bool {
        let Some(follower) = self.followers.iter_mut().find(|other| other.member == sender) else {
            return false;
        };
        follower.record_acknowledgement(position, now);
        follower.lease_deadline = follower.lease_deadline.max(send_time + self.lease_term);
        let is_ready = matches!(follower.stage, Stage::Joining(required)
            if position >= required.position && send_time >= required.time);
        if is_ready {
            follower.stage = Stage::Ready;
        }
        is_ready
    }

    /// Starts to wait for `member`, which has acknowledged `position`. Returns whether it did.
    pub(super) fn start_join(
        &mut self,
        member: Member,
        position: LogPosition,
        log: &ReplicaLog,
        environment: &Environment,
    ) -> bool {
        let Environment { now, ref health, .. } = *environment;
        let server = member.server;
        // A slow second copy is better than none, and a leader that yields needs a successor.
        let is_acceptable = || {
            health.is_stable(server, now)
                || (health.is_yielding() && health.is_usable(server))
                || (self.lacks_second_copy() && !health.is_server_stopping(server))
        };
        let is_dispensable = || {
            let entry = &environment.map.groups[usize::from(self.group.0)];
            environment.evacuations.is_evacuated(server)
                && self.has_full_replacement(entry, Duration::ZERO, environment)
        };
        if self.is_awaited(member)
            || is_dispensable()
            || !is_acceptable()
            || self.rejoin_times.get(&server).is_some_and(|time| now < *time)
        {
            return false;
        }
        let required = TimedPosition { position: log.get_end().position, time: now };
        let mut follower = AwaitedFollower::new(member, Stage::Joining(required), now);
        follower.acknowledged_position = position;
        // Safe because `Stage::Ready` requires the acknowledgement of a `send_time` from `now` on.
        follower.lease_deadline = now + self.lease_term;
        self.followers.push(follower);
        true
    }

    /// Returns whether `entry` has its full count of healthy and intact targets in the set without the
    /// evacuated servers. A follower counts once it has been awaited for `min_wait_time`.
    fn has_full_replacement(
        &self,
        entry: &GroupEntry,
        min_wait_time: Duration,
        environment: &Environment,
    ) -> bool {
        let followers = self.iterate_listed().filter(|follower| {
            environment.now - follower.wait_start_time >= min_wait_time
                && follower.get_condition(self.group, environment) == Condition::Healthy
        });
        let servers = followers.map(|follower| follower.member.server).chain([environment.server]);
        let replacements = servers.filter(|&server| {
            entry.targets.contains(&server)
                && !environment.evacuations.is_evacuated(server)
                && environment.storage.get_condition(server, self.group) == StoreCondition::Intact
        });
        environment.evacuations.is_full_replacement(
            &Vec::from_iter(replacements),
            &entry.targets,
            &environment.map,
        )
    }

    /// Returns the worst condition in which a follower can become a member.
    fn get_join_limit(&self) -> Condition {
        if self.lacks_second_copy() { Condition::Lagging } else { Condition::Healthy }
    }

    /// Measures lag, and stops waiting for the joining followers that fail before their proposal.
    pub(super) fn check_followers(
        &mut self,
        log: &ReplicaLog,
        has_start_record: bool,
        environment: &Environment,
    ) {
        let Environment { now, ref settings, .. } = *environment;
        for follower in &mut self.followers {
            if !has_start_record {
                follower.restart_timeouts(now);
            } else if !follower.is_restarted {
                let position = log.get_synced_position();
                follower.record_synced_position(TimedPosition { position, time: now });
                if follower.is_slow(environment) {
                    let rejoin_time = now + settings.stabilization_delay;
                    self.rejoin_times.insert(follower.member.server, rejoin_time);
                }
            }
        }
        let join_limit = self.get_join_limit();
        self.followers.retain(|follower| {
            matches!(follower.stage, Stage::Proposed | Stage::Listed)
                || follower.get_condition(self.group, environment) <= join_limit
        });
    }

    pub(super) fn has_stalled_connection(&self, environment: &Environment) -> bool {
        self.iterate_listed().any(|follower| follower.has_stalled_connection(environment))
    }

    /// Returns for how long `server` has been awaited, if it is a healthy member that can take over.
    pub(super) fn get_membership_time(
        &self,
        server: MetadataServerId,
        environment: &Environment,
    ) -> Option<Duration> {
        let follower = self.iterate_listed().find(|follower| follower.member.server == server)?;
        let is_healthy = follower.lease_deadline > environment.now
            && follower.get_condition(self.group, environment) == Condition::Healthy;
        is_healthy.then(|| environment.now - follower.wait_start_time)
    }

    /// Returns whether the member on `server` yields like this leader, but unlike it has a link to a
    /// target that does not. It can then add that target, and hand over to it.
    pub(super) fn is_intermediate_leader(
        &self,
        server: MetadataServerId,
        entry: &GroupEntry,
        environment: &Environment,
    ) -> bool {
        let connectivity = &environment.connectivity;
        let is_responsive = |follower: &AwaitedFollower| {
            follower.member.server == server
                && follower.lease_deadline > environment.now
                && matches!(follower.get_condition(self.group, environment), Condition::Impaired(_))
        };
        let reaches_successor = |member| {
            let servers: MetadataServerSet = entry.iterate_servers().collect();
            connectivity.has_link_to_any(member, servers - connectivity.list_yielding_servers())
        };
        environment.health.is_yielding()
            && environment.health.is_server_yielding(server)
            && self.iterate_listed().any(is_responsive)
            && !reaches_successor(environment.server)
            && reaches_successor(server)
    }

    fn iterate_listed(&self) -> impl Iterator<Item = &AwaitedFollower> {
        self.followers.iter().filter(|follower| follower.is_listed())
    }

    /// Returns the entry with the ready followers and, if `may_remove`, without the failed ones.
    pub(super) fn create_proposal(
        &mut self,
        entry: &GroupEntry,
        may_remove: bool,
        environment: &Environment,
    ) -> Option<GroupEntry> {
        let mut proposal = entry.create_successor();
        let mut has_join = false;
        let join_limit = self.get_join_limit();
        for follower in &mut self.followers {
            if matches!(follower.stage, Stage::Ready | Stage::Proposed) {
                // Without a follower that has failed since, the proposal just raises the version.
                has_join = true;
                if follower.get_condition(self.group, environment) <= join_limit {
                    follower.stage = Stage::Proposed;
                    proposal.insert_member(follower.member);
                }
            }
        }
        if may_remove {
            self.remove_members(&mut proposal, environment);
        }
        // The targets that were ready first have won, so the other copies can be cancelled.
        let is_member = |server: &MetadataServerId| proposal.has_member(*server);
        let ready_targets = Vec::from_iter(proposal.targets.iter().copied().filter(is_member));
        // During an evacuation, only the map proposer removes targets.
        if ready_targets.len() == environment.map.replica_count
            && entry.targets.iter().all(|&it| environment.evacuations.get_stage(it).is_none())
            && entry.pending_verification.is_none()
        {
            proposal.targets = ready_targets;
        }
        (has_join || proposal.members != entry.members).then_some(proposal)
    }

    fn remove_members(&mut self, proposal: &mut GroupEntry, environment: &Environment) {
        // A substitute's disk counts as empty until it has recorded its membership.
        let is_replaced = self.has_full_replacement(proposal, self.lease_term, environment);
        let is_dispensable = |server| is_replaced && environment.evacuations.is_evacuated(server);
        let has_all_targets = proposal.targets.iter().all(|&server| {
            server == environment.server
                || is_dispensable(server)
                || self.get_membership_time(server, environment).is_some()
        });
        for index in 0..self.followers.len() {
            let follower = &self.followers[index];
            let mut condition = follower.get_condition(self.group, environment);
            let is_removed = match condition {
                _ if !follower.is_listed() => false,
                // It needs no verification, because a target keeps its store and can rejoin.
                Condition::Healthy
                    if is_dispensable(follower.member.server)
                        && proposal.targets.contains(&follower.member.server) =>
                {
                    condition = EVACUATED;
                    true
                }
                Condition::Failed(_) => true,
                Condition::Healthy => {
                    has_all_targets
                        && proposal.pending_verification.is_none()
                        && !proposal.targets.contains(&follower.member.server)
                }
                _ => self.followers.iter().any(|other| {
                    other.member != follower.member
                        && proposal.members.contains(&other.member)
                        && follower.is_dispensable_beside(other, self.group, environment)
                }),
            };
            if is_removed {
                proposal.members.retain(|member| *member != follower.member);
                self.followers[index].removal_condition = condition;
            }
        }
    }
}
