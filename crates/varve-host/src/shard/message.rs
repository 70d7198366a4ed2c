//! What a [`Host`](crate::Host) and a [`Shard`](crate::Shard) send each other, in order.

use std::time::Duration;

use varve_core::{
    FatalError, LeaseTimer, ProtocolError, Reachability, ShardReport, ShardStateMachine,
    StoreRequest, StoreResult,
};
use varve_proto::{ClientId, LogPosition, MonotonicTime, ShardId};

use crate::SocketId;

/// A client's channel to one shard.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct ChannelId {
    pub(crate) socket: SocketId,
    pub(crate) number: u32,
}

/// A connection between two shards. `number` differs for each connection of a pair, so that output
/// for a closed one is never sent on its successor.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct LinkId {
    pub(crate) peer: ShardId,
    pub(crate) number: u64,
}

/// The time during which no other server can lead the shard.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct LeaderLease {
    /// The state machine sends nothing from this time on.
    pub(crate) output_end: MonotonicTime,
    /// No client's lease lasts beyond this time.
    pub(crate) grant_end: MonotonicTime,
}

/// When a shard's transaction records and votes leave.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum SendMode {
    /// Once they are durable.
    Durable,
    /// In early frames. They save a hop only if the shard has followers.
    Early,
    /// The same, but participants receive a record at once, as tentative.
    Tentative,
}

/// Runs on a shard's thread, so it must be short.
pub type ServerCall = Box<dyn FnOnce(&mut ShardStateMachine) + Send>;

/// These keep their order among themselves, and wait while the shard accepts no requests.
#[derive(Clone, Copy)]
pub(crate) enum ClientEvent {
    Open { is_administrator: bool },
    Frame,
    Close,
}

impl ClientEvent {
    /// Returns the memory that the event, with its `frame`, takes in a queue.
    #[inline]
    pub(crate) fn get_queue_bytes(self, frame: &[u8]) -> usize {
        size_of::<(ChannelId, Self, Vec<u8>)>() + frame.len()
    }
}

pub(crate) enum Input {
    Client(ChannelId, ClientEvent),
    /// Answers [`Output::WindowFull`] once the socket has taken the channel's frames.
    ResumeChannel(ChannelId),
    /// The host has answered this many requests of clients itself.
    CountRequests(u64),
    ConnectPeer(LinkId),
    PeerFrame(ShardId),
    DisconnectPeer(ShardId),
    PeerReport(ShardId, ShardReport),
    SetReachability(Box<Reachability>),
    /// The log is on every in-sync replica up to this position.
    LogDurable(LogPosition),
    SetLease(LeaderLease),
    SetSendMode(SendMode),
    StoreResult(StoreResult),
    EvictClients(Vec<ClientId>),
    Call(ServerCall),
}

pub(crate) enum Output {
    ChannelOpened(ChannelId),
    ChannelAttached(ChannelId, LeaseTimer),
    ClientFrame(ChannelId),
    /// The shard sends nothing more on the channel until [`Input::ResumeChannel`].
    WindowFull(ChannelId),
    ClientError(ChannelId, ProtocolError),
    /// This many bytes of clients' frames have left the shard's queue.
    ClientBytesHandled(usize),
    PeerFrame(LinkId),
    /// The peer must not receive it before the log is durable through this position.
    EarlyFrame(LinkId, LogPosition),
    /// Follows the early frames with this position.
    EarlyFramesEnd(LogPosition),
    PeerError(LinkId, ProtocolError),
    LogBatch,
    StoreRequest(StoreRequest),
    Serving,
    /// Sent when `report` changes, and periodically as proof of progress.
    Progress {
        report: Option<ShardReport>,
        queue_delay: Duration,
    },
    Failed(FatalError),
}

/// Messages, each with a payload that may be empty.
pub(crate) struct MessageBatch<M> {
    messages: Vec<(M, usize)>,
    payloads: Vec<u8>,
}

impl<M> Default for MessageBatch<M> {
    fn default() -> Self {
        Self { messages: Vec::new(), payloads: Vec::new() }
    }
}

impl<M> MessageBatch<M> {
    pub(crate) fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    /// Counts the payloads, and one byte for each message.
    pub(crate) fn count_bytes(&self) -> usize {
        self.messages.len() + self.payloads.len()
    }

    #[inline]
    pub(crate) fn push_message(&mut self, message: M) {
        self.messages.push((message, 0));
    }

    #[inline]
    pub(crate) fn push_payload(&mut self, message: M, payload: &[u8]) {
        self.payloads.extend_from_slice(payload);
        self.messages.push((message, payload.len()));
    }

    /// Adds `message` if `append_payload` appends anything. Returns the count of those bytes.
    #[inline]
    pub(crate) fn push_with(
        &mut self,
        message: M,
        append_payload: impl FnOnce(&mut Vec<u8>),
    ) -> usize {
        let start = self.payloads.len();
        append_payload(&mut self.payloads);
        let byte_count = self.payloads.len() - start;
        if byte_count > 0 {
            self.messages.push((message, byte_count));
        }
        byte_count
    }

    /// Removes all messages. [`Self::clear`] must follow, once their payloads have been used.
    #[inline]
    pub(crate) fn take_messages(&mut self) -> impl Iterator<Item = (M, &[u8])> {
        let mut payloads = self.payloads.as_slice();
        self.messages.drain(..).map(move |(message, byte_count)| {
            (message, payloads.split_off(..byte_count).expect("each payload was appended"))
        })
    }

    pub(crate) fn clear(&mut self) {
        self.messages.clear();
        self.payloads.clear();
    }

    /// Empties the batch, and keeps its memory.
    #[inline]
    pub(crate) fn drain_messages(&mut self, mut handle_message: impl FnMut(M, &[u8])) {
        self.take_messages().for_each(|(message, payload)| handle_message(message, payload));
        self.clear();
    }
}

/// The input of one iteration of a shard. A driver reuses it.
#[derive(Default)]
pub struct ShardInput(pub(crate) MessageBatch<Input>);

/// The output of one iteration of a shard. A driver reuses it.
#[derive(Default)]
pub struct ShardOutput(pub(crate) MessageBatch<Output>);

impl ShardOutput {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
