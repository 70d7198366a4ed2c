//! This server's copy of the access list, which it passes to its peers and to the shards that it leads.
//!
//! The list is the first message on the connections that carry heartbeats and log batches. So a server
//! that has missed an eviction learns of it before it can lead a shard.

use varve_core::ShardStateMachine;
use varve_proto::codec::encode_value;
use varve_proto::{
    AccessList, MetadataServerSet, PeerTraffic, SectionKind, ShardId, ShardMessage,
    check_active_version,
};

use super::{Host, HostError};
use crate::led_shards::LedShard;
use crate::shard::{ChannelId, Input};
use crate::{Endpoint, HostMessage};

pub(super) fn send_to_shard(list: &AccessList, led: &mut LedShard) {
    if let version @ 1.. = list.finalized_version {
        let call = move |shard: &mut ShardStateMachine| shard.raise_active_version(version);
        led.input.push_message(Input::Call(Box::new(call)));
    }
    if !list.evicted_clients.is_empty() {
        led.input.push_message(Input::EvictClients(list.evicted_clients.keys().copied().collect()));
    }
}

impl Host {
    /// Adds `list`. Each shard applies its evictions before it handles another request.
    pub fn merge_access_list(&mut self, list: &AccessList) {
        if let Err(error) = check_active_version(list.get_active_version()) {
            self.fatal_error
                .get_or_insert(HostError::Store(format!("cannot join the cluster: {error}")));
            return;
        }
        let additions = self.access_list.merge_list(list);
        if additions.is_empty() {
            return;
        }
        self.has_access_list_changed = true;
        self.context.logs.replicator.set_active_version(self.access_list.finalized_version);
        self.shards.0.values_mut().for_each(|led| send_to_shard(&additions, led));
        if let version @ 1.. = additions.finalized_version {
            self.clients.announce_active_version(version, &mut self.context);
        }
        let message = HostMessage::AccessList(Box::new(additions));
        for peer in
            MetadataServerSet::from_count(varve_proto::limits::MAX_METADATA_SERVER_COUNT).iter()
        {
            for traffic in [PeerTraffic::Control, PeerTraffic::Commit] {
                message.send_on(Endpoint::Peer(peer, traffic), &mut self.context.queues);
            }
        }
    }

    /// Returns the list if it has changed since the last call. The driver stores it, and merges it
    /// into the next host.
    #[inline]
    pub fn take_changed_access_list(&mut self) -> Option<&AccessList> {
        std::mem::take(&mut self.has_access_list_changed).then_some(&self.access_list)
    }

    pub(super) fn send_access_list(&mut self, endpoint: Endpoint) {
        if !self.access_list.is_empty() && !matches!(endpoint, Endpoint::Peer(_, PeerTraffic::Bulk))
        {
            let message = HostMessage::AccessList(Box::new(self.access_list.clone()));
            message.send_on(endpoint, &mut self.context.queues);
        }
    }

    #[cold]
    pub(super) fn send_eviction_notice(&mut self, shard: ShardId, channel: ChannelId) {
        let body = encode_value(&ShardMessage::Notice(varve_proto::Notice::Evicted));
        let Self { clients, shards, context, .. } = self;
        clients.send_frame(SectionKind::Data, shard, channel, &body, shards, context);
    }
}
