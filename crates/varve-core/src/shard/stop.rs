//! The last exchange of log versions before a shard without replicas stops.
//!
//! Peers otherwise log a position only once per second, so a copy of a disk that lacks no more than
//! that would never be recognized as old.

use varve_proto::{ShardId, ShardSet};
use varve_txn::SendPolicy;

use super::ShardStateMachine;
use crate::context::Context;
use crate::{LogVersion, PeerMessage, ShardReport};

#[derive(Default)]
pub(super) struct StopExchange {
    /// The version in the latest `PeerMessage::StopNotice`.
    announced_version: Option<LogVersion>,
    /// The peers that have not confirmed it.
    awaited_peers: ShardSet,
}

impl ShardStateMachine {
    /// Makes the reachable peers log this shard's final position, and logs theirs. From now on, the
    /// shard ignores their other messages, and the driver delivers no client's frame.
    pub fn begin_stop(&mut self) {
        if !self.context.membership.has_replicas() {
            self.stop_exchange.get_or_insert_default();
            self.announce_final_version();
        }
    }

    /// Returns whether [`Self::begin_stop`] was called, and each reachable peer has durably logged
    /// a position that covers all transactions. A shard with replicas is always ready.
    pub fn is_ready_to_stop(&self) -> bool {
        let Context { membership, outbox, .. } = &self.context;
        let is_complete = |exchange: &StopExchange| {
            let position = exchange.announced_version.map(|version| version.position);
            position == Some(outbox.get_last_transaction_end())
                && (exchange.awaited_peers & membership.get_reachable()).is_empty()
                && outbox.get_durable_position() == outbox.get_end_position()
        };
        membership.has_replicas()
            || !membership.is_serving()
            || self.stop_exchange.as_ref().is_some_and(is_complete)
    }

    /// Sends a notice for each new version, because queued changes may still run.
    pub(super) fn announce_final_version(&mut self) {
        let Some(exchange) = &mut self.stop_exchange else { return };
        let Context { id, membership, outbox, .. } = &mut self.context;
        outbox.request_flush();
        if let Some(report) = membership.create_report(outbox)
            && exchange.announced_version.replace(report.version) != Some(report.version)
        {
            exchange.awaited_peers = membership.get_reachable() - (*id).into();
            let notice = PeerMessage::StopNotice(report);
            outbox.send_to_peers(exchange.awaited_peers, &notice, SendPolicy::Immediate);
        }
    }

    fn log_report(&mut self, peer: ShardId, report: ShardReport) {
        self.handle_peer_report(peer, report);
        self.context.membership.log_latest_version(peer, &mut self.context.outbox);
        self.context.outbox.request_flush();
    }

    pub(super) fn handle_stop_notice(&mut self, peer: ShardId, report: ShardReport) {
        self.log_report(peer, report);
        let confirmation =
            PeerMessage::StopConfirmation { version: report.version, report: self.create_report() };
        self.context.outbox.send_to_peers(peer, &confirmation, SendPolicy::AfterSync);
    }

    pub(super) fn handle_stop_confirmation(
        &mut self,
        peer: ShardId,
        version: LogVersion,
        report: Option<ShardReport>,
    ) {
        report.into_iter().for_each(|report| self.log_report(peer, report));
        if let Some(exchange) = &mut self.stop_exchange
            && exchange.announced_version == Some(version)
        {
            exchange.awaited_peers.remove(peer);
        }
    }
}
