//! Everything that leaves the shard: log records and messages.
//!
//! The output rule is enforced here: a message waits until the log is durable through every
//! record that it depends on. Only for early frames does the driver enforce it.
//!
//! A tentative record (a late vote) is exempt. With replicas, records and votes wait on the receiver's
//! server, and all other messages on the sender's. A read waits only if it shows a one-shard change
//! that is not durable yet.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::Serialize;
use varve_proto::codec::append_encoded;
use varve_proto::limits::MAX_SHARD_COUNT;
use varve_proto::{LogPosition, MonotonicTime, ShardId, ShardMessage, ShardSet};
use varve_txn::{Effects, EngineMessage, EngineRecord, SendPolicy};

use crate::{LogRecord, PeerMessage, Settings, TransactionRecord};

/// Queries are refused while their connection has this many bytes that the driver has not taken.
const MAX_CLIENT_BACKLOG_BYTES: usize = 16 << 20;
/// A completed write counts for this long, because an idle shard has no later one to replace it.
const LOG_LATENCY_LIFETIME: Duration = Duration::from_secs(10);

/// A client's connection. The number is not reused while the shard runs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Destination {
    Peer(ShardId),
    Client(ConnectionId),
}

#[derive(Clone, Copy)]
enum Recipients {
    Peers(ShardSet),
    /// Peers, for a transaction record.
    Voters(ShardSet),
    Client(ConnectionId),
}

struct HeldMessage {
    position: LogPosition,
    recipients: Recipients,
    byte_count: usize,
    may_leave_early: bool,
}

/// The unsent messages of one connection.
#[derive(Default)]
struct Queue {
    /// Frames that have reached their size.
    full_frames: VecDeque<Vec<u8>>,
    frame: Vec<u8>,
    /// The bytes of `full_frames`, and of messages that wait for the log or for the store.
    backlog_bytes: usize,
    prepare_count: u64,
    is_reported: bool,
}

/// The connections' queues, which hold only messages that may leave.
struct Queues {
    shard: ShardId,
    frame_bytes: usize,
    /// `None` while the peer is not connected. This shard's own queue is its loopback.
    peers: Vec<Option<Queue>>,
    clients: FxHashMap<ConnectionId, Queue>,
    ready: Vec<Destination>,
}

impl Queues {
    fn new(shard: ShardId, connected_peers: ShardSet, settings: &Settings) -> Self {
        let peers = ShardSet::from_count(MAX_SHARD_COUNT).iter();
        Self {
            shard,
            frame_bytes: settings.frame_bytes,
            peers: peers.map(|peer| connected_peers.contains(peer).then(Queue::default)).collect(),
            clients: FxHashMap::default(),
            ready: Vec::new(),
        }
    }

    #[inline]
    fn get_queue(&mut self, destination: Destination) -> Option<&mut Queue> {
        match destination {
            Destination::Peer(peer) => self.peers.get_mut(peer.to_index())?.as_mut(),
            Destination::Client(connection) => self.clients.get_mut(&connection),
        }
    }

    #[inline]
    fn push_message(&mut self, destination: Destination, write: impl FnOnce(&mut Queue)) {
        let (frame_bytes, is_loopback) =
            (self.frame_bytes, destination == Destination::Peer(self.shard));
        let Some(queue) = self.get_queue(destination) else { return };
        write(queue);
        if is_loopback {
            return;
        }
        if queue.frame.len() >= frame_bytes {
            queue.backlog_bytes += queue.frame.len();
            queue.full_frames.push_back(std::mem::take(&mut queue.frame));
        }
        if !std::mem::replace(&mut queue.is_reported, true) {
            self.ready.push(destination);
        }
    }

    #[inline]
    fn push_reserved(&mut self, connection: ConnectionId, reserved_bytes: usize, bytes: &[u8]) {
        self.push_message(Destination::Client(connection), |queue| {
            queue.backlog_bytes -= reserved_bytes;
            queue.frame.extend_from_slice(bytes);
        });
    }

