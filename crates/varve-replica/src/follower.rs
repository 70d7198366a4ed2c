//! Receives a leader's log, and remembers how long the leases that it has acknowledged can last.

use std::time::Duration;

use varve_proto::{LeaderEpoch, LogPosition, MetadataServerId, MonotonicTime};

use crate::environment::Environment;
use crate::log::ReplicaLog;
use crate::message::{Append, Body, FollowerMessage};
use crate::{Batch, GroupId, Member, Write};

/// What the latest `Append` of the current leader established.
#[derive(Clone, Copy)]
struct Progress {
    /// The log equals the leader's up to here.
    matched_position: LogPosition,
    leader_durable_position: LogPosition,
    send_time: u64,
}

impl Progress {
    fn get_acknowledged_position(self, log: &ReplicaLog) -> LogPosition {
        self.matched_position.min(log.get_synced_position())
    }
}

pub(crate) struct Follower {
    group: GroupId,
    /// The highest epoch that this replica knows of.
    epoch: LeaderEpoch,
    /// That epoch's leader, once it has sent a message.
    leader: Option<MetadataServerId>,
    progress: Option<Progress>,
    /// When every lease has ended that this replica or an earlier incarnation acknowledged or held.
    lease_wait_end: MonotonicTime,
    lease_wait: Duration,
}

impl Follower {
    pub(crate) fn new(group: GroupId, epoch: LeaderEpoch, environment: &Environment) -> Self {
        Self {
            group,
            epoch,
            leader: None,
            progress: None,
            lease_wait_end: environment.now,
            lease_wait: environment.settings.get_lease_wait(),
        }
    }

    pub(crate) fn get_epoch(&self) -> LeaderEpoch {
        self.epoch
    }

    pub(crate) fn raise_epoch(&mut self, epoch: LeaderEpoch) {
        if epoch > self.epoch {
            self.epoch = epoch;
            self.leader = None;
            self.reset_progress();
        }
    }

    pub(crate) fn reset_progress(&mut self) {
        self.progress = None;
    }

    /// Returns whether `leader` is the newest one that this replica knows of.
    pub(crate) fn accept_leader(&mut self, leader: MetadataServerId, epoch: LeaderEpoch) -> bool {
        if epoch < self.epoch {
            return false;
        }
        self.raise_epoch(epoch);
        self.leader = Some(leader);
        true
    }

    pub(crate) fn get_lease_wait_end(&self) -> MonotonicTime {
        self.lease_wait_end
    }

    pub(crate) fn set_lease_wait_end(&mut self, end: MonotonicTime) {
        self.lease_wait_end = end;
    }

    /// Allows for a lease that started at `now`.
    pub(crate) fn extend_lease_wait(&mut self, now: MonotonicTime) {
        self.lease_wait_end = now + self.lease_wait;
    }

    /// `log` is `None` if the replica needs a full copy.
    pub(crate) fn handle_append(
        &mut self,
        append: Append,
        member: Member,
        log: Option<&mut ReplicaLog>,
        environment: &mut Environment,
    ) {
        let Append { previous, batch, durable_position, send_time } = append;
        let Some(log) = log.filter(|log| log.contains_point(previous)) else {
            return self.send_message(member, FollowerMessage::Reject, environment);
        };
        let batch = batch.map(|(epoch, bytes)| Batch { epoch, position: previous.position, bytes });
        let matched_position = batch.as_ref().map_or(previous, Batch::get_end).position;
        let missing_part = batch.and_then(|batch| log.find_missing_part(batch));
        // Only after a forced recovery can a leader contradict durable bytes.
        if missing_part.as_ref().is_some_and(|part| part.position < log.get_durable_position()) {
            return self.send_message(member, FollowerMessage::Reject, environment);
        }
        self.extend_lease_wait(environment.now);
        self.progress = Some(Progress {
            matched_position,
            leader_durable_position: durable_position,
            send_time,
        });
        match missing_part {
            Some(batch) => {
                let write = Write::Append { group: self.group, batch: batch.clone() };
                log.append_batch(batch, environment.start_write(write));
            }
            None => self.send_acknowledgement(member, log, environment),
        }
    }

    /// Returns the position that an acknowledgement would have now.
    pub(crate) fn get_acknowledged_position(&self, log: &ReplicaLog) -> Option<LogPosition> {
        self.progress.map(|progress| progress.get_acknowledged_position(log))
    }

    pub(crate) fn send_acknowledgement(
        &self,
        member: Member,
        log: &mut ReplicaLog,
        environment: &mut Environment,
    ) {
        let Some(progress) = self.progress else { return };
        let position = progress.get_acknowledged_position(log);
        log.raise_durable_position(position.min(progress.leader_durable_position));
        let message = FollowerMessage::Acknowledge { position, send_time: progress.send_time };
        self.send_message(member, message, environment);
    }

    pub(crate) fn send_message(
        &self,
        member: Member,
        message: FollowerMessage,
        environment: &mut Environment,
    ) {
        if let Some(leader) = self.leader {
            let Self { group, epoch, .. } = *self;
            let incarnation = member.incarnation;
            environment
                .send_message(leader, Body::FromFollower { group, epoch, incarnation, message });
        }
    }
}
