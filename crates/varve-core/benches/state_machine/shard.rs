//! A shard whose log and store are in memory, and complete each request in one iteration.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use varve_core::{
    Checkpoint, Config, ConnectionId, Destination, Now, Replay, ScanVisitor, ShardStateMachine,
    StoreReader, StoreRequest, StoreResult, WriteBatch, create_initial_writes,
};
use varve_proto::{LogPosition, ShardId, ShardSet};

use crate::SHARD_COUNT;

#[derive(Default)]
struct MemoryStore(BTreeMap<Box<[u8]>, Box<[u8]>>);

impl MemoryStore {
    fn apply_writes(&mut self, writes: &WriteBatch) {
        for (key, value) in writes.iter() {
            match value {
                Some(value) => self.0.insert(key.into(), value.into()),
                None => self.0.remove(key),
            };
        }
    }
}

impl StoreReader for MemoryStore {
    fn get_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.0.get(key).map(|value| value.to_vec()))
    }

    fn scan_range(&self, start: &[u8], end: &[u8], visit: &mut ScanVisitor<'_>) -> io::Result<()> {
        let mut entries = self.0.range::<[u8], _>((Bound::Included(start), Bound::Excluded(end)));
        let _ = entries.try_for_each(|(key, value)| visit(key, value));
        Ok(())
    }
}

#[derive(Default)]
pub(crate) struct Costs {
    pub(crate) state_machine_time: Duration,
    pub(crate) longest_iteration: Duration,
    /// The state machine's code that a real shard runs on other threads.
    pub(crate) background_time: Duration,
    pub(crate) store_read_count: u64,
    pub(crate) log_bytes: u64,
    pub(crate) frame_bytes: u64,
}

fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

pub(crate) struct ShardNode {
    shard: ShardStateMachine,
    store: MemoryStore,
    client_indexes: BTreeMap<ConnectionId, usize>,
    received_frames: Vec<(Destination, Vec<u8>)>,
    store_results: Vec<StoreResult>,
    log_batch: Vec<u8>,
    written_position: Option<LogPosition>,
    /// Checkpoints wait while snapshots are open, so the store itself serves as each snapshot.
    snapshot_count: usize,
    checkpoint: Option<Checkpoint>,
    output: Vec<u8>,
    costs: Costs,
}

impl ShardNode {
    pub(crate) fn new(id: ShardId, now: Now) -> Self {
        let mut store = MemoryStore::default();
        store.apply_writes(&create_initial_writes(id, SHARD_COUNT, now.wall));
        let config = Config { shard: id, shard_count: SHARD_COUNT, settings: Default::default() };
        let replay = Replay::load_checkpoint(config, &store).unwrap();
        let mut shard = replay.start_shard(now, u64::from(id.0) + 1, &store).unwrap();
        shard.set_disk_space(1 << 40, 1 << 40);
        for peer in (ShardSet::from_count(SHARD_COUNT) - id.into()).iter() {
            shard.connect_peer(peer);
        }
        Self {
            shard,
            store,
            client_indexes: BTreeMap::new(),
            received_frames: Vec::new(),
            store_results: Vec::new(),
            log_batch: Vec::new(),
            written_position: None,
            snapshot_count: 0,
            checkpoint: None,
            output: Vec::new(),
            costs: Costs::default(),
        }
    }

    pub(crate) fn connect_client(&mut self, client_index: usize) -> Destination {
        let connection = self.shard.connect_client();
        self.client_indexes.insert(connection, client_index);
        Destination::Client(connection)
    }

    pub(crate) fn get_client_index(&self, connection: ConnectionId) -> usize {
        self.client_indexes[&connection]
    }

    pub(crate) fn push_frame(&mut self, sender: Destination, frame: Vec<u8>) {
        self.received_frames.push((sender, frame));
    }

