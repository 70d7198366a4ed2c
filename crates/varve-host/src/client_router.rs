//! Routes the channels of client connections to the shards that this server leads.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use varve_core::ProtocolError;
use varve_proto::codec::encode_value;
use varve_proto::{ChannelHeader, SectionKind, ShardId, ShardSet};

use crate::context::Context;
use crate::frame_queue::FrameQueues;
use crate::led_shards::LedShards;
use crate::shard::{ChannelId, ClientEvent, Input};
use crate::{Endpoint, SocketId};

/// Replies about the cluster map that may wait for one socket. No shard's window covers them.
const MAX_MAP_REPLY_COUNT: usize = 256;

struct ClientSocket {
    is_administrator: bool,
    /// The shard and the number of each open channel.
    channels: SmallVec<[(ShardId, u32); 4]>,
    /// The shards that wait for the socket to take their frames.
    blocked_shards: ShardSet,
    map_reply_count: usize,
}

impl ClientSocket {
    fn count_map_reply(&mut self) -> Result<(), ProtocolError> {
        self.map_reply_count += 1;
        if self.map_reply_count > MAX_MAP_REPLY_COUNT {
            return Err(ProtocolError::LimitExceeded {
                name: "the count of unread replies about the cluster map",
                value: self.map_reply_count,
                limit: MAX_MAP_REPLY_COUNT,
            });
        }
        Ok(())
    }

    fn remove_channel(&mut self, shard: ShardId) -> Option<u32> {
        self.blocked_shards.remove(shard);
        let index = self.channels.iter().position(|&(open, _)| open == shard)?;
        Some(self.channels.swap_remove(index).1)
    }
}

pub(crate) struct ClientRouter {
    sockets: FxHashMap<SocketId, ClientSocket>,
    last_socket: u64,
    /// Bound on each shard's queue of client events.
    queue_bytes: usize,
}

impl ClientRouter {
    pub(crate) fn new(queue_bytes: usize) -> Self {
        Self { sockets: FxHashMap::default(), last_socket: 0, queue_bytes }
    }

    pub(crate) fn add_socket(&mut self, is_administrator: bool) -> SocketId {
        self.last_socket += 1;
        let socket = ClientSocket {
            is_administrator,
            channels: SmallVec::new(),
            blocked_shards: ShardSet::EMPTY,
            map_reply_count: 0,
        };
        self.sockets.insert(SocketId(self.last_socket), socket);
        SocketId(self.last_socket)
    }

    pub(crate) fn remove_socket(&mut self, socket: SocketId, shards: &mut LedShards) {
        let Some(client) = self.sockets.remove(&socket) else { return };
        for (shard, number) in client.channels {
            let led = shards.get_shard(shard);
            led.push_client_event(ChannelId { socket, number }, ClientEvent::Close, &[]);
        }
    }

    /// Returns false while the queues of all led shards are full.
    pub(crate) fn is_accepting_frames(&self, shards: &LedShards) -> bool {
        shards.0.is_empty()
            || shards.0.values().any(|led| led.queued_client_bytes < self.queue_bytes)
    }

    #[inline]
    pub(crate) fn handle_frame(
        &mut self,
        socket: SocketId,
        frame: &[u8],
        shards: &mut LedShards,
        context: &mut Context,
    ) -> Result<(), ProtocolError> {
        let (ChannelHeader { kind, shard, channel: number }, body) =
            ChannelHeader::split_frame(frame)?;
        let channel = ChannelId { socket, number };
        let client = self.sockets.get_mut(&socket).expect("the client is connected");
        let is_open = client.channels.contains(&(shard, number));
        match (kind, shards.find_shard(shard)) {
            (SectionKind::Opened, _) => {
                return Err(ProtocolError::Invalid("a client sent a section of kind Opened"));
            }
            (SectionKind::Leaders, _) => {
                client.count_map_reply()?;
                let hints = context.logs.replicator.get_map().list_leader_hints();
                send_section(kind, shard, channel, &encode_value(&hints), &mut context.queues);
            }
            (SectionKind::ReplicationStatus, _) => {
                client.count_map_reply()?;
                let status = context.logs.replicator.get_status();
                send_section(kind, shard, channel, &encode_value(&status), &mut context.queues);
            }
            (SectionKind::Open, None) => send_close(shard, channel, context),
            (SectionKind::Open, Some(led)) => {
                if let Some(number) = client.remove_channel(shard) {
                    led.push_client_event(ChannelId { socket, number }, ClientEvent::Close, &[]);
                }
                if led.queued_client_bytes >= self.queue_bytes {
                    send_close(shard, channel, context);
                    return Ok(());
                }
                client.channels.push((shard, number));
                let event = ClientEvent::Open { is_administrator: client.is_administrator };
                led.push_client_event(channel, event, &[]);
            }
            (SectionKind::Data, Some(led))
                if is_open && led.queued_client_bytes < self.queue_bytes =>
            {
                led.push_client_event(channel, ClientEvent::Frame, body);
            }
            (SectionKind::Data | SectionKind::Close, Some(led)) if is_open => {
                client.remove_channel(shard);
                led.push_client_event(channel, ClientEvent::Close, &[]);
                // Leaving the frame in its socket would stall the client's other shards.
                if kind == SectionKind::Data {
                    send_close(shard, channel, context);
                }
            }
            // The client has not received the channel's `Close` yet.
            (SectionKind::Data | SectionKind::Close, _) => {}
        }
        Ok(())
    }

    #[inline]
    pub(crate) fn send_frame(
        &self,
        kind: SectionKind,
        shard: ShardId,
        channel: ChannelId,
        body: &[u8],
        queues: &mut FrameQueues,
    ) {
        let client = self.sockets.get(&channel.socket);
        if client.is_some_and(|client| client.channels.contains(&(shard, channel.number))) {
            send_section(kind, shard, channel, body, queues);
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
        client.map_reply_count = 0;
        let blocked_shards = std::mem::take(&mut client.blocked_shards);
        for &(shard, number) in &client.channels {
            if blocked_shards.contains(shard) {
                let led = shards.get_shard(shard);
                led.input.push_message(Input::ResumeChannel(ChannelId { socket, number }));
            }
        }
    }

    /// Closes all channels of `shard`, which this server no longer leads.
    pub(crate) fn close_channels(&mut self, shard: ShardId, context: &mut Context) {
        for (&socket, client) in &mut self.sockets {
            if let Some(number) = client.remove_channel(shard) {
                send_close(shard, ChannelId { socket, number }, context);
            }
        }
    }
}

fn send_close(shard: ShardId, channel: ChannelId, context: &mut Context) {
    let hint = encode_value(&context.find_leader(shard));
    send_section(SectionKind::Close, shard, channel, &hint, &mut context.queues);
}

#[inline]
fn send_section(
    kind: SectionKind,
    shard: ShardId,
    channel: ChannelId,
    body: &[u8],
    queues: &mut FrameQueues,
) {
    queues.push_frame(Endpoint::Client(channel.socket), |output| {
        ChannelHeader { kind, shard, channel: channel.number }.append_encoded(output);
        output.extend_from_slice(body);
    });
}
