//! A driver whose shards answer only what a test tells them to.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;
use varve_proto::{Name, ShardId, ShardIncarnation, ShardSet};

use varve_client::engine::{ConnectionId, Disconnection, DriverEvent, Engine, EngineConfig};
use varve_client::proto::codec::{decode_next, decode_value, encode_value};
use varve_client::proto::*;
use varve_client::{Client, ClientOptions};

pub(crate) const SHARD_COUNT: usize = 4;
pub(crate) const PUBLIC: Permissions = Permissions { mode: 0o755, uid: 0, gid: 0 };

pub(crate) fn create_name(text: &str) -> Name {
    Name::new(text).unwrap()
}

pub(crate) fn create_inode(sequence: u64, shard: u8) -> InodeId {
    InodeId::new(TransactionId { coordinator: ShardId(0), sequence }, ShardId(shard))
}

/// Returns a single directory on `shard`.
pub(crate) fn create_directory(sequence: u64, shard: u8) -> DirectoryHandle {
    let inode = create_inode(sequence, shard);
    DirectoryHandle { inode, shards: ShardId(shard).into(), initial_rank: 0 }
}

pub(crate) fn create_attributes(node: Node) -> Attributes {
    let time = Timestamp(0);
    Attributes {
        node,
        permissions: PUBLIC,
        link_count: 1,
        size: 0,
        device: 0,
        default_stripe_count: 0,
        hole_bytes: 0,
        has_acl: false,
        access_time: time,
        modify_time: time,
        change_time: time,
        contents: Default::default(),
    }
}

pub(crate) fn create_entry_grants(
    parent: DirectoryHandle,
    name: Name,
    node: Node,
    permissions: Permissions,
) -> Vec<Grant> {
    vec![
        Grant::Entry { directory: parent.inode, name, node: Some(node) },
        Grant::Directory { inode: parent.inode, permissions, xattrs: None, acls: None },
    ]
}

/// Returns a change that `shard` coordinates.
pub(crate) fn create_unlink(shard: u8) -> Change {
    Change::create_unlink(create_directory(1, shard), create_name("file"))
}

#[derive(Default)]
pub(crate) struct WakeFlag(AtomicBool);

impl WakeFlag {
    pub(crate) fn take_wake_up(&self) -> bool {
        self.0.swap(false, Relaxed)
    }
}

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

/// A future that is polled only after a wake-up, so that a lost wake-up fails the test.
pub(crate) struct Task<'a, T> {
    future: Pin<Box<dyn Future<Output = T> + Send + 'a>>,
    flag: Arc<WakeFlag>,
    output: Option<T>,
}

impl<'a, T> Task<'a, T> {
    pub(crate) fn start_task(future: impl Future<Output = T> + Send + 'a) -> Self {
        let mut task =
            Self { future: Box::pin(future), flag: Arc::new(WakeFlag(true.into())), output: None };
        task.is_finished();
        task
    }

    pub(crate) fn is_finished(&mut self) -> bool {
        if self.output.is_none() && self.flag.take_wake_up() {
            let waker = Waker::from(self.flag.clone());
            if let Poll::Ready(output) = self.future.as_mut().poll(&mut Context::from_waker(&waker))
            {
                self.output = Some(output);
            }
        }
        self.output.is_some()
    }

    #[track_caller]
    pub(crate) fn take_output(mut self) -> T {
        assert!(self.is_finished(), "the call has not finished");
        self.output.unwrap()
    }
}

