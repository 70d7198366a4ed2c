//! One client connection: its channels, and the sections that the host sends on it by itself.

use std::time::Duration;

use serde::Serialize;
use smallvec::SmallVec;
use varve_core::{LeaseTimer, ProtocolError};
use varve_proto::codec::append_encoded;
use varve_proto::{
    ChannelHeader, ClientId, MapSummary, MetadataServerId, MonotonicTime, RelayedRenewal, Renewal,
    RenewalRequest, SectionKind, ShardId, ShardSet, TimerRenewal,
};

use crate::context::Context;
use crate::led_shards::LedShards;
use crate::pacing::MAX_IDLE_LINK_DELAY;
use crate::shard_logs::to_shard;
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
    /// The client runs on another machine.
    pub(super) is_remote: bool,
    pub(super) has_reported_stall: bool,
    /// Present if the connection passes through another server.
    pub(super) tunneled_client: Option<ClientId>,
    /// The client has requested the active version.
    pub(super) is_following_version: bool,
    pub(super) channels: SmallVec<[Channel; 4]>,
    /// The shards that wait for the socket to take their frames.
    pub(super) blocked_shards: ShardSet,
    pub(super) unread_reply_count: usize,
    /// The unanswered request, with its arrival time.
    pub(super) renewal_request: Option<(RenewalRequest, MonotonicTime)>,
    /// The latest of each source server, until a frame can carry them.
    pub(super) relayed_renewals: Vec<(MetadataServerId, RelayedRenewal)>,
    /// The map's sequence number and the server count of the last summary.
    map_version: Option<(u64, usize)>,
    /// The `Context::link_delay` of the last renewal.
    reported_link_delay: Duration,
}

impl ClientSocket {
    pub(super) fn new(id: SocketId, is_administrator: bool, is_remote: bool) -> Self {
        Self {
            id,
            is_administrator,
            is_remote,
            has_reported_stall: false,
            tunneled_client: None,
            is_following_version: false,
            channels: SmallVec::new(),
            blocked_shards: ShardSet::EMPTY,
            unread_reply_count: 0,
            renewal_request: None,
            relayed_renewals: Vec::new(),
            map_version: None,
            reported_link_delay: Duration::ZERO,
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
        let next_leaders = map.iterate_groups().filter_map(|(group, entry)| {
            let server = *entry.targets.first()?;
            (server != entry.leader && entry.has_member(server)).then(|| (to_shard(group), server))
        });
        let summary = MapSummary {
            server_count: context.config.server_count,
            leaders: map.list_leader_hints(),
            next_leaders: next_leaders.collect(),
        };
        self.send_value(ChannelHeader::from_kind(SectionKind::MapSummary), &summary, context);
    }

    /// Returns each shard with a channel and a valid leader lease, and renews its timer for a request
    /// that arrived at `receive_time`.
    #[inline]
    pub(super) fn renew_timers(
        &self,
        receive_time: MonotonicTime,
        shards: &LedShards,
        now: MonotonicTime,
    ) -> impl Iterator<Item = (ShardId, Option<TimerRenewal>)> {
        self.channels.iter().filter_map(move |Channel { shard, timer, .. }| {
            let led = &shards.0[shard];
            let renew_timer =
                |timer: &LeaseTimer| timer.renew_from_host(receive_time, led.durable_position);
            (led.is_serving && now < led.lease.output_end)
                .then(|| (*shard, timer.as_ref().and_then(renew_timer)))
        })
    }

    /// Returns whether the link is far more congested than the client knows. The renewal that slows
    /// the client must then not wait for a reply, which the congestion delays.
    #[inline]
    pub(super) fn needs_congestion_report(&self, context: &Context) -> bool {
        context.link_delay > self.reported_link_delay.max(MAX_IDLE_LINK_DELAY) * 2
    }

    /// Sends the relayed renewals, and answers the renewal request if there is one.
    #[inline]
    pub(super) fn send_renewal(&mut self, shards: &LedShards, context: &mut Context) {
        while let Some((_, renewal)) = self.relayed_renewals.pop() {
            self.send_value(ChannelHeader::from_kind(SectionKind::Relay), &renewal, context);
        }
        let Some((request, receive_time)) = self.renewal_request.take() else { return };
        self.send_map_summary(context);
        self.reported_link_delay = context.link_delay;
        let served_shards = Vec::from_iter(self.renew_timers(receive_time, shards, context.now));
        let queue_delays = served_shards.iter().map(|(shard, _)| shards.0[shard].queue_delay);
        let queue_delay = queue_delays.max().unwrap_or_default();
        let renewal = Renewal {
            request,
            socket: self.id.0,
            hold_microseconds: (context.now - receive_time).as_micros() as u64,
            queue_delay_milliseconds: queue_delay.as_millis().try_into().unwrap_or(u16::MAX),
            link_delay_milliseconds: context.link_delay.as_millis().try_into().unwrap_or(u16::MAX),
            shards: served_shards,
        };
        self.send_value(ChannelHeader::from_kind(SectionKind::Renewal), &renewal, context);
    }
}