    #[inline]
    fn push_bytes(&mut self, recipients: Recipients, bytes: &[u8]) {
        match recipients {
            Recipients::Client(connection) => {
                self.push_message(Destination::Client(connection), |queue| {
                    queue.frame.extend_from_slice(bytes)
                });
            }
            Recipients::Peers(peers) | Recipients::Voters(peers) => {
                for peer in peers.iter() {
                    self.push_message(Destination::Peer(peer), |queue| {
                        queue.frame.extend_from_slice(bytes);
                        queue.prepare_count +=
                            u64::from(matches!(recipients, Recipients::Voters(_)));
                    });
                }
            }
        }
    }
}

pub(crate) struct Outbox {
    queues: Queues,
    /// Empty outside `take_early_frames`.
    early_queues: Queues,
    /// The records after `taken`.
    batch: Vec<u8>,
    taken: LogPosition,
    durable: LogPosition,
    /// Something waits for the log to be durable through this position.
    awaited: LogPosition,
    /// The end of the last transaction record or `Started` record.
    last_transaction_end: LogPosition,
    now: MonotonicTime,
    lazy_flush_delay: Duration,
    batch_start_time: MonotonicTime,
    /// Since when the log has been writing without a completion, or `NEVER`.
    write_start_time: MonotonicTime,
    last_write_duration: Duration,
    last_write_end_time: MonotonicTime,
    /// In the order of their positions.
    held: VecDeque<HeldMessage>,
    held_bytes: Vec<u8>,
    /// The prefixes of `held` and `held_bytes` that `take_early_frames` has scanned.
    scanned_message_count: usize,
    scanned_byte_count: usize,
    /// See [`crate::ShardStateMachine::set_shipping_tentative`].
    pub(crate) is_shipping_tentative: bool,
    pub(crate) update_request_count: u64,
    pub(crate) shipped_record_count: u64,
}

impl Outbox {
    pub(crate) fn new(shard: ShardId, position: LogPosition, settings: &Settings) -> Self {
        let other_shards = ShardSet::from_count(MAX_SHARD_COUNT) - shard.into();
        Self {
            queues: Queues::new(shard, shard.into(), settings),
            early_queues: Queues::new(shard, other_shards, settings),
            batch: Vec::new(),
            write_start_time: MonotonicTime::NEVER,
            last_write_duration: Duration::ZERO,
            last_write_end_time: MonotonicTime::default(),
            taken: position,
            durable: position,
            awaited: position,
            last_transaction_end: position,
            now: MonotonicTime::default(),
            lazy_flush_delay: settings.lazy_flush_delay,
            batch_start_time: MonotonicTime::default(),
            held: VecDeque::new(),
            held_bytes: Vec::new(),
            scanned_message_count: 0,
            scanned_byte_count: 0,
            is_shipping_tentative: false,
            update_request_count: 0,
            shipped_record_count: 0,
        }
    }

    pub(crate) fn set_time(&mut self, now: MonotonicTime) {
        self.now = now;
        if self.batch.is_empty() {
            self.batch_start_time = now;
        }
    }

    #[inline]
    pub(crate) fn get_end_position(&self) -> LogPosition {
        LogPosition(self.taken.0 + self.batch.len() as u64)
    }

    pub(crate) fn get_durable_position(&self) -> LogPosition {
        self.durable
    }

    pub(crate) fn get_last_transaction_end(&self) -> LogPosition {
        self.last_transaction_end
    }

    #[inline]
    pub(crate) fn mark_transaction_end(&mut self) {
        self.last_transaction_end = self.get_end_position();
    }

    /// Advances past replayed records, which are durable.
    pub(crate) fn skip_replayed(&mut self, byte_count: usize) {
        self.taken.0 += byte_count as u64;
        self.durable = self.taken;
    }

