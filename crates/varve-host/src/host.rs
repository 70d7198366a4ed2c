//! The calls of a server's driver.

use std::collections::{BTreeMap, VecDeque};

use varve_core::{Config, FatalError, ProtocolError, Server, StoreRequest};
use varve_proto::codec::decode_value;
use varve_proto::{HostId, LeaderHint, LogPosition, MonotonicTime, ServerId, ServerStatus};

use crate::client_router::ClientRouter;
use crate::frame_queue::FrameQueues;
use crate::led_shards::{LedShard, LedShards};
use crate::log::SharedLog;
use crate::peer_router::PeerRouter;
use crate::shard::{Input, Output};
use crate::{
    CheckpointSource, Conditions, Endpoint, HostConfig, HostMessage, Job, JobResult, Leadership,
    LogEntry, LogReplay, ReplicaBase, RestoreError, RestoredLog, ServerCall, ShardInput,
    ShardOutput, SocketId, StoreId,
};

/// A shard's log and store on this server.
struct Replica {
    base: ReplicaBase,
    end: LogPosition,
    /// For each batch that is not durable, its physical and its logical end.
    unsynced: VecDeque<(LogPosition, LogPosition)>,
    /// The position of the checkpoint that is being written.
    checkpoint: Option<LogPosition>,
    is_checkpoint_requested: bool,
}

/// One metadata server. Its driver repeats these steps:
///
/// 1. Report connections, frames, [`Host::handle_log_durable`] and [`Host::handle_job_result`].
/// 2. For each [`Shard`](crate::Shard) that has input or a due deadline, call
///    [`Host::take_shard_input`] and run an iteration on any thread. Pass its output to
///    [`Host::handle_shard_output`], in this round or a later one.
/// 3. Stop at a [`Host::get_fatal_error`], and close the connection of each
///    [`Host::pop_protocol_error`].
/// 4. Start each [`Host::pop_job`] and, unless one is being written, [`Host::take_log_batch`].
/// 5. Send the frames of [`Host::take_ready_endpoints`].
pub struct Host {
    config: HostConfig,
    conditions: Conditions,
    now: MonotonicTime,
    start_time: MonotonicTime,
    log: SharedLog,
    replicas: BTreeMap<ServerId, Replica>,
    shards: LedShards,
    clients: ClientRouter,
    peers: PeerRouter,
    queues: FrameQueues,
    jobs: VecDeque<Job>,
    protocol_errors: Vec<(Endpoint, ProtocolError)>,
    notices: VecDeque<String>,
    fatal_error: Option<FatalError>,
}

impl Host {
    pub fn new(
        config: HostConfig,
        mut restored: RestoredLog,
        now: MonotonicTime,
    ) -> Result<Self, RestoreError> {
        if let Some((_, error)) = restored.failures.pop() {
            return Err(error);
        }
        let mut host = Self {
            conditions: Conditions { shard_count: config.host_count, ..Conditions::default() },
            log: restored.log,
            replicas: BTreeMap::new(),
            shards: LedShards::default(),
            clients: ClientRouter::new(config.settings.client_queue_bytes),
            peers: PeerRouter::new(config.host),
            queues: FrameQueues::default(),
            jobs: VecDeque::new(),
            protocol_errors: Vec::new(),
            notices: VecDeque::new(),
            fatal_error: None,
            now,
            start_time: now,
            config,
        };
        for (shard, restored) in restored.replicas {
            let base = restored.base;
            let end = restored.batches.last().map_or(base.position, |batch| batch.get_end());
            let replica = Replica {
                base,
                end,
                unsynced: VecDeque::new(),
                checkpoint: None,
                is_checkpoint_requested: false,
            };
            host.replicas.insert(shard, replica);
            let mut led = LedShard::new(0, end);
            led.update_progress(end, MonotonicTime::NEVER);
            host.shards.0.insert(shard, led);
            let config = Config {
                server: shard,
                server_count: host.config.host_count,
                settings: host.config.shard_settings.clone(),
            };
            let batches = restored.batches.into_iter().map(|batch| batch.records).collect();
            host.jobs.push_back(Job::StartShard {
                leadership: Leadership { shard, epoch: 0 },
                store: StoreId { shard, generation: base.generation },
                replay: Box::new(LogReplay { config, batches }),
            });
        }
        Ok(host)
    }

