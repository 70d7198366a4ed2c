//! A shard that this server leads: its state machine, behind batches of messages, so that a driver
//! may run it on any thread.

mod message;

use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use varve_core::{
    ConnectionId, Destination, KeyRead, LogRecord, Now, ProtocolError, ShardReport,
    ShardStateMachine, StoreRequest, StoreResult,
};
use varve_proto::codec::decode_next;
use varve_proto::limits::MAX_SHARD_COUNT;
use varve_proto::{ClientId, LeaderEpoch, MonotonicTime, ShardId};

pub(crate) use self::message::{
    ChannelId, ClientEvent, Input, LeaderLease, LinkId, MessageBatch, Output, SendMode,
};
pub use self::message::{ServerCall, ShardInput, ShardOutput};

/// Bytes that a shard sends on a channel before it waits for the socket to take them. Further
/// replies stay in the state machine, which bounds them.
const CHANNEL_WINDOW_BYTES: usize = 1 << 20;
/// A follower gets each batch in one frame, whose size is limited.
const LOG_BATCH_BYTES: usize = 2 << 20;
/// The least time between two reports of progress with equal contents.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(20);

/// Frames of one iteration, each with its sender.
type Frames<'a, S> = SmallVec<[(S, &'a [u8]); 64]>;

/// One period in which this server leads a shard.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Leadership {
    pub shard: ShardId,
    pub epoch: LeaderEpoch,
}

struct Channel {
    id: ChannelId,
    window_bytes: usize,
}

pub struct Shard {
    server: ShardStateMachine,
    /// The state machine sends nothing from this time on.
    lease_end: MonotonicTime,
    is_sending_early: bool,
    connections: FxHashMap<ChannelId, ConnectionId>,
    channels: FxHashMap<ConnectionId, Channel>,
    /// By shard index: the number of the open link.
    links: Vec<Option<u64>>,
    waiting_events: Vec<((ChannelId, ClientEvent), Vec<u8>)>,
    /// These wait, like the events, while the shard accepts no requests.
    pending_evictions: Vec<ClientId>,
    handled_client_bytes: usize,
    is_serving: bool,
    /// The latest `Output::Progress`, and its time.
    report: (Option<ShardReport>, MonotonicTime),
    destinations: Vec<Destination>,
    reads: Vec<KeyRead>,
    log_batch: Vec<u8>,
}

impl Shard {
    pub(crate) fn new(server: ShardStateMachine) -> Self {
        Self {
            server,
            lease_end: MonotonicTime::default(),
            is_sending_early: false,
            connections: FxHashMap::default(),
            channels: FxHashMap::default(),
            links: vec![None; MAX_SHARD_COUNT],
            waiting_events: Vec::new(),
            pending_evictions: Vec::new(),
            handled_client_bytes: 0,
            is_serving: false,
            report: Default::default(),
            destinations: Vec::new(),
            reads: Vec::new(),
            log_batch: Vec::new(),
        }
    }

    pub fn get_state_machine(&self) -> &ShardStateMachine {
        &self.server
    }

    /// The effects of a change appear in the next iteration.
    pub fn get_state_machine_mut(&mut self) -> &mut ShardStateMachine {
        &mut self.server
    }

    /// Returns when an iteration is due without input.
    pub fn get_next_deadline(&self) -> MonotonicTime {
        self.server.get_next_deadline()
    }

    /// Handles and empties `input`, and appends to `output`. `now` must have been read after the
    /// input arrived, because leases are checked against it. `complete_cached_reads` may remove the
    /// reads that it can answer without I/O, and returns their results.
    pub fn run_iteration(
        &mut self,
        now: Now,
        input: &mut ShardInput,
        output: &mut ShardOutput,
        complete_cached_reads: impl FnOnce(&mut Vec<KeyRead>) -> Vec<StoreResult>,
    ) {
        let output = &mut output.0;
        self.server.set_time(now);
        let now = now.monotonic;
        self.handle_inputs(input.0.take_messages(), now, output);
        input.0.clear();
        if self.server.get_next_deadline() <= now {
            self.server.handle_tick();
        }
        self.take_store_requests(output);
        for result in complete_cached_reads(&mut self.reads) {
            self.server.handle_store_result(result);
        }
        self.take_output(now, output);
    }

    fn is_accepting_requests(&self, now: MonotonicTime) -> bool {
        now < self.lease_end && self.server.is_accepting_client_frames()
    }

