//! A receiver's part: holds one shard's early frames until their batches are durable.

use std::collections::VecDeque;
use std::sync::Arc;

use smallvec::SmallVec;
use varve_proto::MetadataServerId;
use varve_replica::SyncReport;

use super::{AwaitedSet, LogPrefix, Stamp};
use crate::Leadership;

/// Most frames hold one proof, or one vote with its grants.
type FrameBytes = SmallVec<[u8; 128]>;

struct HeldFrame {
    prefix: LogPrefix,
    /// `None` if the set of its stamp is unknown.
    awaited_set: Option<Arc<AwaitedSet>>,
    destination: Leadership,
    frame: FrameBytes,
}

#[derive(Default)]
pub(crate) struct HeldFrames {
    /// From the shard's current route, in the order of their arrival.
    frames: VecDeque<HeldFrame>,
    /// The latest of the latest leader.
    awaited_set: Arc<AwaitedSet>,
    /// Each server's latest report. It may arrive before the frames that it covers.
    reports: Vec<(MetadataServerId, SyncReport)>,
    /// The latest announcement of a leader.
    announced_prefix: Option<LogPrefix>,
    /// The prefix of the latest frame that was delivered.
    delivered_prefix: Option<LogPrefix>,
}

impl HeldFrames {
    pub(crate) fn push_frame(&mut self, stamp: Stamp, destination: Leadership, frame: &[u8]) {
        let Stamp { prefix, set_version } = stamp;
        let is_known =
            (self.awaited_set.epoch, self.awaited_set.version) == (prefix.epoch, set_version);
        let awaited_set = is_known.then(|| self.awaited_set.clone());
        let frame = SmallVec::from_slice(frame);
        self.frames.push_back(HeldFrame { prefix, awaited_set, destination, frame });
    }

    pub(crate) fn record_awaited_set(&mut self, set: AwaitedSet) {
        if set.epoch >= self.awaited_set.epoch {
            self.awaited_set = Arc::new(set);
        }
    }

    pub(crate) fn record_report(&mut self, server: MetadataServerId, report: SyncReport) {
        match self.reports.iter_mut().find(|(sender, _)| *sender == server) {
            Some((_, latest)) => *latest = report,
            None => self.reports.push((server, report)),
        }
    }

    pub(crate) fn record_announcement(&mut self, durable: LogPrefix) {
        self.announced_prefix = Some(durable);
    }

    fn is_durable(&self, held: &HeldFrame) -> bool {
        let LogPrefix { epoch, position, .. } = held.prefix;
        let members = held.awaited_set.as_ref().map_or(&[][..], |set| &set.members);
        self.announced_prefix.is_some_and(|it| it.epoch == epoch && it.position >= position)
            || !members.is_empty()
                && members.iter().all(|member| {
                    self.reports.iter().any(|(server, report)| {
                        *server == member.server
                            && report.incarnation == member.incarnation
                            && report.epoch == epoch
                            && report.position >= position
                    })
                })
    }

    /// Removes the oldest frame if its batch is durable, and returns it with its destination.
    #[inline]
    pub(crate) fn pop_durable_frame(&mut self) -> Option<(Leadership, FrameBytes)> {
        self.frames.front().filter(|held| self.is_durable(held))?;
        let held = self.frames.pop_front()?;
        self.delivered_prefix = Some(held.prefix);
        Some((held.destination, held.frame))
    }

    /// Drops the frames on the links to the destinations for which `has_ended` holds.
    pub(crate) fn drop_frames(&mut self, has_ended: impl Fn(Leadership) -> bool) {
        self.frames.retain(|held| !has_ended(held.destination));
    }

    pub(crate) fn get_delivered_prefix(&self) -> Option<LogPrefix> {
        self.delivered_prefix
    }
}

#[cfg(test)]
mod tests {
    use varve_proto::{LeaderEpoch, LogPosition, ShardId};
    use varve_replica::Member;

    use super::*;

    const EPOCH: u64 = 5;
    const INCARNATION: u64 = 77;