/// A message that a shard received.
#[derive(Debug, Clone, PartialEq)]
pub(crate) enum Received {
    Change { tag: u64, id: RequestId, body: ChangeBody },
    Query { tag: u64, query: Query },
    Other(ClientMessage<'static>),
}

pub(crate) struct Harness {
    pub(crate) client: Client,
    pub(crate) engine: Arc<Engine>,
    time: Arc<AtomicU64>,
    pub(crate) connections: BTreeMap<u8, (ConnectionId, Arc<WakeFlag>)>,
    inboxes: BTreeMap<u8, Vec<Received>>,
    /// By shard: the server and the number of its open channel.
    pub(crate) channels: BTreeMap<u8, (u8, u32)>,
    /// By shard. The client is told only by [`Self::send_map`] and in answers to probes.
    pub(crate) leaders: Vec<LeaderHint>,
    pub(crate) next_leaders: Vec<(ShardId, MetadataServerId)>,
    /// Servers that refuse connections.
    pub(crate) down: MetadataServerSet,
    /// Servers that accept connections and channels but answer nothing, not even probes.
    pub(crate) unresponsive: MetadataServerSet,
    /// Shards whose server reports no valid leader lease.
    pub(crate) unserved_shards: ShardSet,
    /// The count of further `Open` sections that get no answer.
    pub(crate) ignored_open_count: usize,
    /// By server: the probe that it has received while unresponsive.
    pub(crate) unanswered_probes: BTreeMap<u8, RenewalRequest>,
    pub(crate) queue_delay_milliseconds: u16,
    pub(crate) link_delay_milliseconds: u16,
    /// The revocation that renewals require.
    pub(crate) last_revocation: u64,
    pub(crate) session_count: u64,
    /// The count of answered probes.
    pub(crate) renewal_count: u64,
    pub(crate) lease_request_count: u64,
    pub(crate) released_grants: Vec<GrantId>,
    pub(crate) restore_requests: Vec<Vec<LeaseTarget>>,
    last_lease_sequence: u64,
}

impl Harness {
    pub(crate) fn new() -> Self {
        Self::with_options(ClientOptions::default())
    }

    pub(crate) fn with_options(options: ClientOptions) -> Self {
        Self::with_config(EngineConfig { options, ..EngineConfig::new(SHARD_COUNT, 1) })
    }

    pub(crate) fn with_config(config: EngineConfig) -> Self {
        let time = Arc::new(AtomicU64::new(1 << 40));
        let clock = time.clone();
        let create_hint = |&server| LeaderHint { server, epoch: LeaderEpoch(0) };
        let leaders = config.first_leaders.iter().map(create_hint).collect();
        let engine = Engine::new(config, move || MonotonicTime(clock.load(Relaxed)));
        Self {
            client: Client::from_engine(engine.clone()),
            engine,
            time,
            connections: BTreeMap::new(),
            inboxes: BTreeMap::new(),
            channels: BTreeMap::new(),
            leaders,
            next_leaders: Vec::new(),
            down: MetadataServerSet::EMPTY,
            unresponsive: MetadataServerSet::EMPTY,
            unserved_shards: ShardSet::EMPTY,
            ignored_open_count: 0,
            unanswered_probes: BTreeMap::new(),
            queue_delay_milliseconds: 0,
            link_delay_milliseconds: 0,
            last_revocation: 0,
            session_count: 0,
            renewal_count: 0,
            lease_request_count: 0,
            released_grants: Vec::new(),
            restore_requests: Vec::new(),
            last_lease_sequence: 0,
        }
    }

    pub(crate) fn start_change(&self, change: Change) -> Task<'static, ChangeResult> {
        let client = self.client.clone();
        Task::start_task(async move { client.change(change).await })
    }

    /// Handles events and frames until the engine has none.
    pub(crate) fn run_driver(&mut self) {
        loop {
            while let Some(event) = self.engine.pop_event() {
                self.handle_event(event);
            }
            let mut connections = self.connections.values();
            let Some(&(connection, _)) = connections.find(|(_, flag)| flag.take_wake_up()) else {
                return;
            };
            let mut frame = Vec::new();
            while self.engine.take_frame(connection, &mut frame) {
                self.handle_section(connection.server.0, &std::mem::take(&mut frame));
            }
        }
    }

    fn handle_section(&mut self, server: u8, frame: &[u8]) {
        let (header, mut body) = ChannelHeader::split_frame(frame).unwrap();
        let leader = self.leaders[header.shard.to_index()];
        match header.kind {
            SectionKind::Open if self.ignored_open_count > 0 => self.ignored_open_count -= 1,
            SectionKind::Open if leader.server.0 == server => {
                self.channels.insert(header.shard.0, (server, header.channel));
                self.send_section(
                    server,
                    ChannelHeader { kind: SectionKind::Opened, ..header },
                    &[],
                );
            }
            SectionKind::Open => {
                let header = ChannelHeader { kind: SectionKind::Close, ..header };
                self.send_section(server, header, &encode_value(&Some(leader)));
            }
            SectionKind::Relay | SectionKind::StallReport | SectionKind::ActiveVersion => {}
            SectionKind::Renewal => match decode_value(body).unwrap() {
                RenewalRequest { is_probe: false, .. } => {}
                probe if self.unresponsive.contains(MetadataServerId(server)) => {
                    self.unanswered_probes.insert(server, probe);
                }
                probe => self.answer_probe(server, probe),
            },
            _ => {
                while !body.is_empty() {
                    self.handle_message(header.shard.0, decode_next(&mut body).unwrap());
                }
            }
        }
    }