    /// Passes consecutive frames to the state machine together, which prefetches across them.
    fn handle_inputs<'a>(
        &mut self,
        inputs: impl Iterator<Item = (Input, &'a [u8])>,
        now: MonotonicTime,
        output: &mut MessageBatch<Output>,
    ) {
        let mut peer_frames = Frames::new();
        // Peers and the log go first, because they finish work that holds locks.
        let mut client_events = Frames::new();
        for (input, payload) in inputs {
            match input {
                Input::PeerFrame(peer) if self.links[peer.to_index()].is_none() => {}
                Input::PeerFrame(peer) => peer_frames.push((peer, payload)),
                Input::Client(channel, event) => client_events.push(((channel, event), payload)),
                input => {
                    self.handle_peer_frames(&mut peer_frames, output);
                    self.handle_control_input(input);
                }
            }
        }
        self.handle_peer_frames(&mut peer_frames, output);
        if !self.pending_evictions.is_empty() && self.is_accepting_requests(now) {
            self.evict_clients(output);
        }
        if self.waiting_events.is_empty() && self.is_accepting_requests(now) {
            return self.handle_client_events(client_events.drain(..), output);
        }
        let copy_event = |(event, frame): (_, &[u8])| (event, frame.to_vec());
        self.waiting_events.extend(client_events.drain(..).map(copy_event));
        if self.is_accepting_requests(now) {
            let events = std::mem::take(&mut self.waiting_events);
            self.handle_client_events(
                events.iter().map(|(event, frame)| (*event, &frame[..])),
                output,
            );
        }
    }

    #[cold]
    fn evict_clients(&mut self, output: &mut MessageBatch<Output>) {
        for connection in self.server.evict_clients(&std::mem::take(&mut self.pending_evictions)) {
            self.reject_connection(connection, ProtocolError::Evicted, output);
        }
    }

    /// Empties `frames`.
    fn handle_peer_frames(
        &mut self,
        frames: &mut Frames<'_, ShardId>,
        output: &mut MessageBatch<Output>,
    ) {
        for (peer, error) in self.server.handle_peer_frames(frames) {
            let number = self.links[peer.to_index()].expect("the frame's link is open");
            self.disconnect_peer(peer);
            output.push_message(Output::PeerError(LinkId { peer, number }, error));
        }
        frames.clear();
    }

    #[inline]
    fn handle_control_input(&mut self, input: Input) {
        match input {
            Input::Client(..) | Input::PeerFrame(_) => {
                unreachable!("`Shard::handle_inputs` handles these")
            }
            Input::ResumeChannel(channel) => {
                if let Some(connection) = self.connections.get(&channel) {
                    let channel = self.channels.get_mut(connection).expect("the maps agree");
                    channel.window_bytes = CHANNEL_WINDOW_BYTES;
                    self.destinations.push(Destination::Client(*connection));
                }
            }
            Input::CountRequests(count) => self.server.count_client_requests(count),
            Input::ConnectPeer(link) => {
                self.links[link.peer.to_index()] = Some(link.number);
                self.server.connect_peer(link.peer);
            }
            Input::DisconnectPeer(peer) => self.disconnect_peer(peer),
            Input::PeerReport(peer, report) => self.server.handle_peer_report(peer, report),
            Input::SetReachability(reachability) => self.server.set_reachability(*reachability),
            Input::LogDurable(position) => self.server.handle_log_durable(position),
            Input::SetLease(lease) => {
                self.lease_end = lease.output_end;
                self.server.record_lease_renewal(lease.output_end);
                self.server.set_leader_lease(lease.grant_end);
            }
            Input::SetSendMode(mode) => {
                self.is_sending_early = mode != SendMode::Durable;
                self.server.set_shipping_tentative(mode == SendMode::Tentative);
            }
            Input::StoreResult(result) => self.server.handle_store_result(result),
            Input::EvictClients(clients) => self.pending_evictions.extend(clients),
            Input::Call(call) => call(&mut self.server),
        }
    }

    fn disconnect_peer(&mut self, peer: ShardId) {
        self.links[peer.to_index()] = None;
        self.server.disconnect_peer(peer);
    }

    fn handle_client_events<'a>(
        &mut self,
        events: impl Iterator<Item = ((ChannelId, ClientEvent), &'a [u8])>,
        output: &mut MessageBatch<Output>,
    ) {
        let mut frames = Frames::new();
        for ((id, event), frame) in events {
            self.handled_client_bytes += event.get_queue_bytes(frame);
            if !matches!(event, ClientEvent::Frame) {
                self.handle_client_frames(&mut frames, output);
            }
            match event {
                ClientEvent::Open { is_administrator } => {
                    self.open_channel(id, is_administrator, output)
                }
                ClientEvent::Frame => {
                    frames.extend(self.connections.get(&id).map(|&connection| (connection, frame)))
                }
                ClientEvent::Close => self.close_channel(id),
            }
        }
        self.handle_client_frames(&mut frames, output);
    }

    /// Empties `frames`.
    fn handle_client_frames(
        &mut self,
        frames: &mut Frames<'_, ConnectionId>,
        output: &mut MessageBatch<Output>,
    ) {
        for (connection, error) in self.server.handle_client_frames(frames) {
            self.reject_connection(connection, error, output);
        }
        frames.clear();
    }

