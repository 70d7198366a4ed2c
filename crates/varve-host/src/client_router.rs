//! Routes the channels of client connections to the shards that this server leads.
//!
//! The host answers probes and renewals itself, so they wait behind no shard's queue.

mod overflow;
mod redirect;
mod relay;
mod socket;

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use varve_core::{LeaseTimer, ProtocolError};
use varve_proto::codec::decode_value;
use varve_proto::{
    ChannelHeader, MIN_ACTIVE_VERSION, MetadataServerId, MonotonicTime, RenewalRequest,
    SectionKind, ShardId,
};

use self::redirect::PendingRedirect;
pub use self::relay::RelayMessage;
use self::socket::{Channel, ClientSocket};
use crate::client_contact::ClientContact;
use crate::context::Context;
use crate::led_shards::{LedShard, LedShards};
use crate::remote_contact::RemoteContact;
use crate::shard::{ChannelId, ClientEvent, Input};
use crate::{Endpoint, SocketId};

/// Bytes by which events that cannot be refused may exceed the bound of a queue. A correct client
/// sends few before it waits for a reply.
const MAX_OVERFLOW_BYTES: usize = 16 << 20;

pub(crate) struct ClientRouter {
    pub(crate) contact: ClientContact,
    pub(crate) remote_contact: RemoteContact,
    sockets: FxHashMap<SocketId, ClientSocket>,
    last_socket: u64,
    redirects: BTreeMap<ShardId, PendingRedirect>,
    /// The size of a shard's queue of client events from which requests are refused.
    queue_bytes: usize,
    active_version: u32,
}

fn check_overflow(led: &LedShard, queue_bytes: usize) -> Result<(), ProtocolError> {
    let (value, limit) = (led.queued_client_bytes, queue_bytes + MAX_OVERFLOW_BYTES);
    if value > limit {
        return Err(ProtocolError::LimitExceeded {
            name: "the size of a shard's queue",
            value,
            limit,
        });
    }
    Ok(())
}

impl ClientRouter {
    pub(crate) fn new(queue_bytes: usize, now: MonotonicTime) -> Self {
        Self {
            contact: ClientContact::new(now),
            remote_contact: RemoteContact::default(),
            sockets: FxHashMap::default(),
            last_socket: 0,
            redirects: BTreeMap::new(),
            queue_bytes,
            active_version: MIN_ACTIVE_VERSION,
        }
    }

    pub(crate) fn get_socket_count(&self) -> usize {
        self.sockets.len()
    }

    pub(crate) fn add_socket(&mut self, is_administrator: bool, is_remote: bool) -> SocketId {
        self.last_socket += 1;
        let socket = SocketId(self.last_socket);
        self.sockets.insert(socket, ClientSocket::new(socket, is_administrator, is_remote));
        socket
    }

    pub(crate) fn remove_socket(&mut self, socket: SocketId, shards: &mut LedShards) {
        let Some(client) = self.sockets.remove(&socket) else { return };
        for Channel { shard, number, .. } in client.channels {
            let led = shards.get_shard(shard);
            led.push_client_event(ChannelId { socket, number }, ClientEvent::Close, &[]);
        }
    }

    #[inline]
    pub(crate) fn handle_frame(
        &mut self,
        socket: SocketId,
        frame: &[u8],
        shards: &mut LedShards,
        context: &mut Context,
    ) -> Result<(), ProtocolError> {
        let (header @ ChannelHeader { kind, shard, channel: number }, body) =
            ChannelHeader::split_frame(frame)?;
        let channel = ChannelId { socket, number };
        let client = self.sockets.get_mut(&socket).expect("the client is connected");
        match client.tunneled_client {
            _ if client.is_administrator || kind == SectionKind::Tunnel => {}
            Some(tunneled_client) => self.contact.record_missing_path(tunneled_client, context),
            None => self.contact.record_frame(context.now),
        }
        if client.is_remote {
            self.remote_contact.record_client_frame(context.now);
            // The shards must know that before they get this frame.
            shards.update_conditions(&mut context.conditions, |it| it.is_cut_off = false);
        }
        let is_open = client.find_channel(shard, number).is_some();
        match (kind, shards.find_shard(shard)) {
            (SectionKind::Opened | SectionKind::MapSummary, _) => {
                return Err(ProtocolError::Invalid(
                    "a client sent a section that only servers send",
                ));
            }
            (SectionKind::Leaders, _) => {
                client.count_unread_reply()?;
                let hints = context.logs.replicator.get_map().list_leader_hints();
                client.send_value(header, &hints, context);
            }
            (SectionKind::ReplicationStatus, _) => {
                client.count_unread_reply()?;
                client.send_value(header, &context.logs.replicator.get_status(), context);
            }
            (SectionKind::Slowness, _) => {
                client.count_unread_reply()?;
                client.send_value(header, &context.logs.replicator.find_slowness(), context);
            }
            (SectionKind::Renewal, _) => {
                let request: RenewalRequest = decode_value(body)?;
                if let Some(report) =
                    request.unreachable_server.filter(|_| !client.is_administrator)
                {
                    self.contact.forward_report(report, context);
                }
                client.renewal_request = Some((request, context.now));
                if request.is_probe {
                    client.count_unread_reply()?;
                    client.send_renewal(shards, context);
                    if let Some(led) = shards.0.values_mut().next() {
                        led.uncounted_request_count += 1;
                    }
                } else if client.needs_congestion_report(context) {
                    client.send_renewal(shards, context);
                }
            }
            (SectionKind::Relay, _) => relay::forward_request(socket, decode_value(body)?, context),
            (SectionKind::StallReport, _) => {
                if std::mem::replace(&mut client.has_reported_stall, true) {
                    return Err(ProtocolError::Invalid("a connection carried two stall reports"));
                }
                let holder = decode_value(body)?;
                self.contact.handle_stall_report(holder, context);
                shards.call_servers(move |server| server.extend_holds(holder));
            }
            (SectionKind::Tunnel, _) => {
                let tunneled_client = *client.tunneled_client.insert(decode_value(body)?);
                self.contact.handle_tunnel(tunneled_client, context);
            }
            (SectionKind::ActiveVersion, _) => {
                client.count_unread_reply()?;
                client.is_following_version = true;
                client.send_value(header, &self.active_version, context);
            }
            (SectionKind::Open, None) => client.send_close(shard, number, context),
            (SectionKind::Open, Some(led)) => {
                check_overflow(led, self.queue_bytes)?;
                if let Some(number) = client.remove_channel(shard) {
                    led.push_client_event(ChannelId { socket, number }, ClientEvent::Close, &[]);
                }
                client.channels.push(Channel { shard, number, timer: None });
                let event = ClientEvent::Open { is_administrator: client.is_administrator };
                led.push_client_event(channel, event, &[]);
            }
            (SectionKind::Data, Some(led))
                if is_open && led.queued_client_bytes < self.queue_bytes =>
            {
                led.push_client_event(channel, ClientEvent::Frame, body);
            }
            (SectionKind::Data, Some(led)) if is_open => {
                check_overflow(led, self.queue_bytes)?;
                let refusals = overflow::refuse_requests(channel, body, led)?;
                if !refusals.is_empty() {
                    self.send_frame(SectionKind::Data, shard, channel, &refusals, shards, context);
                }
            }
            (SectionKind::Close, Some(led)) if is_open => {
                client.remove_channel(shard);
                led.push_client_event(channel, ClientEvent::Close, &[]);
            }
            // The client has not received the channel's `Close` yet.
            (SectionKind::Data | SectionKind::Close, _) => {}
        }
        Ok(())
    }