    pub(crate) fn send_section(&self, server: u8, header: ChannelHeader, body: &[u8]) {
        self.engine
            .handle_frame(self.connections[&server].0, &header.encode_section(body))
            .unwrap();
    }

    pub(crate) fn move_shard(&mut self, shard: u8, server: u8) {
        let hint = &mut self.leaders[usize::from(shard)];
        *hint = LeaderHint { server: MetadataServerId(server), epoch: hint.epoch.get_next() };
    }

    pub(crate) fn send_map(&self, server: u8, server_count: usize) {
        let summary = MapSummary {
            server_count,
            leaders: self.leaders.clone(),
            next_leaders: self.next_leaders.clone(),
        };
        self.send_section(
            server,
            ChannelHeader::from_kind(SectionKind::MapSummary),
            &encode_value(&summary),
        );
    }

    pub(crate) fn answer_probe(&mut self, server: u8, request: RenewalRequest) {
        self.renewal_count += 1;
        self.send_map(server, self.engine.get_config().server_count);
        let channels = self.channels.iter().filter(|(_, channel)| channel.0 == server);
        let shards =
            channels.map(|(&shard, _)| ShardId(shard)).collect::<ShardSet>() - self.unserved_shards;
        let renew_timer = |shard: ShardId| TimerRenewal {
            attachment: self.get_attachment(shard.0),
            last_revocation: self.last_revocation,
            term_milliseconds: 1000,
        };
        let renewal = Renewal {
            request,
            socket: 0,
            hold_microseconds: 0,
            queue_delay_milliseconds: self.queue_delay_milliseconds,
            link_delay_milliseconds: self.link_delay_milliseconds,
            shards: shards.iter().map(|shard| (shard, Some(renew_timer(shard)))).collect(),
        };
        self.send_section(
            server,
            ChannelHeader::from_kind(SectionKind::Renewal),
            &encode_value(&renewal),
        );
    }

    pub(crate) fn handle_event(&mut self, event: DriverEvent) {
        match event {
            DriverEvent::Connect(id) if self.down.contains(id.server) => {
                self.engine.handle_disconnected(id, Disconnection::Failed("refused".into()));
            }
            DriverEvent::Connect(id) => {
                let flag = Arc::new(WakeFlag::default());
                self.engine.handle_connected(id, flag.clone().into());
                self.connections.insert(id.server.0, (id, flag));
            }
            DriverEvent::Disconnect(id) => drop(self.connections.remove(&id.server.0)),
            DriverEvent::FindAddress(_) => {}
            DriverEvent::Stop => assert!(self.connections.is_empty()),
        }
    }

    fn handle_message(&mut self, shard: u8, message: ClientMessage<'_>) {
        use ClientMessage::*;
        let is_answering = !self.unresponsive.contains(MetadataServerId(self.channels[&shard].0));
        if let Change { lease: Some(lease), .. } | Query { lease: Some(lease), .. } = &message {
            self.lease_request_count += 1;
            self.released_grants.extend(&lease.released_grants);
        }
        let received = match message {
            Attach { .. } if is_answering => {
                return self.send_reply(shard, &ShardMessage::Attached(self.get_attachment(shard)));
            }
            Attach { .. } => return,
            RestoreLeases { targets } => return self.restore_requests.push(targets),
            OpenSession { tag } if is_answering => {
                self.session_count += 1;
                let session = SessionId(self.session_count);
                return self.send_reply(shard, &ShardMessage::SessionOpened { tag, session });
            }
            ReleaseLeases if is_answering => {
                self.send_reply(shard, &ShardMessage::LeasesReleased);
                Received::Other(ReleaseLeases)
            }
            Change { tag, id, body, .. } => {
                Received::Change { tag, id, body: decode_value(body).unwrap() }
            }
            Query { tag, query, .. } => Received::Query { tag, query: query.into_owned() },
            other => Received::Other(decode_value(encode_value(&other).leak()).unwrap()),
        };
        self.inboxes.entry(shard).or_default().push(received);
    }

    pub(crate) fn get_attachment(&self, shard: u8) -> Attachment {
        Attachment { incarnation: ShardIncarnation(1), connection: self.channels[&shard].1.into() }
    }