    fn reject_connection(
        &mut self,
        connection: ConnectionId,
        error: ProtocolError,
        output: &mut MessageBatch<Output>,
    ) {
        let id = self.channels[&connection].id;
        self.close_channel(id);
        output.push_message(Output::ClientError(id, error));
    }

    fn open_channel(
        &mut self,
        id: ChannelId,
        is_administrator: bool,
        output: &mut MessageBatch<Output>,
    ) {
        let connection = self.server.connect_client();
        if is_administrator {
            self.server.mark_administrator(connection);
        }
        output.push_message(Output::ChannelOpened(id));
        self.connections.insert(id, connection);
        self.channels.insert(connection, Channel { id, window_bytes: CHANNEL_WINDOW_BYTES });
    }

    fn close_channel(&mut self, id: ChannelId) {
        if let Some(connection) = self.connections.remove(&id) {
            self.channels.remove(&connection);
            self.server.disconnect_client(connection);
        }
    }

    fn take_store_requests(&mut self, output: &mut MessageBatch<Output>) {
        while let Some(request) = self.server.pop_store_request() {
            match request {
                StoreRequest::Read(read) => self.reads.push(read),
                request => output.push_message(Output::StoreRequest(request)),
            }
        }
    }

    fn take_output(&mut self, now: MonotonicTime, output: &mut MessageBatch<Output>) {
        if let Some(error) = self.server.get_fatal_error() {
            return output.push_message(Output::Failed(error.clone()));
        }
        if !self.is_serving && self.server.is_serving() && now < self.lease_end {
            self.is_serving = true;
            output.push_message(Output::Serving);
        }
        let report = self.server.create_report();
        if report != self.report.0 || now - self.report.1 >= PROGRESS_INTERVAL {
            self.report = (report, now);
            output.push_message(Output::Progress {
                report,
                queue_delay: self.server.get_queue_delay(),
            });
        }
        if self.server.is_log_flush_due() {
            self.server.take_log_batch(&mut self.log_batch);
            let mut records = self.log_batch.as_slice();
            while !records.is_empty() {
                output.push_payload(Output::LogBatch, split_batch(&mut records));
            }
        }
        self.take_store_requests(output);
        for read in self.reads.drain(..) {
            output.push_message(Output::StoreRequest(StoreRequest::Read(read)));
        }
        if self.handled_client_bytes > 0 {
            let byte_count = std::mem::take(&mut self.handled_client_bytes);
            output.push_message(Output::ClientBytesHandled(byte_count));
        }
        // The only check of the leader lease. Without it, another server may already lead the shard.
        if now < self.lease_end {
            self.take_frames(output);
            if self.is_sending_early {
                self.take_early_frames(output);
            }
        }
    }

    fn take_early_frames(&mut self, output: &mut MessageBatch<Output>) {
        let mut end_position = None;
        self.server.take_early_frames(|peer, position, frame| {
            if let Some(number) = self.links[peer.to_index()] {
                output.push_payload(Output::EarlyFrame(LinkId { peer, number }, position), frame);
                end_position = Some(position);
            }
        });
        if let Some(position) = end_position {
            output.push_message(Output::EarlyFramesEnd(position));
        }
    }

    fn take_frames(&mut self, output: &mut MessageBatch<Output>) {
        while let Some((connection, timer)) = self.server.pop_lease_timer() {
            if let Some(channel) = self.channels.get(&connection) {
                output.push_message(Output::ChannelAttached(channel.id, timer));
            }
        }
        self.server.take_ready_destinations(&mut self.destinations);
        for destination in self.destinations.drain(..) {
            let mut take_frame = |message| {
                output.push_with(message, |payload| {
                    self.server.take_frame(destination, payload);
                })
            };
            match destination {
                Destination::Peer(peer) => {
                    let Some(number) = self.links[peer.to_index()] else { continue };
                    while take_frame(Output::PeerFrame(LinkId { peer, number })) > 0 {}
                }
                Destination::Client(connection) => {
                    let channel = self.channels.get_mut(&connection);
                    let Some(channel) = channel.filter(|channel| channel.window_bytes > 0) else {
                        continue;
                    };
                    while channel.window_bytes > 0
                        && let byte_count @ 1.. = take_frame(Output::ClientFrame(channel.id))
                    {
                        channel.window_bytes = channel.window_bytes.saturating_sub(byte_count);
                    }
                    if channel.window_bytes == 0 {
                        output.push_message(Output::WindowFull(channel.id));
                    }
                }
            }
        }
    }
}

/// Removes and returns the first `records`, up to the first boundary after `LOG_BATCH_BYTES`.
fn split_batch<'a>(records: &mut &'a [u8]) -> &'a [u8] {
    let batch = *records;
    if batch.len() <= LOG_BATCH_BYTES {
        return std::mem::take(records);
    }
    while batch.len() - records.len() < LOG_BATCH_BYTES {
        decode_next::<LogRecord>(records).expect("the shard's own records are valid");
    }
    &batch[..batch.len() - records.len()]
}
