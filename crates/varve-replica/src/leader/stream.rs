//! Ships a leader's log to one follower.

use std::time::Duration;

use varve_proto::{LeaderEpoch, LogPosition, MetadataServerId};

use crate::archive::BatchLocation;
use crate::environment::Environment;
use crate::log::{LogSummary, ReplicaLog};
use crate::message::{Append, Body, LeaderMessage};
use crate::{Batch, Effect, GroupId, LogPoint, SegmentId};

/// A catch-up shares its connection with heartbeats and votes. A backlog that delayed them by
/// their timeouts would cut the two servers off from each other for as long as it lasts.
const MAX_CATCH_UP_DELAY: Duration = Duration::from_millis(100);
const MIN_CATCH_UP_WINDOW_BYTES: u64 = 128 << 10;

/// Grows the window while acknowledgements are prompt, and halves it per round trip otherwise.
fn adjust_catch_up_window(window_bytes: u64, acknowledged_bytes: u64, delay: Duration) -> u64 {
    if delay <= MAX_CATCH_UP_DELAY {
        window_bytes + acknowledged_bytes
    } else {
        window_bytes.saturating_sub(acknowledged_bytes / 2).max(MIN_CATCH_UP_WINDOW_BYTES)
    }
}

struct Progress {
    /// The follower has been sent the log up to here.
    sent: LogPoint,
    acknowledged_position: LogPosition,
    /// The segment of the archive that has the next batch. It is empty while the driver reads it.
    segment: Option<(SegmentId, Vec<Batch>)>,
}

impl Progress {
    /// Returns `None` at the end of the log, and while the batch is being read from the disk.
    fn fetch_next_batch(
        &mut self,
        log: &ReplicaLog,
        environment: &mut Environment,
    ) -> Option<Batch> {
        let position = self.sent.position;
        let batches = match log.archive.locate_batch(position) {
            None => {
                self.segment = None;
                return log.iterate_batches(position).next();
            }
            Some(BatchLocation::Memory(batches)) => batches,
            Some(BatchLocation::Disk(id)) => {
                self.segment.take_if(|(current_id, _)| *current_id != id);
                let (_, batches) = self.segment.get_or_insert_with(|| {
                    environment.effects.push_back(Effect::ReadSegment(id));
                    (id, Vec::new())
                });
                &batches[..]
            }
        };
        let index = batches.partition_point(|batch| batch.get_end().position <= position);
        batches.get(index).map(|batch| batch.slice_from(position))
    }
}

pub(super) struct Stream {
    group: GroupId,
    epoch: LeaderEpoch,
    follower: MetadataServerId,
    /// `None` while the leader probes for the follower's log.
    progress: Option<Progress>,
    /// `None` while the follower is a member.
    catch_up_window_bytes: Option<u64>,
}

impl Stream {
    pub(super) fn new(group: GroupId, epoch: LeaderEpoch, follower: MetadataServerId) -> Self {
        Self { group, epoch, follower, progress: None, catch_up_window_bytes: None }
    }

    pub(super) fn set_member(&mut self, is_member: bool) {
        let window_bytes = self.catch_up_window_bytes.unwrap_or(MIN_CATCH_UP_WINDOW_BYTES);
        self.catch_up_window_bytes = (!is_member).then_some(window_bytes);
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
            None => {
                let recovery_epoch =
                    environment.map.groups[usize::from(self.group.0)].recovery_epoch;
                self.send_message(LeaderMessage::Probe { recovery_epoch }, environment);
            }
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
        self.progress.take_if(|progress| {
            !log.contains_point(progress.sent) && !log.archive.continues_point(progress.sent)
        });
        let window_bytes =
            environment.settings.window_bytes.min(self.catch_up_window_bytes.unwrap_or(u64::MAX));
        while let Some(progress) = &mut self.progress
            && progress.sent.position.0 < progress.acknowledged_position.0 + window_bytes
            && let Some(batch) = progress.fetch_next_batch(log, environment)
        {
            let previous = std::mem::replace(&mut progress.sent, batch.get_end());
            self.send_append(previous, Some(batch), log, environment);
        }
    }

    /// `batches` is empty if the segment was unreadable, and has left the archive.
    pub(super) fn handle_segment(
        &mut self,
        id: SegmentId,
        batches: &[Batch],
        log: &ReplicaLog,
        environment: &mut Environment,
    ) {
        if let Some(Progress { segment: Some(segment), .. }) = &mut self.progress
            && segment.0 == id
        {
            segment.1 = batches.to_vec();
            self.send_batches(log, environment);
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
        match summary.as_ref().and_then(|other| log.find_common_point(other)) {
            Some(sent) => {
                self.progress =
                    Some(Progress { sent, acknowledged_position: sent.position, segment: None });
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
        delay: Duration,
        log: &ReplicaLog,
        environment: &mut Environment,
    ) {
        if let Some(progress) = &mut self.progress {
            let acknowledged_bytes = position.0.saturating_sub(progress.acknowledged_position.0);
            if let Some(window_bytes) = &mut self.catch_up_window_bytes {
                *window_bytes = adjust_catch_up_window(*window_bytes, acknowledged_bytes, delay)
                    .min(environment.settings.window_bytes);
            }
            progress.acknowledged_position = progress.acknowledged_position.max(position);
            self.send_batches(log, environment);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn catch_up_window_follows_the_rate_of_the_link() {
        for bytes_per_second in [1e6, 2e7, 1e9] {
            let mut window_bytes = MIN_CATCH_UP_WINDOW_BYTES;
            let mut delay = Duration::ZERO;
            for _ in 0..100 {
                delay = Duration::from_secs_f64(window_bytes as f64 / bytes_per_second);
                assert!(delay <= MAX_CATCH_UP_DELAY * 2, "{delay:?} at {bytes_per_second}");
                window_bytes = adjust_catch_up_window(window_bytes, window_bytes, delay);
            }
            assert!(delay >= MAX_CATCH_UP_DELAY / 2, "{delay:?} at {bytes_per_second}");
        }
    }
}