    /// Sets the clock. Call it after reading the sockets, and before handing over their frames.
    pub fn set_time(&mut self, now: MonotonicTime) {
        self.now = now;
    }

    /// Returns the status without any shard's share.
    pub fn get_status(&self) -> ServerStatus {
        let (free_bytes, total_bytes) = self.conditions.disk_space.unwrap_or_default();
        ServerStatus {
            server: ServerId(self.config.host.0),
            server_count: self.config.host_count,
            is_closed: self.conditions.is_closed,
            uptime_milliseconds: (self.now - self.start_time).as_millis() as u64,
            free_bytes,
            total_bytes,
            is_full: free_bytes < self.config.shard_settings.reserve_bytes,
            ..ServerStatus::default()
        }
    }

    /// Returns an event that an operator may want to know of, as a line for the server's messages.
    pub fn pop_notice(&mut self) -> Option<String> {
        self.notices.pop_front()
    }

    /// Applies `update` to the conditions of all present and future shards.
    pub fn update_conditions(&mut self, update: impl FnOnce(&mut Conditions)) {
        let previous = self.conditions;
        update(&mut self.conditions);
        let conditions = self.conditions;
        for led in self.shards.0.values_mut().filter(|_| conditions != previous) {
            let call = move |server: &mut Server| conditions.apply_changes(previous, server);
            led.input.push_message(Input::Call(Box::new(call)));
        }
    }

    /// Records that the cluster has at least `host_count` servers.
    pub fn raise_host_count(&mut self, host_count: usize) {
        self.config.host_count = self.config.host_count.max(host_count);
        self.update_conditions(|conditions| {
            conditions.shard_count = conditions.shard_count.max(host_count);
        });
    }

    /// An administrator has a server's credentials.
    pub fn connect_client(&mut self, is_administrator: bool) -> SocketId {
        let socket = self.clients.add_socket(is_administrator);
        self.queues.open_queue(Endpoint::Client(socket));
        socket
    }

    /// Reports a connection to `peer`, which has no other.
    pub fn connect_peer(&mut self, peer: HostId) {
        assert!(
            peer != self.config.host && !self.peers.is_connected(peer),
            "server {peer} is this one, or is connected"
        );
        self.raise_host_count(peer.to_index() + 1);
        self.queues.open_queue(Endpoint::Peer(peer));
        self.peers.add_host(peer, &mut self.shards, &mut self.queues);
    }

    pub fn disconnect_endpoint(&mut self, endpoint: Endpoint) {
        self.queues.close_queue(endpoint);
        self.protocol_errors.retain(|(sender, _)| *sender != endpoint);
        match endpoint {
            Endpoint::Client(socket) => self.clients.remove_socket(socket, &mut self.shards),
            Endpoint::Peer(peer) => self.peers.remove_host(peer, &mut self.shards),
        }
    }

    /// While this is false, the driver leaves clients' frames in their sockets.
    pub fn is_accepting_client_frames(&self) -> bool {
        self.clients.is_accepting_frames(&self.shards)
    }

    /// After an error, the driver closes the connection.
    #[inline]
    pub fn handle_frame(&mut self, sender: Endpoint, frame: &[u8]) -> Result<(), ProtocolError> {
        match sender {
            Endpoint::Client(socket) => {
                let find_leader =
                    |shard: ServerId| Some(LeaderHint { host: HostId(shard.0), epoch: 0 });
                self.clients.handle_frame(
                    socket,
                    frame,
                    &mut self.shards,
                    &mut self.queues,
                    find_leader,
                )
            }
            Endpoint::Peer(peer) => {
                self.handle_peer_message(peer, decode_value(frame)?);
                Ok(())
            }
        }
    }