    /// Adds this shard's costs to `total`, and resets them.
    pub(crate) fn move_costs(&mut self, total: &mut Costs) {
        let costs = std::mem::take(&mut self.costs);
        total.state_machine_time += costs.state_machine_time;
        total.longest_iteration = total.longest_iteration.max(costs.longest_iteration);
        total.background_time += costs.background_time;
        total.store_read_count += costs.store_read_count;
        total.log_bytes += costs.log_bytes;
        total.frame_bytes += costs.frame_bytes;
    }

    /// Returns the frames that the shard sends.
    pub(crate) fn run_iteration(&mut self, now: Now) -> Vec<(Destination, Vec<u8>)> {
        // A real shard has just received its frames, so they are in the CPU's cache.
        let frames = std::mem::take(&mut self.received_frames).clone();
        let start_time = get_cpu_time();
        let frame_ends = self.run_state_machine(now, &frames);
        let duration = get_cpu_time() - start_time;
        self.costs.state_machine_time += duration;
        self.costs.longest_iteration = self.costs.longest_iteration.max(duration);
        self.costs.frame_bytes += self.output.len() as u64;
        self.serve_store_requests();
        let mut start = 0;
        let copy_frame = |(destination, end)| {
            (destination, self.output[std::mem::replace(&mut start, end)..end].to_vec())
        };
        frame_ends.into_iter().map(copy_frame).collect()
    }

    /// Returns the destination of each frame to send, and its end in `output`.
    #[inline(never)]
    fn run_state_machine(
        &mut self,
        now: Now,
        frames: &[(Destination, Vec<u8>)],
    ) -> Vec<(Destination, usize)> {
        let shard = &mut self.shard;
        shard.set_time(now);
        if let Some(position) = self.written_position.take() {
            shard.handle_log_durable(position);
        }
        for result in self.store_results.drain(..) {
            shard.handle_store_result(result);
        }
        let (mut peer_frames, mut client_frames) = (Vec::new(), Vec::new());
        for (sender, frame) in frames {
            match *sender {
                Destination::Peer(peer) => peer_frames.push((peer, &frame[..])),
                Destination::Client(id) => client_frames.push((id, &frame[..])),
            }
        }
        assert_eq!(shard.handle_peer_frames(&peer_frames), []);
        assert_eq!(shard.handle_client_frames(&client_frames), []);
        if shard.get_next_deadline() <= now.monotonic {
            shard.handle_tick();
        }
        if shard.is_log_flush_due() {
            self.written_position = Some(shard.take_log_batch(&mut self.log_batch));
            self.costs.log_bytes += self.log_batch.len() as u64;
        }
        let mut destinations = Vec::new();
        let mut frame_ends = Vec::new();
        shard.take_ready_destinations(&mut destinations);
        self.output.clear();
        for destination in destinations {
            while shard.take_frame(destination, &mut self.output) {
                frame_ends.push((destination, self.output.len()));
            }
        }
        frame_ends
    }

    fn serve_store_requests(&mut self) {
        while let Some(request) = self.shard.pop_store_request() {
            match request {
                StoreRequest::Read(read) => {
                    self.costs.store_read_count += 1;
                    let value = self.store.0.get(read.get_key()).map(|value| &**value);
                    self.store_results.push(read.complete(value).unwrap());
                }
                StoreRequest::ReadPage(read) => {
                    self.store_results.push(read.execute(&self.store).unwrap())
                }
                StoreRequest::Checkpoint(checkpoint) => self.checkpoint = Some(checkpoint),
                StoreRequest::OpenSnapshot(_) => self.snapshot_count += 1,
                StoreRequest::CloseSnapshot(_) => self.snapshot_count -= 1,
                StoreRequest::Release(memory) => {
                    let start_time = get_cpu_time();
                    drop(memory);
                    self.costs.background_time += get_cpu_time() - start_time;
                }
            }
        }
        if let Some(checkpoint) = self.checkpoint.take_if(|_| self.snapshot_count == 0) {
            let start_time = get_cpu_time();
            let writes = checkpoint.encode_writes();
            self.store_results.push(checkpoint.complete());
            self.costs.background_time += get_cpu_time() - start_time;
            self.store.apply_writes(&writes);
        }
    }
}