    #[inline]
    pub(crate) fn append_record(&mut self, record: &LogRecord) {
        append_encoded(record, &mut self.batch);
    }

    /// `message` is an encoded `PeerMessage::Prepare` or `PeerMessage::TentativePrepare`.
    #[inline]
    pub(crate) fn append_received_transaction(&mut self, message: &[u8]) {
        self.batch.push(TransactionRecord::TAG);
        self.batch.extend_from_slice(&message[1..]);
    }

    #[inline]
    pub(crate) fn append_transaction(&mut self, record: &TransactionRecord) {
        record.append_tagged(&mut self.batch);
    }

    /// Appends this coordinator's record, and ships it to the other participants: at once if it
    /// `is_tentative`, and otherwise once it is durable, so that it proves that the coordinator has it.
    /// Each of `preceding_messages` travels directly before it.
    #[inline]
    pub(crate) fn ship_transaction(
        &mut self,
        record: &TransactionRecord,
        is_tentative: bool,
        preceding_messages: impl Iterator<Item = (ShardId, PeerMessage)>,
    ) {
        let start = self.batch.len();
        self.append_transaction(record);
        let policy =
            if is_tentative { SendPolicy::Immediate } else { SendPolicy::DeliverAfterSync };
        for (peer, message) in preceding_messages {
            self.send_to_peers(peer, &message, policy);
        }
        let voters = Recipients::Voters(record.header.get_voters());
        let bytes = &mut self.batch[start..];
        if is_tentative {
            bytes[0] = TransactionRecord::TENTATIVE_TAG;
            self.queues.push_bytes(voters, bytes);
            bytes[0] = TransactionRecord::TAG;
        } else {
            self.held_bytes.extend_from_slice(bytes);
            self.hold_message(voters, self.batch.len() - start, policy);
        }
    }

    /// Makes the records appended so far due for a flush.
    pub(crate) fn request_flush(&mut self) {
        self.awaited = self.get_end_position();
    }

    #[inline]
    fn hold_message(&mut self, recipients: Recipients, byte_count: usize, policy: SendPolicy) {
        if let Recipients::Client(connection) = recipients {
            self.reserve_client_bytes(connection, byte_count);
        }
        self.held.push_back(HeldMessage {
            position: self.get_end_position(),
            recipients,
            byte_count,
            may_leave_early: policy == SendPolicy::DeliverAfterSync,
        });
        if policy != SendPolicy::AfterLazySync {
            self.request_flush();
        }
    }

    #[inline]
    fn send_message(
        &mut self,
        recipients: Recipients,
        message: &impl Serialize,
        policy: SendPolicy,
    ) {
        self.write_message(recipients, |output| append_encoded(message, output), policy);
    }

    /// Like `send_to_client`, for the message that `encode` appends.
    #[inline]
    pub(crate) fn write_to_client(
        &mut self,
        connection: ConnectionId,
        encode: impl FnOnce(&mut Vec<u8>),
        policy: SendPolicy,
    ) {
        self.write_message(Recipients::Client(connection), encode, policy);
    }

    #[inline]
    fn write_message(
        &mut self,
        recipients: Recipients,
        encode: impl FnOnce(&mut Vec<u8>),
        policy: SendPolicy,
    ) {
        let start = self.held_bytes.len();
        encode(&mut self.held_bytes);
        if policy == SendPolicy::Immediate || self.durable == self.get_end_position() {
            self.queues.push_bytes(recipients, &self.held_bytes[start..]);
            self.held_bytes.truncate(start);
        } else {
            self.hold_message(recipients, self.held_bytes.len() - start, policy);
        }
    }

    #[inline]
    pub(crate) fn send_to_peers(
        &mut self,
        peers: impl Into<ShardSet>,
        message: &PeerMessage,
        policy: SendPolicy,
    ) {
        self.send_message(Recipients::Peers(peers.into()), message, policy);
    }

