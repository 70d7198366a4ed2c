//! A client engine with its processes. Its time is not measured.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Waker;

use futures::executor::LocalPool;
use futures::task::LocalSpawnExt;
use varve_client::Client;
use varve_client::engine::{ConnectionId, DriverEvent, Engine, EngineConfig};
use varve_core::Destination;
use varve_proto::codec::{decode_value, encode_value};
use varve_proto::{ChannelHeader, MonotonicTime, Renewal, SectionKind, ShardId};

use crate::SHARD_COUNT;
use crate::shard::ShardNode;

pub(crate) struct ClientNode {
    index: usize,
    engine: Arc<Engine>,
    client: Client,
    tasks: LocalPool,
    /// Each connection's ID in the client and in the shard.
    connections: BTreeMap<ShardId, (ConnectionId, Destination)>,
    received_frames: Vec<(ShardId, Vec<u8>)>,
}

/// Answers an `Open` or a renewal request. Only the replies of `shard` itself renew its timers.
fn answer_as_host(shard: ShardId, header: ChannelHeader, body: &[u8]) -> Vec<u8> {
    if header.kind == SectionKind::Open {
        return ChannelHeader { kind: SectionKind::Opened, ..header }.encode_section(&[]);
    }
    header.encode_section(&encode_value(&Renewal {
        request: decode_value(body).unwrap(),
        socket: 0,
        hold_microseconds: 0,
        queue_delay_milliseconds: 0,
        link_delay_milliseconds: 0,
        shards: vec![(shard, None)],
    }))
}

impl ClientNode {
    pub(crate) fn new(index: usize, clock: Arc<AtomicU64>) -> Self {
        let config = EngineConfig::new(SHARD_COUNT, index as u64);
        let engine = Engine::new(config, move || MonotonicTime(clock.load(Ordering::Relaxed)));
        Self {
            index,
            client: Client::from_engine(engine.clone()),
            engine,
            tasks: LocalPool::new(),
            connections: BTreeMap::new(),
            received_frames: Vec::new(),
        }
    }

    pub(crate) fn spawn_task(&mut self, task: impl AsyncFnOnce(Client) + 'static) {
        let client = self.client.clone();
        self.tasks.spawner().spawn_local(async move { task(client).await }).unwrap();
    }

    pub(crate) fn push_frame(&mut self, sender: ShardId, frame: Vec<u8>) {
        self.received_frames.push((sender, frame));
    }

    pub(crate) fn run_iteration(&mut self, shards: &mut [ShardNode]) {
        for (sender, frame) in self.received_frames.drain(..) {
            let header = ChannelHeader { kind: SectionKind::Data, shard: sender, channel: 1 };
            self.engine
                .handle_frame(self.connections[&sender].0, &header.encode_section(&frame))
                .unwrap();
        }
        self.engine.handle_tick();
        self.tasks.run_until_stalled();
        while let Some(event) = self.engine.pop_event() {
            let DriverEvent::Connect(connection) = event else {
                panic!("client {} has the event {event:?} without a fault", self.index);
            };
            let shard = connection.server.to_unreplicated_shard();
            let sender = shards[shard.to_index()].connect_client(self.index);
            self.connections.insert(shard, (connection, sender));
            self.engine.handle_connected(connection, Waker::noop().clone());
        }
        for (shard, &(connection, sender)) in &self.connections {
            let mut frame = Vec::new();
            while self.engine.take_frame(connection, &mut frame) {
                match ChannelHeader::split_frame(&frame).unwrap() {
                    (ChannelHeader { kind: SectionKind::Data, .. }, body) => {
                        shards[shard.to_index()].push_frame(sender, body.to_vec())
                    }
                    (ChannelHeader { kind: SectionKind::Relay, .. }, _) => {}
                    (header, body) => self
                        .engine
                        .handle_frame(connection, &answer_as_host(*shard, header, body))
                        .unwrap(),
                }
                frame.clear();
            }
        }
    }
}
