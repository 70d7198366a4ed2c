//! The followers that a leader waits for, and the changes that it proposes to the in-sync set.
//!
//! Invariant: the leader waits for every follower that is a member, or can still become one through
//! a proposal on the entry's current version.

use std::collections::BTreeMap;
use std::time::Duration;

use varve_proto::{LogPosition, MetadataServerId, MonotonicTime};

use crate::environment::Environment;
use crate::log::ReplicaLog;
use crate::{GroupEntry, Member};

/// A position of the leader's log, and a time at which the log had reached it.
#[derive(Clone, Copy)]
struct TimedPosition {
    position: LogPosition,
    time: MonotonicTime,
}

#[derive(Clone, Copy)]
enum Stage {
    /// The follower must acknowledge this position, and a message sent at this time or later.
    Joining(TimedPosition),
    /// It has done so. The leader can still stop waiting for it.
    Ready,
    /// It is in a proposal, so the leader waits for it until the entry's version changes.
    Proposed,
    Listed,
}

struct Follower {
    member: Member,
    stage: Stage,
    acknowledged_position: LogPosition,
    lease_deadline: MonotonicTime,
    wait_start_time: MonotonicTime,
    response_time: MonotonicTime,
    /// A position that the leader has synced and the follower has not.
    lag: Option<TimedPosition>,
    /// Another incarnation has responded from the follower's server.
    is_restarted: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Condition {
    Healthy,
    Slow,
    Dead,
}

impl Follower {
    fn new(member: Member, stage: Stage, now: MonotonicTime) -> Self {
        Self {
            member,
            stage,
            acknowledged_position: LogPosition::default(),
            lease_deadline: MonotonicTime::default(),
            wait_start_time: now,
            response_time: now,
            lag: None,
            is_restarted: false,
        }
    }

    fn is_listed(&self) -> bool {
        matches!(self.stage, Stage::Listed)
    }

    fn get_lag_time(&self, environment: &Environment) -> Duration {
        self.lag.map_or(Duration::ZERO, |lag| environment.measure_wait(lag.time))
    }

    /// A restarted member cannot rejoin before `start_record_time`, so it is not blamed until then.
    fn get_condition(
        &self,
        start_record_time: MonotonicTime,
        environment: &Environment,
    ) -> Condition {
        let Environment { health, settings, .. } = environment;
        let response_time = self.response_time.max(start_record_time);
        let contact_time = response_time.min(health.get_receive_time(self.member.server));
        let lag_time = self.get_lag_time(environment);
        if environment.measure_wait(contact_time) >= settings.failure_timeout
            || lag_time >= settings.hung_follower_timeout
        {
            Condition::Dead
        } else if self.is_restarted
            || lag_time >= settings.failure_timeout
            || health.is_impaired(self.member.server)
        {
            Condition::Slow
        } else {
            Condition::Healthy
        }
    }
}

pub(super) struct InSyncSet {
    lease_term: Duration,
    followers: Vec<Follower>,
    /// When the leader appended the first record of its epoch.
    start_record_time: MonotonicTime,
    /// For servers that lagged, the time before which they do not rejoin.
    rejoin_times: BTreeMap<MetadataServerId, MonotonicTime>,
}

impl InSyncSet {
    pub(super) fn new(lease_term: Duration) -> Self {
        Self {
            lease_term,
            followers: Vec::new(),
            start_record_time: MonotonicTime::NEVER,
            rejoin_times: BTreeMap::new(),
        }
    }

    pub(super) fn set_start_record_time(&mut self, now: MonotonicTime) {
        self.start_record_time = now;
    }

