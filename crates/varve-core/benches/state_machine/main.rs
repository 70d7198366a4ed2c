//! Measures the CPU time of the shards' state machines alone, without sockets, disks or threads.
//!
//! `cargo bench -p varve-core -- [WORKLOAD] [CHANGE_COUNT]`
//!
//! One thread runs 16 shards and 64 production clients in turn, on a simulated clock. Their state
//! takes gigabytes, so as on a real shard, each iteration starts with cold CPU caches. A run is
//! deterministic, and checks every result.

mod client;
mod shard;
mod workload;

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use varve_core::{Destination, Now};
use varve_proto::{MonotonicTime, ShardSet, Timestamp};

use self::client::ClientNode;
use self::shard::{Costs, ShardNode};
use self::workload::{Process, Workload, create_projects};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SHARD_COUNT: usize = 16;
const CLIENT_COUNT: usize = 64;
const PROCESS_COUNT: usize = 6144;
/// Simulated time from one iteration of a node to its next.
const ITERATION_TIME: Duration = Duration::from_millis(1);

struct Cluster {
    clock: Arc<AtomicU64>,
    shards: Vec<ShardNode>,
    clients: Vec<ClientNode>,
}

fn convert_time(nanoseconds: u64) -> Now {
    let wall = Timestamp(1_800_000_000_000_000_000 + nanoseconds as i64);
    Now { monotonic: MonotonicTime(nanoseconds), wall }
}

impl Cluster {
    fn new() -> Self {
        let clock = Arc::new(AtomicU64::new(0));
        let shard_ids = ShardSet::from_count(SHARD_COUNT);
        Self {
            shards: shard_ids.iter().map(|id| ShardNode::new(id, convert_time(0))).collect(),
            clients: (0..CLIENT_COUNT).map(|index| ClientNode::new(index, clock.clone())).collect(),
            clock,
        }
    }

    fn run_iteration(&mut self) {
        self.clock.fetch_add(ITERATION_TIME.as_nanos() as u64, Ordering::Relaxed);
        let now = convert_time(self.clock.load(Ordering::Relaxed));
        for client in &mut self.clients {
            client.run_iteration(&mut self.shards);
        }
        for id in ShardSet::from_count(SHARD_COUNT).iter() {
            for (destination, frame) in self.shards[id.to_index()].run_iteration(now) {
                match destination {
                    Destination::Peer(peer) => {
                        self.shards[peer.to_index()].push_frame(Destination::Peer(id), frame)
                    }
                    Destination::Client(connection) => {
                        let index = self.shards[id.to_index()].get_client_index(connection);
                        self.clients[index].push_frame(id, frame);
                    }
                }
            }
        }
    }

    /// Runs until `counter` has risen by `count`, and returns the shards' costs in that time.
    fn measure_costs(&mut self, counter: &Cell<u64>, count: u64) -> Costs {
        counter.set(0);
        while counter.get() < count {
            self.run_iteration();
        }
        let mut costs = Costs::default();
        for shard in &mut self.shards {
            shard.move_costs(&mut costs);
        }
        costs
    }
}

fn main() {
    // Cargo passes `--bench`.
    let mut arguments = std::env::args().skip(1).filter(|argument| !argument.starts_with("--"));
    let workload = arguments.next().map_or(Workload::Climate, |name| Workload::parse_name(&name));
    let change_count = arguments
        .next()
        .map_or(3_000_000, |text| text.parse().expect("CHANGE_COUNT must be an integer"));

    let mut cluster = Cluster::new();
    // The shards exchange heartbeats before they serve.
    for _ in 0..10 {
        cluster.run_iteration();
    }
    let counter = Rc::new(Cell::new(0));
    let setup_counter = counter.clone();
    cluster.clients[0].spawn_task(async move |client| {
        create_projects(&client).await;
        setup_counter.set(1);
    });
    cluster.measure_costs(&counter, 1);
    for index in 0..PROCESS_COUNT {
        let counter = counter.clone();
        cluster.clients[index % CLIENT_COUNT].spawn_task(async move |client| {
            Process::new(client, index, counter).run_workload(workload).await
        });
    }
    // The warm-up fills the caches and the store.
    cluster.measure_costs(&counter, change_count);
    let costs = cluster.measure_costs(&counter, change_count);

    let divide = |total: u128| total as f64 / counter.get() as f64;
    println!("{workload:?}, per change:");
    println!("{:8.2} store reads", divide(costs.store_read_count.into()));
    println!("{:8.0} bytes of log", divide(costs.log_bytes.into()));
    println!("{:8.0} bytes of frames from shards", divide(costs.frame_bytes.into()));
    println!(
        "{:8.0} ns to encode checkpoints and free memory",
        divide(costs.background_time.as_nanos())
    );
    println!("{:8.0} ns in state machines", divide(costs.state_machine_time.as_nanos()));
    println!("Longest iteration: {:.1?}", costs.longest_iteration);
}
