//! A leader's part: stamps early frames, requests the reports, and announces durability.

use std::collections::VecDeque;
use std::time::Duration;

use smallvec::SmallVec;
use varve_proto::{MetadataServerId, MetadataServerSet};

use super::{AwaitedSet, DirectAckMessage, LogPrefix, Stamp, SyncReporter};
use crate::context::Context;
use crate::led_shards::LedShards;
use crate::peer_router::PeerRouter;
use crate::shard::{LinkId, SendMode};
use crate::shard_logs::to_group;
use crate::{HostMessage, Leadership};

/// How long an announcement waits for another frame to share its packet. Its receiver needs it only
/// if a report is lost or late.
const MAX_ANNOUNCEMENT_DELAY: Duration = Duration::from_millis(10);

/// With fewer copies, one or two failures can stop a coordinator whose participants depend on it.
const MIN_TENTATIVE_MEMBER_COUNT: usize = 3;

pub(crate) fn choose_send_mode(leadership: Leadership, context: &Context) -> SendMode {
    let (replicator, group) = (&context.logs.replicator, to_group(leadership.shard));
    let has_follower = replicator.iterate_awaited(group, leadership.epoch).count() > 1;
    let required_count = MIN_TENTATIVE_MEMBER_COUNT.max(replicator.get_map().replica_count);
    if !has_follower || replicator.awaits_watermarks(group) {
        SendMode::Durable
    } else if context
        .find_entry(leadership.shard)
        .is_some_and(|it| it.members.len() >= required_count)
    {
        SendMode::Tentative
    } else {
        SendMode::Early
    }
}

/// Sends a `frame` that depends on `prefix`, which the leader has appended.
#[inline]
pub(crate) fn send_early_frame(
    prefix: LogPrefix,
    link: LinkId,
    frame: &[u8],
    peers: &mut PeerRouter,
    shards: &mut LedShards,
    context: &mut Context,
) {
    let led = shards.get_shard(prefix.shard);
    // Possible after a lapse of the leader lease. No further announcement would follow.
    if prefix.position <= led.durable_position {
        return peers.send_frame(prefix.shard, link, frame, shards, &mut context.queues);
    }
    let Some(receiver) = peers.find_server(link) else { return };
    let sender = &mut led.early_sender;
    if sender.receivers.is_empty() && !sender.update_awaited_set(prefix, context) {
        return;
    }
    sender.receivers.insert(receiver);
    let stamp = Stamp { prefix, set_version: sender.awaited_set.version };
    if !sender.informed_servers.contains(receiver) {
        sender.informed_servers.insert(receiver);
        let set = sender.awaited_set.clone();
        if receiver == context.config.server {
            peers.handle_awaited_set(prefix.shard, set, shards);
        } else {
            HostMessage::DirectAck(DirectAckMessage::AwaitedSet(prefix.shard, set))
                .send_to(receiver, &mut context.queues);
        }
    }
    peers.send_stamped_frame(stamp, link, frame, shards, &mut context.queues);
}

/// The servers that hold the early frames of one leadership.
#[derive(Default)]
pub(crate) struct EarlySender {
    /// Of the frames since the last [`Self::request_reports`].
    receivers: MetadataServerSet,
    awaited_set: AwaitedSet,
    /// The servers that were sent `awaited_set` on their present connections.
    informed_servers: MetadataServerSet,
    /// In the order of their positions.
    unannounced: VecDeque<(LogPrefix, MetadataServerSet)>,
}

impl EarlySender {
    /// Precedes the early frames for `prefix`. Returns false if the replica has stopped leading.
    fn update_awaited_set(&mut self, prefix: LogPrefix, context: &Context) -> bool {
        let awaited = context.logs.replicator.iterate_awaited(to_group(prefix.shard), prefix.epoch);
        let mut members = SmallVec::from_iter(awaited);
        let is_leading = !members.is_empty();
        // The shard is about to stop sending early. Until then, only the announcement counts.
        if context.logs.replicator.awaits_watermarks(to_group(prefix.shard)) {
            members.clear();
        }
        if members != self.awaited_set.members {
            let version = self.awaited_set.version + 1;
            self.awaited_set = AwaitedSet { epoch: prefix.epoch, version, members };
            self.informed_servers = MetadataServerSet::EMPTY;
        }
        is_leading
    }

    pub(crate) fn handle_connection(&mut self, server: MetadataServerId) {
        self.informed_servers.remove(server);
    }

    /// Follows the early frames for `prefix`. A request shares the packet of its log batch.
    pub(crate) fn request_reports(
        &mut self,
        prefix: LogPrefix,
        reporter: &mut SyncReporter,
        context: &mut Context,
    ) {
        let receivers = std::mem::take(&mut self.receivers);
        self.unannounced.push_back((prefix, receivers));
        let request = HostMessage::DirectAck(DirectAckMessage::ReportRequest { prefix, receivers });
        let group = to_group(prefix.shard);
        for member in context.logs.replicator.iterate_awaited(group, prefix.epoch) {
            if member.server == context.config.server {
                reporter.add_request(prefix, receivers);
            } else {
                request.send_to(member.server, &mut context.queues);
            }
        }
    }

    /// Tells the other servers that hold frames within `durable`. The shard must learn of `durable`
    /// afterwards, so that none of its later frames overtakes those.
    pub(crate) fn announce_durability(&mut self, durable: LogPrefix, context: &mut Context) {
        let mut receivers = MetadataServerSet::EMPTY;
        while let Some((_, servers)) =
            self.unannounced.pop_front_if(|(prefix, _)| prefix.position <= durable.position)
        {
            receivers = receivers | servers;
        }
        receivers.remove(context.config.server);
        let deadline = context.now + MAX_ANNOUNCEMENT_DELAY;
        let announcement = HostMessage::DirectAck(DirectAckMessage::Durable(durable));
        for receiver in receivers.iter() {
            announcement.send_deferred(receiver, deadline, &mut context.queues);
        }
    }
}
