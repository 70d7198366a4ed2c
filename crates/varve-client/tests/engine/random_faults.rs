//! Random orders of connection events, map changes and replies, after which every call must end.
//!
//! Unlike the simulator's driver, this one sends only after a wake-up, and reports accepted
//! connections. Its servers hold no files, so it reaches far more orders in the same time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use varve_client::engine::{ConnectionId, Disconnection, DriverEvent, EngineConfig};
use varve_client::proto::codec::{decode_next, decode_value, encode_value};
use varve_client::proto::*;
use varve_client::{ClientOptions, Error};

use crate::harness::*;

const SEED_COUNT: u64 = 2000;
/// Shorter than the watchdog's timeout, so that the watchdog hides no stall.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(9);

/// The server's end of one connection, and the frames in transit.
#[derive(Default)]
struct Socket {
    is_accepted: bool,
    /// Present once the handshake has ended.
    sender: Option<Arc<WakeFlag>>,
    requests: VecDeque<Vec<u8>>,
    replies: VecDeque<Vec<u8>>,
    channels: BTreeMap<ShardId, Channel>,
}

struct Channel {
    number: u32,
    is_attached: bool,
    /// The sections that the shard has yet to send. The host's own sections overtake them.
    output: VecDeque<Vec<u8>>,
}

impl Channel {
    fn get_attachment(&self) -> Attachment {
        Attachment { incarnation: ShardIncarnation(1), connection: self.number.into() }
    }

    fn answer_message(&mut self, shard: ShardId, message: ClientMessage<'_>, sequence: u64) {
        let attachment = self.get_attachment();
        let header = ChannelHeader { kind: SectionKind::Data, shard, channel: self.number };
        let mut send_reply = |reply: ShardMessage| {
            self.output.push_back(header.encode_section(&encode_value(&reply)))
        };
        let is_attach = matches!(message, ClientMessage::Attach { .. });
        assert_ne!(is_attach, self.is_attached, "only the first message is Attach: {message:?}");
        self.is_attached = true;
        match message {
            ClientMessage::Attach { .. } => send_reply(ShardMessage::Attached(attachment)),
            ClientMessage::OpenSession { tag } => {
                send_reply(ShardMessage::SessionOpened { tag, session: SessionId(sequence) })
            }
            ClientMessage::Change { tag, .. } => {
                let blocker = ShardId((sequence / 8) as u8 % SHARD_COUNT as u8);
                let refusals = [
                    Refusal::Expired,
                    Refusal::Unavailable { shard: blocker },
                    Refusal::QueueFull { retry_delay_milliseconds: 20 },
                ];
                let reply = ChangeReply { result: Ok(ChangeOutput::Done), participant_count: 1 };
                send_reply(match refusals.get(sequence as usize % 8) {
                    Some(&refusal) => ShardMessage::Refused { tag, refusal },
                    None => ShardMessage::Changed { tag, reply },
                })
            }
            ClientMessage::Query { tag, query, .. } => {
                let Query::Lookup { parent, name, .. } = query.into_owned() else { panic!() };
                let node = Node::Directory(create_directory(2, 0));
                let update = LeaseUpdate {
                    shard,
                    attachment,
                    sequence,
                    last_revocation: 0,
                    term_milliseconds: 1000,
                    grants: create_entry_grants(parent, name, node, PUBLIC),
                };
                send_reply(ShardMessage::Leased { tag: Some(tag), update });
                send_reply(ShardMessage::Answered {
                    tag,
                    result: Ok(QueryOutput::Entry { node, lease: None }),
                })
            }
            _ => {}
        }
    }
}

struct Run {
    /// Holds the client, the clock and the state of the cluster. Its driver is not used.
    harness: Harness,
    sockets: BTreeMap<ConnectionId, Socket>,
    tasks: Vec<Task<'static, Result<(), Error>>>,
    random: fastrand::Rng,
    message_count: u64,
}

impl Run {
    fn new(seed: u64) -> Self {
        let options = ClientOptions { timeout: None, ..Default::default() };
        let config =
            EngineConfig { options, is_replicated: true, ..EngineConfig::new(SHARD_COUNT, seed) };
        Self {
            harness: Harness::with_config(config),
            sockets: BTreeMap::new(),
            tasks: Vec::new(),
            random: fastrand::Rng::with_seed(seed),
            message_count: 0,
        }
    }

