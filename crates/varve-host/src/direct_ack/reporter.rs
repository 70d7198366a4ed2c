//! A replica's part: reports its fsyncs to the servers that hold its leader's early frames.

use std::collections::{BTreeMap, VecDeque};

use smallvec::SmallVec;
use varve_proto::{MetadataServerSet, ShardId};

use super::{DirectAckMessage, LogPrefix};
use crate::HostMessage;
use crate::context::Context;
use crate::led_shards::LedShards;
use crate::peer_router::PeerRouter;
use crate::shard_logs::to_group;

#[derive(Default)]
pub(crate) struct SyncReporter {
    /// The unanswered requests, oldest first.
    requests: BTreeMap<ShardId, VecDeque<(LogPrefix, MetadataServerSet)>>,
}

impl SyncReporter {
    pub(crate) fn add_request(&mut self, prefix: LogPrefix, receivers: MetadataServerSet) {
        self.requests.entry(prefix.shard).or_default().push_back((prefix, receivers));
    }

    /// Sends each receiver one message for all shards whose requested prefixes are synced.
    pub(crate) fn send_due_reports(
        &mut self,
        peers: &mut PeerRouter,
        shards: &mut LedShards,
        context: &mut Context,
    ) {
        let mut due_reports = SmallVec::<[_; 16]>::new();
        let mut all_receivers = MetadataServerSet::EMPTY;
        for (&shard, requests) in self.requests.iter_mut().filter(|(_, it)| !it.is_empty()) {
            let Some(report) = context.logs.replicator.create_sync_report(to_group(shard)) else {
                continue;
            };
            let mut receivers = MetadataServerSet::EMPTY;
            // A request of an earlier epoch ends too. Its receivers do not count the report.
            while let Some((_, servers)) = requests.pop_front_if(|(prefix, _)| {
                (prefix.epoch, prefix.position) <= (report.epoch, report.position)
            }) {
                receivers = receivers | servers;
            }
            all_receivers = all_receivers | receivers;
            due_reports.push(((shard, report), receivers));
        }
        for receiver in all_receivers.iter() {
            let reports = due_reports.iter().filter(|(_, receivers)| receivers.contains(receiver));
            let reports = reports.map(|&(report, _)| report);
            if receiver == context.config.server {
                peers.handle_sync_reports(receiver, reports, shards);
            } else {
                HostMessage::DirectAck(DirectAckMessage::Reports(reports.collect()))
                    .send_to(receiver, &mut context.queues);
            }
        }
    }
}