    /// Adopts a new version of the entry, on which no earlier proposal can succeed.
    pub(super) fn apply_entry(&mut self, entry: &GroupEntry, environment: &Environment) {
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
                self.followers.push(Follower::new(member, Stage::Listed, environment.now));
            }
        }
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
        follower.acknowledged_position = follower.acknowledged_position.max(position);
        follower.lease_deadline = follower.lease_deadline.max(send_time + self.lease_term);
        follower.response_time = now;
        follower.lag.take_if(|lag| position >= lag.position);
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
        let now = environment.now;
        if self.is_awaited(member)
            || !environment.health.is_usable(member.server)
            || self.rejoin_times.get(&member.server).is_some_and(|time| now < *time)
        {
            return false;
        }
        let required = TimedPosition { position: log.get_end().position, time: now };
        self.followers.push(Follower {
            acknowledged_position: position,
            // It becomes a member only after it has acknowledged a lease that ends no earlier.
            lease_deadline: now + self.lease_term,
            ..Follower::new(member, Stage::Joining(required), now)
        });
        true
    }

    /// Measures lag, and stops waiting for the joining followers that fail before their proposal.
    pub(super) fn check_followers(&mut self, log: &ReplicaLog, environment: &Environment) {
        let Environment { now, settings, .. } = environment;
        let synced = TimedPosition { position: log.get_synced_position(), time: *now };
        let has_start_record = self.start_record_time <= *now;
        for follower in self.followers.iter_mut().filter(|follower| !follower.is_restarted) {
            if has_start_record && follower.acknowledged_position < synced.position {
                follower.lag.get_or_insert(synced);
            }
            let is_responding = *now - follower.response_time < settings.failure_timeout / 2;
            if is_responding && follower.get_lag_time(environment) >= settings.failure_timeout {
                self.rejoin_times
                    .insert(follower.member.server, *now + settings.stabilization_delay);
            }
        }
        self.followers.retain(|follower| {
            matches!(follower.stage, Stage::Proposed | Stage::Listed)
                || follower.get_condition(self.start_record_time, environment) == Condition::Healthy
        });
    }

    /// Returns for how long `server` has been awaited, if it is a healthy member that can take over.
    pub(super) fn get_membership_time(
        &self,
        server: MetadataServerId,
        environment: &Environment,
    ) -> Option<Duration> {
        let follower = self.iterate_listed().find(|follower| follower.member.server == server)?;
        let is_healthy = follower.lease_deadline > environment.now
            && follower.get_condition(self.start_record_time, environment) == Condition::Healthy;
        is_healthy.then(|| environment.now - follower.wait_start_time)
    }

    fn iterate_listed(&self) -> impl Iterator<Item = &Follower> {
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
        for follower in &mut self.followers {
            if matches!(follower.stage, Stage::Ready | Stage::Proposed) {
                // Without a follower that has failed since, the proposal just raises the version.
                has_join = true;
                if follower.get_condition(self.start_record_time, environment) == Condition::Healthy
                {
                    follower.stage = Stage::Proposed;
                    proposal.insert_member(follower.member);
                }
            }
        }
        if may_remove {
            self.remove_members(&mut proposal, environment);
        }
        (has_join || proposal.members != entry.members).then_some(proposal)
    }

    fn remove_members(&self, proposal: &mut GroupEntry, environment: &Environment) {
        let get_condition =
            |follower: &Follower| follower.get_condition(self.start_record_time, environment);
        let has_all_targets = proposal.targets.iter().all(|&server| {
            server == environment.server || self.get_membership_time(server, environment).is_some()
        });
        for follower in self.iterate_listed() {
            let is_removed = match get_condition(follower) {
                Condition::Dead => true,
                // Slowness never leaves the leader as the only member that has not restarted.
                Condition::Slow => self.followers.iter().any(|other| {
                    other.member != follower.member
                        && proposal.members.contains(&other.member)
                        && !other.is_restarted
                        && get_condition(other) != Condition::Dead
                }),
                Condition::Healthy => {
                    has_all_targets && !proposal.targets.contains(&follower.member.server)
                }
            };
            if is_removed {
                proposal.members.retain(|member| *member != follower.member);
            }
        }
    }
}