    fn draw_index(&mut self) -> u8 {
        self.random.u8(..SHARD_COUNT as u8)
    }

    /// Half of the sets are empty.
    fn draw_set<T, Set: FromIterator<T>>(&mut self, create_id: fn(u8) -> T) -> Set {
        let count = self.random.u8(..12).saturating_sub(5);
        (0..count).map(|_| create_id(self.draw_index())).collect()
    }

    fn start_call(&mut self) {
        let (client, shard, kind) =
            (self.harness.client.clone(), self.draw_index(), self.random.u8(..3));
        let name = self.random.u8(..4).to_string();
        self.tasks.push(Task::start_task(async move {
            match kind {
                0 => client.change(create_unlink(shard)).await.map(drop),
                1 => {
                    client.lookup_at(create_directory(1, shard), create_name(&name)).await.map(drop)
                }
                _ => client.lookup_at(client.get_root(), create_name(&name)).await.map(drop),
            }
        }));
    }

    fn encode_map(&self) -> Vec<u8> {
        let leaders = self.harness.leaders[..SHARD_COUNT].to_vec();
        let summary = MapSummary { next_leaders: Vec::new(), server_count: SHARD_COUNT, leaders };
        ChannelHeader::from_kind(SectionKind::MapSummary).encode_section(&encode_value(&summary))
    }

    fn encode_close(&self, shard: ShardId, channel: u32) -> Vec<u8> {
        let hint = Some(self.harness.leaders[shard.to_index()]);
        ChannelHeader { kind: SectionKind::Close, shard, channel }
            .encode_section(&encode_value(&hint))
    }

    fn move_shard(&mut self) {
        let (shard, server) = (ShardId(self.draw_index()), self.draw_index());
        self.harness.move_shard(shard.0, server);
        let mut sockets = std::mem::take(&mut self.sockets);
        for socket in sockets.values_mut() {
            let channel = socket.channels.remove(&shard);
            socket.replies.extend(channel.map(|it| self.encode_close(shard, it.number)));
        }
        self.sockets = sockets;
    }

    fn handle_request(&mut self, server: MetadataServerId, socket: &mut Socket, frame: &[u8]) {
        let (header, mut body) = ChannelHeader::split_frame(frame).unwrap();
        let ChannelHeader { kind, shard, channel: number } = header;
        match (kind, socket.channels.get_mut(&shard).filter(|it| it.number == number)) {
            (SectionKind::Open, _)
                if !self.harness.unserved_shards.contains(shard)
                    && self.harness.leaders[shard.to_index()].server == server =>
            {
                let opened = ChannelHeader { kind: SectionKind::Opened, ..header };
                let output = [opened.encode_section(&[])].into();
                socket.channels.insert(shard, Channel { number, is_attached: false, output });
            }
            (SectionKind::Open, _) => socket.replies.push_back(self.encode_close(shard, number)),
            (SectionKind::Close, Some(_)) => drop(socket.channels.remove(&shard)),
            (SectionKind::Data, Some(channel)) => {
                while !body.is_empty() {
                    self.message_count += self.random.u64(1..=8);
                    channel.answer_message(
                        shard,
                        decode_next(&mut body).unwrap(),
                        self.message_count,
                    );
                }
            }
            (SectionKind::Renewal, _) => {
                let renew_timer = |(&shard, channel): (_, &Channel)| {
                    let attachment = channel.get_attachment();
                    (
                        shard,
                        Some(TimerRenewal {
                            attachment,
                            last_revocation: 0,
                            term_milliseconds: 1000,
                        }),
                    )
                };
                let renewal = Renewal {
                    request: decode_value(body).unwrap(),
                    socket: 0,
                    hold_microseconds: 0,
                    queue_delay_milliseconds: 0,
                    link_delay_milliseconds: 0,
                    shards: socket.channels.iter().map(renew_timer).collect(),
                };
                socket
                    .replies
                    .extend([self.encode_map(), header.encode_section(&encode_value(&renewal))]);
            }
            _ => {}
        }
    }