    fn handle_peer_message(&mut self, peer: HostId, message: HostMessage<'_>) {
        match message {
            HostMessage::ShardFrame { source, destination, epoch, frame } => {
                let destination = Leadership { shard: destination, epoch };
                self.peers.deliver_frame(peer, source, destination, frame, &mut self.shards);
            }
            HostMessage::ShardStarted { shard, epoch } => {
                self.peers.add_route(Leadership { shard, epoch }, peer, &mut self.shards);
            }
            HostMessage::ShardStopped { shard } => {
                self.peers.remove_route(shard, peer, &mut self.shards);
            }
        }
    }

    /// Appends the connections that have frames. Each is reported again only once it is drained.
    pub fn take_ready_endpoints(&mut self, endpoints: &mut Vec<Endpoint>) {
        self.queues.take_ready_endpoints(endpoints);
    }

    /// Appends the payload of the next frame for `endpoint`, and returns whether there was one.
    #[inline]
    pub fn take_frame(&mut self, endpoint: Endpoint, output: &mut Vec<u8>) -> bool {
        let has_frame = self.queues.take_frame(endpoint, output);
        if let (Endpoint::Client(socket), false) = (endpoint, has_frame) {
            self.clients.resume_channels(socket, &mut self.shards);
        }
        has_frame
    }

    /// Returns a connection that has sent a frame which its shard rejected.
    pub fn pop_protocol_error(&mut self) -> Option<(Endpoint, ProtocolError)> {
        self.protocol_errors.pop()
    }

    pub fn get_fatal_error(&self) -> Option<&FatalError> {
        self.fatal_error.as_ref()
    }

    /// Returns the shards that this server leads, including those that it is still replaying.
    pub fn iterate_leaderships(&self) -> impl Iterator<Item = Leadership> {
        self.shards.0.iter().map(|(&shard, led)| Leadership { shard, epoch: led.epoch })
    }

    /// Returns whether each shard that this server leads has begun to answer requests.
    pub fn is_serving(&self) -> bool {
        self.shards.0.values().all(|led| led.is_serving)
    }

    /// Runs `call` in the shard's next iteration, or drops it if `leadership` ends before.
    pub fn call_server(&mut self, leadership: Leadership, call: ServerCall) {
        if let Some(led) = self.shards.find_leadership(leadership) {
            led.input.push_message(Input::Call(call));
        }
    }

    /// Returns the size of the shard's pending input, which is 0 only if it has none.
    pub fn count_input_bytes(&self, leadership: Leadership) -> usize {
        let led = self.shards.0.get(&leadership.shard).filter(|led| led.epoch == leadership.epoch);
        led.map_or(0, |led| led.input.count_bytes())
    }

    /// Swaps the shard's pending input into the empty `input`. Returns whether there was any.
    pub fn take_shard_input(&mut self, leadership: Leadership, input: &mut ShardInput) -> bool {
        assert!(input.0.is_empty(), "the previous input of {leadership:?} was not handled");
        if let Some(led) = self.shards.find_leadership(leadership) {
            std::mem::swap(&mut led.input, &mut input.0);
        }
        !input.0.is_empty()
    }

    /// Handles and empties `output`.
    pub fn handle_shard_output(&mut self, leadership: Leadership, output: &mut ShardOutput) {
        let is_current = self.shards.find_leadership(leadership).is_some();
        output.0.drain_messages(|message, payload| {
            if is_current {
                self.handle_shard_message(leadership, message, payload);
            }
        });
    }

    #[inline]
    fn handle_shard_message(&mut self, leadership: Leadership, message: Output, payload: &[u8]) {
        let shard = leadership.shard;
        match message {
            Output::ClientFrame(channel) => {
                self.clients.send_frame(shard, channel, payload, &mut self.queues);
            }
            Output::WindowFull(channel) => {
                self.clients.block_channel(shard, channel.socket);
            }
            Output::ClientError(channel, error) => {
                self.protocol_errors.push((Endpoint::Client(channel.socket), error));
            }
            Output::ClientBytesHandled(byte_count) => {
                self.shards.get_shard(shard).queued_client_bytes -= byte_count;
            }
            Output::PeerFrame(link) => {
                self.peers.send_frame(shard, link, payload, &mut self.shards, &mut self.queues);
            }
            Output::PeerError(link, error) => {
                if let Some(peer) = self.peers.find_host(link) {
                    assert_ne!(
                        peer, self.config.host,
                        "shard {shard} rejected a local frame: {error}"
                    );
                    self.protocol_errors.push((Endpoint::Peer(peer), error));
                }
            }
            Output::LogBatch => self.append_records(leadership, payload),
            Output::StoreRequest(request) => self.submit_store_request(leadership, request),
            Output::Serving => {
                self.shards.get_shard(shard).is_serving = true;
                self.notices.push_back(format!("serving shard {shard}"));
            }
            Output::Failed(error) => self.fatal_error = Some(error),
        }
    }