    pub(crate) fn handle_relay_message(
        &mut self,
        peer: MetadataServerId,
        message: RelayMessage,
        shards: &LedShards,
        context: &mut Context,
    ) {
        relay::handle_message(peer, message, &mut self.sockets, shards, context);
    }

    /// A requested renewal follows the frame, so that it does not overtake the frame's revocations.
    #[inline]
    pub(crate) fn send_frame(
        &mut self,
        kind: SectionKind,
        shard: ShardId,
        channel: ChannelId,
        body: &[u8],
        shards: &mut LedShards,
        context: &mut Context,
    ) {
        let Some(client) = self.sockets.get_mut(&channel.socket) else { return };
        if client.find_channel(shard, channel.number).is_some() {
            context.queues.push_frame(Endpoint::Client(channel.socket), |output| {
                ChannelHeader { kind, shard, channel: channel.number }.append_encoded(output);
                output.extend_from_slice(body);
            });
            client.send_renewal(shards, context);
        }
    }

    pub(crate) fn set_lease_timer(
        &mut self,
        shard: ShardId,
        channel: ChannelId,
        timer: LeaseTimer,
    ) {
        if let Some(client) = self.sockets.get_mut(&channel.socket)
            && let Some(channel) = client.find_channel(shard, channel.number)
        {
            channel.timer = Some(timer);
        }
    }

    /// Sends the map to all clients, so that idle ones learn of added servers too.
    pub(crate) fn announce_map(&mut self, context: &mut Context) {
        for client in self.sockets.values_mut().filter(|client| client.is_following_map()) {
            client.send_map_summary(context);
        }
    }

    /// Sends `version` to the clients that have requested the active version, now and later.
    pub(crate) fn announce_active_version(&mut self, version: u32, context: &mut Context) {
        self.active_version = version;
        let header = ChannelHeader::from_kind(SectionKind::ActiveVersion);
        for client in self.sockets.values().filter(|client| client.is_following_version) {
            client.send_value(header, &version, context);
        }
    }

    /// Records that `shard` waits for [`Self::resume_channels`] on `socket`.
    pub(crate) fn block_channel(&mut self, shard: ShardId, socket: SocketId) {
        if let Some(client) = self.sockets.get_mut(&socket) {
            client.blocked_shards.insert(shard);
        }
    }

    /// Reports that `socket` has taken all its frames.
    #[inline]
    pub(crate) fn resume_channels(&mut self, socket: SocketId, shards: &mut LedShards) {
        let Some(client) = self.sockets.get_mut(&socket) else { return };
        client.unread_reply_count = 0;
        let blocked_shards = std::mem::take(&mut client.blocked_shards);
        for &Channel { shard, number, .. } in &client.channels {
            if blocked_shards.contains(shard) {
                let led = shards.get_shard(shard);
                led.input.push_message(Input::ResumeChannel(ChannelId { socket, number }));
            }
        }
    }

    /// Closes all channels of `shard`, which this server no longer leads.
    pub(crate) fn close_channels(&mut self, shard: ShardId, context: &mut Context) {
        let redirect =
            self.redirects.entry(shard).or_insert_with(|| PendingRedirect::new(shard, context));
        for (&socket, client) in &mut self.sockets {
            redirect.channels.extend(client.remove_channel(shard).map(|number| (socket, number)));
        }
        self.send_due_redirects(context);
    }

    pub(crate) fn send_due_redirects(&mut self, context: &mut Context) {
        let is_due =
            |&shard: &ShardId, redirect: &mut PendingRedirect| redirect.is_due(shard, context);
        for (shard, redirect) in Vec::from_iter(self.redirects.extract_if(.., is_due)) {
            for (socket, number) in redirect.channels {
                if let Some(client) = self.sockets.get(&socket) {
                    client.send_close(shard, number, context);
                }
            }
        }
    }
}