    /// Performs one of the steps of the connection `id`, none of which is a fault.
    fn advance_socket(&mut self, id: ConnectionId) {
        let (engine, mut socket) = (self.harness.engine.clone(), self.sockets.remove(&id).unwrap());
        if self.harness.down.contains(id.server) {
            return engine.handle_disconnected(id, Disconnection::Failed("refused".into()));
        }
        match (&socket.sender, self.random.u8(..4)) {
            _ if self.harness.unresponsive.contains(id.server) => {}
            (None, _) if !std::mem::replace(&mut socket.is_accepted, true) => {
                engine.handle_accepted(id)
            }
            (None, _) => {
                engine.handle_connected(id, socket.sender.insert(Arc::default()).clone().into())
            }
            (Some(sender), 0) => {
                let (is_woken, mut frame) = (sender.take_wake_up(), Vec::new());
                while is_woken && engine.take_frame(id, &mut frame) {
                    socket.requests.push_back(std::mem::take(&mut frame));
                }
            }
            (_, 1) => {
                if let Some(frame) = socket.requests.pop_front() {
                    self.handle_request(id.server, &mut socket, &frame);
                }
            }
            (_, 2) => socket
                .replies
                .extend(socket.channels.values_mut().filter_map(|it| it.output.pop_front())),
            _ => {
                if let Some(frame) = socket.replies.pop_front() {
                    engine.handle_frame(id, &frame).unwrap();
                }
            }
        }
        self.sockets.insert(id, socket);
    }

    /// Advances the clock by at most `max_duration`, and returns a random connection.
    fn run_driver(&mut self, max_duration: Duration) -> Option<ConnectionId> {
        self.harness.skip_time(max_duration.mul_f64(self.random.f64()));
        self.harness.engine.handle_tick();
        while let Some(event) = self.harness.engine.pop_event() {
            match event {
                DriverEvent::Connect(id) => drop(self.sockets.insert(id, Socket::default())),
                DriverEvent::Disconnect(id) => drop(self.sockets.remove(&id)),
                event => panic!("unexpected {event:?}"),
            }
        }
        for task in self.tasks.extract_if(.., Task::is_finished) {
            let result = task.take_output();
            assert!(matches!(result, Ok(()) | Err(Error::Expired { .. })), "{result:?}");
        }
        self.random.choice(self.sockets.keys()).copied()
    }

    fn inject_faults(&mut self) {
        let step_duration = Duration::from_micros(10 << self.random.u32(..12));
        let choice_count = 20 << self.random.u32(..5);
        for _ in 0..self.random.u32(..2000) {
            match (self.run_driver(step_duration), self.random.u32(..choice_count)) {
                (_, 0..3) if self.tasks.len() < 20 => self.start_call(),
                (_, 3) => (0..self.random.u8(1..4)).for_each(|_| self.move_shard()),
                (_, 4) => self.harness.skip_time(Duration::from_millis(1 << self.random.u32(..13))),
                (Some(id), 5) => {
                    let map = self.encode_map();
                    self.sockets.get_mut(&id).unwrap().replies.push_back(map);
                }
                (Some(id), 6) => {
                    self.sockets.remove(&id);
                    self.harness
                        .engine
                        .handle_disconnected(id, Disconnection::Failed("reset".into()));
                }
                (_, 7) => self.harness.down = self.draw_set(MetadataServerId),
                (_, 8) => self.harness.unresponsive = self.draw_set(MetadataServerId),
                (_, 9) => self.harness.unserved_shards = self.draw_set(ShardId),
                (id, _) => id.into_iter().for_each(|id| self.advance_socket(id)),
            }
        }
    }

    fn finish_calls(&mut self) {
        (self.harness.down, self.harness.unresponsive, self.harness.unserved_shards) =
            Default::default();
        let deadline = self.harness.engine.get_time() + COMPLETION_TIMEOUT;
        while !self.tasks.is_empty() {
            assert!(self.harness.engine.get_time() < deadline, "a call has stalled");
            if let Some(id) = self.run_driver(Duration::from_micros(500)) {
                self.advance_socket(id);
            }
        }
    }
}

#[test]
fn every_call_ends_after_random_faults() {
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let mut run = Run::new(seed);
        run.inject_faults();
        run.finish_calls();
    }
}
