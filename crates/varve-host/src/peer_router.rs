//! Connects each shard that this server leads with the running leader of every other shard.
//!
//! A server announces its running shards on each connection. Two shards are linked while each
//! one's server has the other's announcement, and knows of no later epoch. Announcements and frames
//! share a connection, so a link keeps its order, and loses frames only when it ends.

use varve_proto::limits::MAX_SERVER_COUNT;
use varve_proto::{HostId, ServerId};

use crate::Leadership;
use crate::frame_queue::FrameQueues;
use crate::led_shards::LedShards;
use crate::peer_message::HostMessage;
use crate::shard::{Input, LinkId};

/// The latest leader of a shard that has been announced.
#[derive(Clone, Copy, Default)]
struct Route {
    /// `None` if that leader has stopped or is disconnected.
    host: Option<HostId>,
    epoch: u64,
    link_number: u64,
}

pub(crate) struct PeerRouter {
    host: HostId,
    connected_hosts: Vec<HostId>,
    /// By shard index.
    routes: Vec<Route>,
}

impl PeerRouter {
    pub(crate) fn new(host: HostId) -> Self {
        Self { host, connected_hosts: Vec::new(), routes: vec![Route::default(); MAX_SERVER_COUNT] }
    }

    pub(crate) fn is_connected(&self, host: HostId) -> bool {
        self.connected_hosts.contains(&host)
    }

    pub(crate) fn add_host(
        &mut self,
        host: HostId,
        shards: &mut LedShards,
        queues: &mut FrameQueues,
    ) {
        self.connected_hosts.push(host);
        for (shard, led) in shards.iterate_running() {
            HostMessage::ShardStarted { shard, epoch: led.epoch }.send_to(host, queues);
        }
    }

    pub(crate) fn remove_host(&mut self, host: HostId, shards: &mut LedShards) {
        self.connected_hosts.retain(|&connected| connected != host);
        for index in 0..MAX_SERVER_COUNT {
            self.remove_route(ServerId(index as u8), host, shards);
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
        self.add_route(leadership, self.host, shards);
        for &host in &self.connected_hosts {
            HostMessage::ShardStarted { shard, epoch }.send_to(host, queues);
        }
        let led = shards.get_shard(shard);
        for (index, route) in self.routes.iter().enumerate() {
            let link = LinkId { peer: ServerId(index as u8), number: route.link_number };
            if route.host.is_some() && link.peer != shard {
                led.input.push_message(Input::ConnectPeer(link));
            }
        }
    }

    pub(crate) fn remove_local_shard(
        &mut self,
        shard: ServerId,
        shards: &mut LedShards,
        queues: &mut FrameQueues,
    ) {
        self.remove_route(shard, self.host, shards);
        for &host in &self.connected_hosts {
            HostMessage::ShardStopped { shard }.send_to(host, queues);
        }
    }

    pub(crate) fn add_route(
        &mut self,
        leadership: Leadership,
        host: HostId,
        shards: &mut LedShards,
    ) {
        let Leadership { shard: peer, epoch } = leadership;
        let route = self.routes.get_mut(peer.to_index());
        // A deposed leader must not displace its successor.
        let Some(route) = route.filter(|route| epoch >= route.epoch) else { return };
        *route = Route { host: Some(host), epoch, link_number: route.link_number + 1 };
        for (_, led) in shards.iterate_running().filter(|(shard, _)| *shard != peer) {
            led.input.push_message(Input::ConnectPeer(LinkId { peer, number: route.link_number }));
        }
    }

    pub(crate) fn remove_route(&mut self, peer: ServerId, host: HostId, shards: &mut LedShards) {
        let route = self.routes.get_mut(peer.to_index());
        let Some(route) = route.filter(|route| route.host == Some(host)) else { return };
        route.host = None;
        for (_, led) in shards.iterate_running().filter(|(shard, _)| *shard != peer) {
            led.input.push_message(Input::DisconnectPeer(peer));
        }
    }

    /// Returns the server at the other end of `link`, if that is still open.
    pub(crate) fn find_host(&self, link: LinkId) -> Option<HostId> {
        let route = self.routes[link.peer.to_index()];
        route.host.filter(|_| route.link_number == link.number)
    }

    #[inline]
    pub(crate) fn send_frame(
        &self,
        source: ServerId,
        link: LinkId,
        frame: &[u8],
        shards: &mut LedShards,
        queues: &mut FrameQueues,
    ) {
        let Some(host) = self.find_host(link) else { return };
        let epoch = self.routes[link.peer.to_index()].epoch;
        if host == self.host {
            self.deliver_frame(host, source, Leadership { shard: link.peer, epoch }, frame, shards);
        } else {
            HostMessage::ShardFrame { source, destination: link.peer, epoch, frame }
                .send_to(host, queues);
        }
    }

    #[inline]
    pub(crate) fn deliver_frame(
        &self,
        host: HostId,
        source: ServerId,
        destination: Leadership,
        frame: &[u8],
        shards: &mut LedShards,
    ) {
        if self.routes.get(source.to_index()).is_some_and(|route| route.host == Some(host))
            && let Some(led) = shards.find_leadership(destination)
        {
            led.input.push_payload(Input::PeerFrame(source), frame);
        }
    }
}