    fn append_records(&mut self, leadership: Leadership, records: &[u8]) {
        let Leadership { shard, epoch } = leadership;
        let replica = self.replicas.get_mut(&shard).expect("a leader has a replica");
        self.log.append_entry(LogEntry::Records { shard, epoch, position: replica.end, records });
        replica.end.0 += records.len() as u64;
        replica.unsynced.push_back((self.log.get_end_position(), replica.end));
        if self.log.get_pinned_bytes(shard) >= self.config.settings.pinned_log_bytes
            && replica.checkpoint.is_none()
            && !std::mem::replace(&mut replica.is_checkpoint_requested, true)
        {
            self.call_server(leadership, Box::new(Server::request_checkpoint));
        }
    }

    fn submit_store_request(&mut self, leadership: Leadership, request: StoreRequest) {
        let replica = self.replicas.get_mut(&leadership.shard).expect("a leader has a replica");
        let store = StoreId { shard: leadership.shard, generation: replica.base.generation };
        self.jobs.push_back(match request {
            StoreRequest::Checkpoint(checkpoint) => {
                replica.checkpoint = Some(checkpoint.get_position());
                replica.is_checkpoint_requested = false;
                Job::WriteCheckpoint { store, source: CheckpointSource::Leader { checkpoint } }
            }
            request => Job::Request { leadership, store, request },
        });
    }

    pub fn has_log_batch(&self) -> bool {
        self.log.has_batch()
    }

    /// Replaces the contents of `batch` with the pending entries. Once they are durable, the driver
    /// may trim the log below the returned position.
    pub fn take_log_batch(&mut self, batch: &mut Vec<u8>) -> LogPosition {
        self.log.take_batch(batch)
    }

    /// Reports that the physical log is durable through `position`.
    pub fn handle_log_durable(&mut self, position: LogPosition) {
        for (&shard, replica) in &mut self.replicas {
            let count = replica.unsynced.partition_point(|&(physical, _)| physical <= position);
            if let Some((_, end)) = replica.unsynced.drain(..count).next_back() {
                self.shards.get_shard(shard).update_progress(end, MonotonicTime::NEVER);
            }
        }
    }

    /// The driver starts jobs in this order.
    pub fn pop_job(&mut self) -> Option<Job> {
        self.jobs.pop_front()
    }

    pub fn handle_job_result(&mut self, result: JobResult) {
        match result {
            JobResult::ShardStarted(leadership) => match self.shards.find_leadership(leadership) {
                Some(led) => {
                    led.is_running = true;
                    self.peers.add_local_shard(leadership, &mut self.shards, &mut self.queues);
                }
                None => self.jobs.push_back(Job::StopShard(leadership)),
            },
            JobResult::Read(leadership, result) => {
                if let Some(led) = self.shards.find_leadership(leadership) {
                    led.input.push_message(Input::StoreResult(result));
                }
            }
            JobResult::CheckpointWritten { store: StoreId { shard, .. }, result } => {
                let replica = self.replicas.get_mut(&shard).expect("a leader has a replica");
                replica.base.position =
                    replica.checkpoint.take().expect("a checkpoint was started");
                self.log.append_entry(LogEntry::Base { shard, base: Some(replica.base) });
                self.log.advance_trim_position();
                if let Some(result) = result {
                    self.shards.get_shard(shard).input.push_message(Input::StoreResult(result));
                }
            }
        }
    }
}
