//! Connects each shard that this server leads with the running leader of every other shard.
//!
//! A server announces its running shards on each connection. Two shards are linked while each
//! one's server has the other's announcement, and knows of no later epoch. Announcements and frames
//! share a connection, so a link keeps its order, and loses frames only when it ends. Early frames
//! wait here, and other frames overtake them until their leader knows them to be durable.

use varve_proto::limits::MAX_SHARD_COUNT;
use varve_proto::{LeaderEpoch, MetadataServerId, ShardId};
use varve_replica::SyncReport;

use crate::Leadership;
use crate::direct_ack::{AwaitedSet, HeldFrames, LogPrefix, Stamp};
use crate::frame_queue::FrameQueues;
use crate::led_shards::LedShards;
use crate::peer_message::HostMessage;
use crate::shard::{Input, LinkId};

/// The latest leader of a shard that has been announced.
#[derive(Clone, Copy, Default)]
struct Route {
    /// `None` if that leader has stopped or is disconnected.
    server: Option<MetadataServerId>,
    epoch: LeaderEpoch,
    link_number: u64,
    /// Its server reports that it makes no progress.
    is_stalled: bool,
}

pub(crate) struct PeerRouter {
    server: MetadataServerId,
    connected_servers: Vec<MetadataServerId>,
    /// By shard index.
    routes: Vec<Route>,
    /// By the index of their source.
    held_frames: Vec<HeldFrames>,
}

impl PeerRouter {
    pub(crate) fn new(server: MetadataServerId) -> Self {
        Self {
            server,
            connected_servers: Vec::new(),
            routes: vec![Route::default(); MAX_SHARD_COUNT],
            held_frames: (0..MAX_SHARD_COUNT).map(|_| HeldFrames::default()).collect(),
        }
    }

    pub(crate) fn add_server(
        &mut self,
        server: MetadataServerId,
        shards: &mut LedShards,
        queues: &mut FrameQueues,
    ) {
        self.connected_servers.push(server);
        for (shard, led) in shards.iterate_running() {
            led.early_sender.handle_connection(server);
            HostMessage::ShardStarted { shard, epoch: led.epoch }.send_to(server, queues);
        }
    }

    pub(crate) fn remove_server(&mut self, server: MetadataServerId, shards: &mut LedShards) {
        self.connected_servers.retain(|&connected| connected != server);
        for index in 0..MAX_SHARD_COUNT {
            self.remove_route(ShardId(index as u8), server, shards);
        }
    }

    /// Links a shard of this server, whose replay has ended, with all others.
    pub(crate) fn add_local_shard(
        &mut self,
        leadership: Leadership,
        shards: &mut LedShards,
        queues: &mut FrameQueues,
    ) {
        let Leadership { shard, epoch } = leadership;
        self.add_route(leadership, self.server, shards);
        for &server in &self.connected_servers {
            HostMessage::ShardStarted { shard, epoch }.send_to(server, queues);
        }
        let led = shards.get_shard(shard);
        for (index, route) in self.routes.iter().enumerate() {
            let link = LinkId { peer: ShardId(index as u8), number: route.link_number };
            if route.server.is_some() && link.peer != shard {
                led.input.push_message(Input::ConnectPeer(link));
            }
        }
    }

    pub(crate) fn remove_local_shard(
        &mut self,
        shard: ShardId,
        shards: &mut LedShards,
        queues: &mut FrameQueues,
    ) {
        self.remove_route(shard, self.server, shards);
        for held in &mut self.held_frames {
            held.drop_frames(|destination| destination.shard == shard);
        }
        for &server in &self.connected_servers {
            HostMessage::ShardStopped { shard }.send_to(server, queues);
        }
    }

    pub(crate) fn add_route(
        &mut self,
        leadership: Leadership,
        server: MetadataServerId,
        shards: &mut LedShards,
    ) {
        let Leadership { shard: peer, epoch } = leadership;
        let route = self.routes.get_mut(peer.to_index());
        // A deposed leader must not displace its successor.
        let Some(route) = route.filter(|route| epoch >= route.epoch) else { return };
        *route = Route {
            server: Some(server),
            epoch,
            link_number: route.link_number + 1,
            is_stalled: false,
        };
        self.held_frames[peer.to_index()].drop_frames(|_| true);
        for (_, led) in shards.iterate_running().filter(|(shard, _)| *shard != peer) {
            led.input.push_message(Input::ConnectPeer(LinkId { peer, number: route.link_number }));
        }
    }

    pub(crate) fn remove_route(
        &mut self,
        peer: ShardId,
        server: MetadataServerId,
        shards: &mut LedShards,
    ) {
        let route = self.routes.get_mut(peer.to_index());
        let Some(route) = route.filter(|route| route.server == Some(server)) else { return };
        route.server = None;
        self.held_frames[peer.to_index()].drop_frames(|_| true);
        for (_, led) in shards.iterate_running().filter(|(shard, _)| *shard != peer) {
            led.input.push_message(Input::DisconnectPeer(peer));
        }
    }