    #[inline]
    pub(crate) fn send_to_client(
        &mut self,
        connection: ConnectionId,
        message: &ShardMessage,
        policy: SendPolicy,
    ) {
        self.send_message(Recipients::Client(connection), message, policy);
    }

    /// Counts a later message toward the backlog of `connection`.
    #[inline]
    pub(crate) fn reserve_client_bytes(&mut self, connection: ConnectionId, byte_count: usize) {
        if let Some(queue) = self.queues.clients.get_mut(&connection) {
            queue.backlog_bytes += byte_count;
        }
    }

    /// Sends an encoded message at once, in place of `reserved_bytes`.
    pub(crate) fn send_reserved_to_client(
        &mut self,
        connection: ConnectionId,
        reserved_bytes: usize,
        bytes: &[u8],
    ) {
        self.queues.push_reserved(connection, reserved_bytes, bytes);
    }

    #[inline]
    pub(crate) fn is_client_backlogged(&self, connection: ConnectionId) -> bool {
        let queue = self.queues.clients.get(&connection);
        queue.is_some_and(|queue| queue.backlog_bytes >= MAX_CLIENT_BACKLOG_BYTES)
    }

    /// Returns when a message may leave that depends on the log through `position`.
    #[inline]
    pub(crate) fn get_send_policy(&self, position: LogPosition) -> SendPolicy {
        if position <= self.durable { SendPolicy::Immediate } else { SendPolicy::AfterSync }
    }

    /// Returns the peers with messages that leave once the log is durable through `position`.
    pub(crate) fn list_awaiting_peers(&self, position: LogPosition) -> ShardSet {
        let messages = self.held.iter().take_while(|message| message.position <= position);
        messages.fold(ShardSet::EMPTY, |all_peers, message| match message.recipients {
            Recipients::Peers(peers) | Recipients::Voters(peers) => all_peers | peers,
            Recipients::Client(_) => all_peers,
        })
    }

    pub(crate) fn set_durable_position(&mut self, position: LogPosition) {
        assert!(position <= self.taken, "position {position:?} was never handed to the log");
        self.durable = self.durable.max(position);
        self.last_write_duration = self.now - self.write_start_time;
        self.last_write_end_time = self.now;
        self.write_start_time =
            if self.durable < self.taken { self.now } else { MonotonicTime::NEVER };
        let mut start = 0;
        while let Some(message) = self.held.pop_front_if(|message| message.position <= position) {
            let bytes = &self.held_bytes[start..][..message.byte_count];
            match message.recipients {
                Recipients::Client(connection) => {
                    self.queues.push_reserved(connection, bytes.len(), bytes)
                }
                recipients => self.queues.push_bytes(recipients, bytes),
            }
            start += message.byte_count;
            self.scanned_message_count = self.scanned_message_count.saturating_sub(1);
        }
        self.held_bytes.drain(..start);
        self.scanned_byte_count = self.scanned_byte_count.saturating_sub(start);
    }

    /// See [`crate::ShardStateMachine::take_early_frames`].
    pub(crate) fn take_early_frames(
        &mut self,
        mut send_frame: impl FnMut(ShardId, LogPosition, &[u8]),
    ) {
        let unscanned = self.held.range_mut(self.scanned_message_count..);
        for message in unscanned.take_while(|message| message.position <= self.taken) {
            if message.may_leave_early {
                let bytes = &self.held_bytes[self.scanned_byte_count..][..message.byte_count];
                self.early_queues.push_bytes(message.recipients, bytes);
                message.recipients = Recipients::Peers(ShardSet::EMPTY);
            }
            self.scanned_message_count += 1;
            self.scanned_byte_count += message.byte_count;
        }
        while let Some(destination @ Destination::Peer(peer)) = self.early_queues.ready.pop() {
            let queue = self.early_queues.get_queue(destination).expect("a ready queue exists");
            queue.full_frames.drain(..).for_each(|frame| send_frame(peer, self.taken, &frame));
            if !queue.frame.is_empty() {
                send_frame(peer, self.taken, &queue.frame);
                queue.frame.clear();
            }
            self.update_request_count += u64::from(queue.prepare_count > 0);
            self.shipped_record_count += std::mem::take(&mut queue.prepare_count);
            (queue.backlog_bytes, queue.is_reported) = (0, false);
        }
    }