    /// Returns `grants` with the next sequence number and a renewal for one term.
    pub(crate) fn create_update(&mut self, shard: u8, grants: Vec<Grant>) -> LeaseUpdate {
        self.last_lease_sequence += 1;
        LeaseUpdate {
            shard: ShardId(shard),
            attachment: self.get_attachment(shard),
            sequence: self.last_lease_sequence,
            last_revocation: 0,
            term_milliseconds: 1000,
            grants,
        }
    }

    pub(crate) fn send_reply(&self, shard: u8, message: &ShardMessage) {
        let (server, channel) = self.channels[&shard];
        let header = ChannelHeader { kind: SectionKind::Data, shard: ShardId(shard), channel };
        self.send_section(server, header, &encode_value(message));
    }

    pub(crate) fn send_done(&self, shard: u8, tag: u64) {
        let reply = ChangeReply { result: Ok(ChangeOutput::Done), participant_count: 2 };
        self.send_reply(shard, &ShardMessage::Changed { tag, reply });
    }

    pub(crate) fn send_output(&self, shard: u8, tag: u64, output: QueryOutput) {
        self.send_reply(shard, &ShardMessage::Answered { tag, result: Ok(output) });
    }

    pub(crate) fn send_unavailable(&self, shard: u8, tag: u64, blocker: u8) {
        let refusal = Refusal::Unavailable { shard: ShardId(blocker) };
        self.send_reply(shard, &ShardMessage::Refused { tag, refusal });
    }

    pub(crate) fn break_connection(&mut self, server: u8) {
        let (connection, _) = self.connections.remove(&server).unwrap();
        self.engine.handle_disconnected(connection, Disconnection::Failed("reset".into()));
    }

    /// Returns what `shard` has received since the last call.
    pub(crate) fn take_messages(&mut self, shard: u8) -> Vec<Received> {
        self.run_driver();
        self.inboxes.remove(&shard).unwrap_or_default()
    }

    #[track_caller]
    pub(crate) fn expect_change(&mut self, shard: u8) -> (u64, RequestId) {
        match &self.take_messages(shard)[..] {
            &[Received::Change { tag, id, .. }] => (tag, id),
            messages => panic!("expected one change, got {messages:?}"),
        }
    }

    #[track_caller]
    pub(crate) fn expect_query(&mut self, shard: u8) -> (u64, Query) {
        match &self.take_messages(shard)[..] {
            [Received::Query { tag, query }] => (*tag, query.clone()),
            messages => panic!("expected one query, got {messages:?}"),
        }
    }

    /// Moves the clock without a tick, as if the process had been paused.
    pub(crate) fn skip_time(&self, duration: Duration) {
        self.time.fetch_add(duration.as_nanos() as u64, Relaxed);
    }

    /// Moves the clock, with a tick at each of the engine's deadlines.
    pub(crate) fn advance_milliseconds(&mut self, millisecond_count: u64) {
        let end = self.engine.get_time() + Duration::from_millis(millisecond_count);
        self.run_driver();
        while self.engine.get_next_deadline() <= end {
            self.time.fetch_max(self.engine.get_next_deadline().0, Relaxed);
            self.engine.handle_tick();
            self.run_driver();
        }
        self.time.store(end.0, Relaxed);
    }

    /// Runs `future` to its end, with `answer` as every shard's reply to each query and change.
    /// Entries that name directories are granted.
    pub(crate) fn run_with_shards<T>(
        &mut self,
        future: impl Future<Output = T> + Send,
        mut answer: impl FnMut(Received) -> Option<ShardMessage>,
    ) -> T {
        let mut task = Task::start_task(future);
        while !task.is_finished() {
            self.run_driver();
            let inboxes = std::mem::take(&mut self.inboxes);
            assert!(!inboxes.is_empty() || task.is_finished(), "the call waits for no message");
            for (shard, messages) in inboxes {
                for message in messages {
                    let Some(reply) = answer(message.clone()) else { continue };
                    if let Received::Query { tag, query: Query::Lookup { parent, name, .. } } =
                        message
                        && let ShardMessage::Answered {
                            result: Ok(QueryOutput::Entry { node, .. }),
                            ..
                        } = reply
                        && node.is_directory()
                    {
                        let update = self
                            .create_update(shard, create_entry_grants(parent, name, node, PUBLIC));
                        self.send_reply(shard, &ShardMessage::Leased { tag: Some(tag), update });
                    }
                    self.send_reply(shard, &reply);
                }
            }
        }
        task.take_output()
    }
}

pub(crate) type ChangeResult = Result<varve_client::Changed, varve_client::Error>;