    /// Returns whether `leadership` on `server` is its shard's route.
    pub(crate) fn set_stalled(
        &mut self,
        leadership: Leadership,
        server: MetadataServerId,
        is_stalled: bool,
    ) -> bool {
        let route = self.routes.get_mut(leadership.shard.to_index());
        let route = route.filter(|it| it.server == Some(server) && it.epoch == leadership.epoch);
        route.map(|route| route.is_stalled = is_stalled).is_some()
    }

    /// Returns each shard that has a route, with its server and whether it is stalled.
    pub(crate) fn iterate_routes(&self) -> impl Iterator<Item = (ShardId, MetadataServerId, bool)> {
        let routes = self.routes.iter().enumerate();
        routes.filter_map(|(index, it)| Some((ShardId(index as u8), it.server?, it.is_stalled)))
    }

    /// Returns the server at the other end of `link`, if that is still open.
    pub(crate) fn find_server(&self, link: LinkId) -> Option<MetadataServerId> {
        let route = self.routes[link.peer.to_index()];
        route.server.filter(|_| route.link_number == link.number)
    }

    #[inline]
    pub(crate) fn send_frame(
        &self,
        source: ShardId,
        link: LinkId,
        frame: &[u8],
        shards: &mut LedShards,
        queues: &mut FrameQueues,
    ) {
        let Some(server) = self.find_server(link) else { return };
        let epoch = self.routes[link.peer.to_index()].epoch;
        if server == self.server {
            self.deliver_frame(
                server,
                source,
                Leadership { shard: link.peer, epoch },
                frame,
                shards,
            );
        } else {
            HostMessage::ShardFrame { source, destination: link.peer, epoch, frame }
                .send_to(server, queues);
        }
    }

    #[inline]
    pub(crate) fn deliver_frame(
        &self,
        server: MetadataServerId,
        source: ShardId,
        destination: Leadership,
        frame: &[u8],
        shards: &mut LedShards,
    ) {
        if self.has_route(source, server)
            && let Some(led) = shards.find_leadership(destination)
        {
            led.input.push_payload(Input::PeerFrame(source), frame);
        }
    }

    #[inline]
    fn has_route(&self, shard: ShardId, server: MetadataServerId) -> bool {
        self.routes.get(shard.to_index()).is_some_and(|route| route.server == Some(server))
    }

    #[inline]
    pub(crate) fn send_stamped_frame(
        &mut self,
        stamp: Stamp,
        link: LinkId,
        frame: &[u8],
        shards: &mut LedShards,
        queues: &mut FrameQueues,
    ) {
        let Some(server) = self.find_server(link) else { return };
        let epoch = self.routes[link.peer.to_index()].epoch;
        if server == self.server {
            self.hold_frame(server, stamp, Leadership { shard: link.peer, epoch }, frame, shards);
        } else {
            HostMessage::EarlyFrame { stamp, destination: link.peer, epoch, frame }
                .send_to(server, queues);
        }
    }

    #[inline]
    pub(crate) fn hold_frame(
        &mut self,
        server: MetadataServerId,
        stamp: Stamp,
        destination: Leadership,
        frame: &[u8],
        shards: &mut LedShards,
    ) {
        let source = stamp.prefix.shard;
        if self.has_route(source, server) && shards.find_leadership(destination).is_some() {
            self.update_held(source, shards, |held| held.push_frame(stamp, destination, frame));
        }
    }

    pub(crate) fn handle_sync_reports(
        &mut self,
        server: MetadataServerId,
        reports: impl IntoIterator<Item = (ShardId, SyncReport)>,
        shards: &mut LedShards,
    ) {
        for (source, report) in reports {
            self.update_held(source, shards, |held| held.record_report(server, report));
        }
    }

    pub(crate) fn handle_awaited_set(
        &mut self,
        source: ShardId,
        set: AwaitedSet,
        shards: &mut LedShards,
    ) {
        self.update_held(source, shards, |held| held.record_awaited_set(set));
    }

    pub(crate) fn handle_durable_prefix(&mut self, durable: LogPrefix, shards: &mut LedShards) {
        self.update_held(durable.shard, shards, |held| held.record_announcement(durable));
    }

    /// Calls `update` on the held frames of `source`, and delivers those that are then durable.
    #[inline]
    fn update_held(
        &mut self,
        source: ShardId,
        shards: &mut LedShards,
        update: impl FnOnce(&mut HeldFrames),
    ) {
        let Some(held) = self.held_frames.get_mut(source.to_index()) else { return };
        update(held);
        while let Some((destination, frame)) = held.pop_durable_frame() {
            if let Some(led) = shards.find_leadership(destination) {
                led.input.push_payload(Input::PeerFrame(source), &frame);
            }
        }
    }

    pub(crate) fn iterate_delivered_prefixes(&self) -> impl Iterator<Item = LogPrefix> {
        self.held_frames.iter().filter_map(HeldFrames::get_delivered_prefix)
    }
}