    pub(crate) fn get_log_latency(&self) -> Duration {
        let is_recent = self.now - self.last_write_end_time < LOG_LATENCY_LIFETIME;
        let recent_duration = if is_recent { self.last_write_duration } else { Duration::ZERO };
        recent_duration.max(self.now - self.write_start_time)
    }

    /// Returns when the pending records must be written.
    pub(crate) fn get_flush_deadline(&self) -> MonotonicTime {
        if self.batch.is_empty() {
            MonotonicTime::NEVER
        } else if self.awaited > self.taken {
            MonotonicTime::default()
        } else {
            self.batch_start_time + self.lazy_flush_delay
        }
    }

    pub(crate) fn take_log_batch(&mut self, batch: &mut Vec<u8>) -> LogPosition {
        self.taken = self.get_end_position();
        if self.durable < self.taken {
            self.write_start_time = self.write_start_time.min(self.now);
        }
        self.batch_start_time = self.now;
        batch.clear();
        std::mem::swap(&mut self.batch, batch);
        self.taken
    }

    /// Opens or closes a connection, and discards what is queued for it.
    pub(crate) fn set_connected(&mut self, destination: Destination, is_connected: bool) {
        match destination {
            Destination::Peer(peer) => {
                self.queues.peers[peer.to_index()] = is_connected.then(Queue::default)
            }
            Destination::Client(connection) if is_connected => {
                self.queues.clients.insert(connection, Queue::default());
            }
            Destination::Client(connection) => {
                self.queues.clients.remove(&connection);
            }
        }
    }

    pub(crate) fn list_client_connections(&self) -> Vec<ConnectionId> {
        self.queues.clients.keys().copied().collect()
    }

    pub(crate) fn is_client_connected(&self, connection: ConnectionId) -> bool {
        self.queues.clients.contains_key(&connection)
    }

    pub(crate) fn take_ready_destinations(&mut self, destinations: &mut Vec<Destination>) {
        destinations.append(&mut self.queues.ready);
    }

    pub(crate) fn take_frame(&mut self, destination: Destination, output: &mut Vec<u8>) -> bool {
        let Some(queue) = self.queues.get_queue(destination) else { return false };
        let start = output.len();
        match queue.full_frames.pop_front() {
            Some(frame) => {
                queue.backlog_bytes -= frame.len();
                output.extend_from_slice(&frame);
            }
            None => output.append(&mut queue.frame),
        }
        queue.is_reported = !queue.frame.is_empty() || !queue.full_frames.is_empty();
        let prepare_count = std::mem::take(&mut queue.prepare_count);
        self.update_request_count += u64::from(prepare_count > 0);
        self.shipped_record_count += prepare_count;
        output.len() > start
    }

    /// Returns the messages that this shard has sent to itself.
    #[inline]
    pub(crate) fn take_loopback(&mut self) -> Option<Vec<u8>> {
        let queue = self.queues.peers[self.queues.shard.to_index()].as_mut()?;
        (!queue.frame.is_empty()).then(|| std::mem::take(&mut queue.frame))
    }
}

impl Effects for Outbox {
    #[inline]
    fn append_engine_record(&mut self, record: EngineRecord) {
        self.append_record(&LogRecord::Engine(record));
    }

    #[inline]
    fn send_engine_message(
        &mut self,
        shards: ShardSet,
        message: EngineMessage,
        policy: SendPolicy,
    ) {
        self.send_to_peers(shards, &PeerMessage::Engine(message), policy);
    }
}
