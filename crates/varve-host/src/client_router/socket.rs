//! One client connection: its channels, and the sections that the host sends on it by itself.

use std::time::Duration;

use serde::Serialize;
use smallvec::SmallVec;
use varve_core::{LeaseTimer, ProtocolError};
use varve_proto::codec::append_encoded;
use varve_proto::{
    ChannelHeader, MapSummary, MonotonicTime, Renewal, RenewalRequest, SectionKind, ShardId,
    ShardSet,
};

use crate::context::Context;
use crate::led_shards::LedShards;
use crate::{Endpoint, SocketId};

/// Replies of the host that may wait for one socket. No shard's window covers them.
const MAX_UNREAD_REPLY_COUNT: usize = 256;

pub(super) struct Channel {
    pub(super) shard: ShardId,
    pub(super) number: u32,
    /// Set once the client has attached.
    pub(super) timer: Option<LeaseTimer>,
}

pub(super) struct ClientSocket {
    id: SocketId,
    pub(super) is_administrator: bool,
    pub(super) channels: SmallVec<[Channel; 4]>,
    /// The shards that wait for the socket to take their frames.
    pub(super) blocked_shards: ShardSet,
    pub(super) unread_reply_count: usize,
    /// The unanswered request, with its arrival time.
    pub(super) renewal_request: Option<(RenewalRequest, MonotonicTime)>,
    /// The map's sequence number and the server count of the last summary.
    map_version: Option<(u64, usize)>,
}

impl ClientSocket {
    pub(super) fn new(id: SocketId, is_administrator: bool) -> Self {
        Self {
            id,
            is_administrator,
            channels: SmallVec::new(),
            blocked_shards: ShardSet::EMPTY,
            unread_reply_count: 0,
            renewal_request: None,
            map_version: None,
        }
    }

    pub(super) fn count_unread_reply(&mut self) -> Result<(), ProtocolError> {
        self.unread_reply_count += 1;
        if self.unread_reply_count > MAX_UNREAD_REPLY_COUNT {
            return Err(ProtocolError::LimitExceeded {
                name: "the count of unread replies to probes and about the cluster map",
                value: self.unread_reply_count,
                limit: MAX_UNREAD_REPLY_COUNT,
            });
        }
        Ok(())
    }

    #[inline]
    pub(super) fn find_channel(&mut self, shard: ShardId, number: u32) -> Option<&mut Channel> {
        self.channels.iter_mut().find(|open| (open.shard, open.number) == (shard, number))
    }

    /// Returns the number of the removed channel.
    pub(super) fn remove_channel(&mut self, shard: ShardId) -> Option<u32> {
        self.blocked_shards.remove(shard);
        let index = self.channels.iter().position(|open| open.shard == shard)?;
        Some(self.channels.swap_remove(index).number)
    }

    #[inline]
    pub(super) fn send_value(
        &self,
        header: ChannelHeader,
        body: &impl Serialize,
        context: &mut Context,
    ) {
        context.queues.push_frame(Endpoint::Client(self.id), |output| {
            header.append_encoded(output);
            append_encoded(body, output);
        });
    }

    pub(super) fn send_close(&self, shard: ShardId, channel: u32, context: &mut Context) {
        let header = ChannelHeader { kind: SectionKind::Close, shard, channel };
        self.send_value(header, &context.find_leader(shard), context);
    }

    /// Returns whether the client has received a map summary, and so expects further ones.
    pub(super) fn is_following_map(&self) -> bool {
        self.map_version.is_some()
    }

    /// Does nothing if the client has the current one.
    #[inline]
    pub(super) fn send_map_summary(&mut self, context: &mut Context) {
        let map = context.logs.replicator.get_map();
        let version = (map.sequence, context.config.server_count);
        if self.map_version.replace(version) == Some(version) {
            return;
        }
        let summary = MapSummary {
            server_count: context.config.server_count,
            leaders: map.list_leader_hints(),
        };
        self.send_value(ChannelHeader::from_kind(SectionKind::MapSummary), &summary, context);
    }

    /// Answers the renewal request, if there is one.
    #[inline]
    pub(super) fn send_renewal(&mut self, shards: &mut LedShards, context: &mut Context) {
        let Some((request, receive_time)) = self.renewal_request.take() else { return };
        self.send_map_summary(context);
        let mut served_shards = Vec::with_capacity(self.channels.len());
        let mut queue_delay = Duration::ZERO;
        for Channel { shard, timer, .. } in &self.channels {
            let led = shards.get_shard(*shard);
            if led.is_serving && context.now < led.lease.output_end {
                let renewal = timer
                    .as_ref()
                    .and_then(|timer| timer.renew_from_host(receive_time, led.durable_position));
                served_shards.push((*shard, renewal));
                queue_delay = queue_delay.max(led.queue_delay);
            }
        }
        let renewal = Renewal {
            request,
            hold_microseconds: (context.now - receive_time).as_micros() as u64,
            queue_delay_milliseconds: queue_delay.as_millis().try_into().unwrap_or(u16::MAX),
            shards: served_shards,
        };
        self.send_value(ChannelHeader::from_kind(SectionKind::Renewal), &renewal, context);
    }
}
