//! Ships a leader's log to one follower.

use varve_proto::{HostId, LogPosition};

use crate::environment::Environment;
use crate::log::{LogSummary, ReplicaLog};
use crate::message::{Append, Body, LeaderMessage};
use crate::{Batch, Epoch, GroupId, LogPoint};

struct Progress {
    /// The follower has been sent the log up to here.
    sent: LogPoint,
    acknowledged_position: LogPosition,
}

pub(super) struct Stream {
    group: GroupId,
    epoch: Epoch,
    follower: HostId,
    /// `None` while the leader probes for the follower's log.
    progress: Option<Progress>,
}

impl Stream {
    pub(super) fn new(group: GroupId, epoch: Epoch, follower: HostId) -> Self {
        Self { group, epoch, follower, progress: None }
    }

    pub(super) fn send_message(&self, message: LeaderMessage, environment: &mut Environment) {
        let body = Body::FromLeader { group: self.group, epoch: self.epoch, message };
        environment.send_message(self.follower, body);
    }

    pub(super) fn restart_probing(&mut self) {
        self.progress = None;
    }

    pub(super) fn get_acknowledged_position(&self) -> Option<LogPosition> {
        self.progress.as_ref().map(|progress| progress.acknowledged_position)
    }

    pub(super) fn send_heartbeat(&self, log: &ReplicaLog, environment: &mut Environment) {
        match &self.progress {
            Some(progress) => self.send_append(progress.sent, None, log, environment),
            None => self.send_message(LeaderMessage::Probe, environment),
        }
    }

    fn send_append(
        &self,
        previous: LogPoint,
        batch: Option<Batch>,
        log: &ReplicaLog,
        environment: &mut Environment,
    ) {
        let append = Append {
            previous,
            batch: batch.map(|batch| (batch.epoch, batch.bytes)),
            durable_position: log.get_durable_position(),
            send_time: environment.now.0,
        };
        self.send_message(LeaderMessage::Append(append), environment);
    }

    /// Sends the batches that the follower lacks, as far as the window allows.
    pub(super) fn send_batches(&mut self, log: &ReplicaLog, environment: &mut Environment) {
        // The log may have been trimmed past a follower that is not a member.
        self.progress.take_if(|progress| !log.contains_point(progress.sent));
        while let Some(progress) = &mut self.progress
            && progress.sent.position.0
                < progress.acknowledged_position.0 + environment.settings.window_bytes
            && let Some(batch) = log.iterate_batches(progress.sent.position).next()
        {
            let previous = std::mem::replace(&mut progress.sent, batch.get_end());
            self.send_append(previous, Some(batch), log, environment);
        }
    }

    pub(super) fn handle_summary(
        &mut self,
        incarnation: u64,
        summary: Option<LogSummary>,
        log: &ReplicaLog,
        environment: &mut Environment,
    ) {
        if self.progress.is_some() {
            return;
        }
        let common_position = summary.as_ref().and_then(|other| log.find_common_position(other));
        match common_position.and_then(|position| log.get_point(position)) {
            Some(sent) => {
                self.progress = Some(Progress { sent, acknowledged_position: sent.position });
                self.send_batches(log, environment);
                self.send_heartbeat(log, environment);
            }
            None => {
                self.send_message(LeaderMessage::FetchCopy { incarnation, summary }, environment);
            }
        }
    }

    pub(super) fn handle_acknowledgement(
        &mut self,
        position: LogPosition,
        log: &ReplicaLog,
        environment: &mut Environment,
    ) {
        if let Some(progress) = &mut self.progress {
            progress.acknowledged_position = progress.acknowledged_position.max(position);
            self.send_batches(log, environment);
        }
    }
}