    fn create_prefix(epoch: u64, position: u8) -> LogPrefix {
        let position = LogPosition(position.into());
        LogPrefix { shard: ShardId(0), epoch: LeaderEpoch(epoch), position }
    }

    /// The frame's only byte is its `position`.
    fn push_frame(held: &mut HeldFrames, position: u8, servers: &[u8]) {
        let members = servers
            .iter()
            .map(|&index| Member { server: MetadataServerId(index), incarnation: INCARNATION });
        let (prefix, version) = (create_prefix(EPOCH, position), position.into());
        held.record_awaited_set(AwaitedSet {
            epoch: prefix.epoch,
            version,
            members: members.collect(),
        });
        push_stamped_frame(held, Stamp { prefix, set_version: version });
    }

    fn push_stamped_frame(held: &mut HeldFrames, stamp: Stamp) {
        let destination = Leadership { shard: ShardId(1), epoch: LeaderEpoch(1) };
        held.push_frame(stamp, destination, &[stamp.prefix.position.0 as u8]);
    }

    fn create_report(position: u8) -> SyncReport {
        let LogPrefix { epoch, position, .. } = create_prefix(EPOCH, position);
        SyncReport { incarnation: INCARNATION, epoch, position }
    }

    fn pop_positions(held: &mut HeldFrames) -> Vec<u8> {
        std::iter::from_fn(|| held.pop_durable_frame()).map(|(_, frame)| frame[0]).collect()
    }

    #[test]
    fn frame_needs_its_position_from_every_member() {
        let mut held = HeldFrames::default();
        held.record_report(MetadataServerId(2), create_report(20));
        push_frame(&mut held, 10, &[0, 1, 2]);
        push_frame(&mut held, 20, &[0, 1, 2]);
        for (server, position, expected) in
            [(0, 20, &[][..]), (3, 20, &[]), (1, 9, &[]), (1, 19, &[10]), (1, 20, &[20])]
        {
            held.record_report(MetadataServerId(server), create_report(position));
            assert_eq!(pop_positions(&mut held), expected, "server {server} at {position}");
        }
    }

    #[test]
    fn report_or_announcement_of_another_epoch_does_not_count() {
        let mut held = HeldFrames::default();
        push_frame(&mut held, 10, &[0]);
        for epoch in [EPOCH - 1, EPOCH + 1] {
            let report = SyncReport { epoch: LeaderEpoch(epoch), ..create_report(99) };
            held.record_report(MetadataServerId(0), report);
            held.record_announcement(create_prefix(epoch, 99));
            assert!(pop_positions(&mut held).is_empty(), "epoch {epoch}");
        }
        held.record_announcement(create_prefix(EPOCH, 10));
        assert_eq!(pop_positions(&mut held), [10]);
    }

    #[test]
    fn frame_whose_set_is_unknown_needs_the_announcement() {
        for (epoch, set_version) in [(EPOCH, 11), (EPOCH + 1, 10)] {
            let mut held = HeldFrames::default();
            push_frame(&mut held, 10, &[0]);
            held.drop_frames(|_| true);
            let prefix = create_prefix(epoch, 20);
            push_stamped_frame(&mut held, Stamp { prefix, set_version });
            held.record_report(
                MetadataServerId(0),
                SyncReport { epoch: prefix.epoch, ..create_report(20) },
            );
            assert!(pop_positions(&mut held).is_empty(), "epoch {epoch}");
            held.record_announcement(prefix);
            assert_eq!(pop_positions(&mut held), [20]);
        }
    }

    #[test]
    fn frame_with_fewer_members_does_not_overtake_an_earlier_one() {
        let mut held = HeldFrames::default();
        push_frame(&mut held, 10, &[0, 1]);
        push_frame(&mut held, 20, &[0]);
        push_frame(&mut held, 30, &[0]);
        held.record_report(MetadataServerId(0), create_report(20));
        assert!(pop_positions(&mut held).is_empty());
        held.record_announcement(create_prefix(EPOCH, 10));
        assert_eq!(pop_positions(&mut held), [10, 20]);
    }
}
