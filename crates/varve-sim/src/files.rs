//! One seeded run on file contents: random calls under faults, then recovery, then the checks.
//!
//! Up to 8 callers on 2 to 4 clients open, read, write, append to, truncate, stat, sync, lock, close
//! and unlink up to 4 files. Offsets cluster at the boundaries of stripe units and at the end of the
//! file. The open lease term is 3 s, and faults last up to 9 s.
//!
//! | Component | Faults |
//! |---|---|
//! | Data server | `kill -9` or power loss, also between any two disk operations of a request, checkpoint or start, and just after a deletion or repair; a slow or nearly full disk; one that clients or another program fill; requests that overtake each other |
//! | Metadata server | `kill -9`, power loss and pauses |
//! | Client | Pauses; death, also with a write on only some copies; broken connections; partitions from a data server, the metadata servers or all; timeouts; cancelled calls |
//!
//! | Check | Rule |
//! |---|---|
//! | Contents and sizes | Each byte and size that a call returns is from a change that no later one had replaced (`varve_check::coherence`). Only unsynced writes may be missed or lost, once their node has been unresponsive for the open lease term |
//! | Locks | Conflicting locks exclude each other. A node that has lost its lock writes nothing more |
//! | Times | Until the first failure, the modification time changes only with a write, and with each write if the clocks agree |
//! | Errors | `ESTALE` needs an unresponsive node and another writer, and `ENOSPC` a full disk. A sync gives `ENOSPC` only after a fault that voids grants. Any other error is retryable, and needs a timeout or an append |
//! | End | Every call returns. A power loss on all servers changes no file. No object is damaged, and removing the files frees all objects |
//!
//! In a run with evictions, half of the faults come with one. The evicted node may lose its locks and
//! unsynced writes, but its reads must stay right.

mod byte_limit;
mod caller;
mod history;
mod injector;
mod inline;
mod mirror;
mod outages;
mod repair_worker;
mod snapshots;

use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use varve_check::coherence::FileOperation;
use varve_client::{Client, ClientOptions};
use varve_core::Settings;
use varve_maintenance::run_reclaim_worker;
use varve_proto::{DataServerId, Errno, InodeRole, QueueReason, STRIPE_UNIT_BYTES};

use self::caller::{Caller, WINDOW_BYTES, Workload};
use self::history::History;
use self::injector::FileInjector;
pub use self::inline::FIRST_INLINE_SEED;
use self::inline::{draw_full_shard, draw_inline_limit};
pub use self::mirror::FIRST_MIRROR_SEED;
use self::mirror::{Mirroring, draw_mirroring};
pub use self::repair_worker::SimulatedShardAccess;
pub use self::snapshots::FIRST_SNAPSHOT_SEED;
use self::snapshots::Snapshots;
use crate::cluster::{Cluster, PROGRESS_TIMEOUT, Task};
use crate::config::ClusterConfig;
use crate::data_server::DataFault;
use crate::fault::Fault;
use crate::random::RandomExt;
use crate::run::{FIRST_REPLICATED_SEED, QUOTA_SEED_OFFSETS, RunReport};
use crate::scheduler::{Stragglers, trace};

/// Seeds from this one on run the file workload.
pub const FIRST_FILE_SEED: u64 = 2_000_000_000_000;

/// In the runs at these offsets from each first seed of file contents, an administrator evicts clients.
pub const EVICTION_SEED_OFFSETS: std::ops::Range<u64> = 90_000_000_000..QUOTA_SEED_OFFSETS.start;

/// In the runs at these offsets, callers also punch holes.
pub const PUNCH_SEED_OFFSETS: std::ops::Range<u64> = 80_000_000_000..EVICTION_SEED_OFFSETS.start;

/// In the runs at these offsets, the writes of dead and cancelled callers arrive late.
pub const DELAYED_WRITE_SEED_OFFSETS: std::ops::Range<u64> =
    70_000_000_000..PUNCH_SEED_OFFSETS.start;

/// The runs at these offsets have a byte limit, evictions and punches, and none of the faults that let
/// the usage exceed a limit.
pub const STRICT_QUOTA_SEED_OFFSETS: std::ops::Range<u64> =
    60_000_000_000..DELAYED_WRITE_SEED_OFFSETS.start;

/// This part of [`STRICT_QUOTA_SEED_OFFSETS`] has one metadata server, which restarts, and files with
/// access control lists. With more, the others would stop counting the usage of one that stays down.
pub const QUOTA_RESTART_SEED_OFFSETS: std::ops::Range<u64> =
    65_000_000_000..STRICT_QUOTA_SEED_OFFSETS.end;

const MAX_SHARD_COUNT: usize = 4;
const OPEN_LEASE_TERM: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The node of the client that reads the final contents.
const FINAL_NODE: usize = usize::MAX;

/// A caller, which its task owns during a call.
struct Slot {
    client: usize,
    node: usize,
    task: Task<Caller>,
}

struct FileRun {
    random: Rng,
    cluster: Cluster,
    injector: FileInjector,
    mirroring: Option<Mirroring>,
    workload: Rc<Workload>,
    history: Rc<History>,
    slots: Vec<Slot>,
    shards: Vec<Rc<SimulatedShardAccess>>,
    snapshots: Option<(Rc<Snapshots>, Task<()>)>,
    has_strict_quota: bool,
}

/// Runs `seed` of the file workload, and panics on any violation.
pub(crate) fn run_file_seed(seed: u64, is_tracing: bool) -> RunReport {
    let mut run = FileRun::start_run(seed, is_tracing);
    if QUOTA_SEED_OFFSETS.contains(&(seed % FIRST_REPLICATED_SEED)) || run.has_strict_quota {
        run.draw_byte_limit();
    }
    run.injector.evicts_clients =
        run.has_strict_quota || EVICTION_SEED_OFFSETS.contains(&(seed % FIRST_REPLICATED_SEED));
    if run.has_strict_quota {
        let has_restarts = QUOTA_RESTART_SEED_OFFSETS.contains(&(seed % FIRST_REPLICATED_SEED));
        run.injector.remove_quota_exceptions();
        if has_restarts {
            run.injector.add_metadata_server_restarts();
            run.set_default_acl();
        }
    }
    run.run_workload();
    run.close_files();
    let contents = run.read_files();
    run.check_usage();
    run.cut_all_power();
    assert!(run.read_files() == contents, "a power loss has changed closed files");
    if run.mirroring.is_some() {
        run.lose_disk_after_repair();
        run.check_snapshots(false);
        assert!(run.read_files() == contents, "the loss of a disk has changed closed files");
        run.wait_for_repair();
    }
    run.remove_files();
    run.check_snapshots(true);
    let operation_count = run.history.check_calls();
    run.check_reclamation();
    run.check_byte_limit();
    RunReport {
        digest: run.cluster.get_digest(),
        operation_count,
        transaction_count: run.cluster.get_audit().iterate_transactions().count(),
        simulated_time: Duration::from_nanos(run.cluster.get_time().0),
    }
}

fn draw_config(random: &mut Rng, has_one_server: bool) -> ClusterConfig {
    let mut config = ClusterConfig::draw_config(random);
    config.server_count = config.server_count.min(MAX_SHARD_COUNT);
    if has_one_server {
        config.server_count = 1;
    } else if random.draw_one_in(8) {
        config.draw_replication(random);
    }
    config.data_server_count = random.u16(1..=3);
    config.settings.open_lease_term = OPEN_LEASE_TERM;
    config.settings.checkpoint_interval =
        config.settings.checkpoint_interval.min(OPEN_LEASE_TERM / 3);
    // An expired request has an unknown outcome, which the model would have to allow in every run.
    config.settings.session_count = Settings::default().session_count;
    config.settings.session_timeout = Settings::default().session_timeout;
    // The last client runs the reclaim worker.
    config.client_options.push(ClientOptions::default());
    config
}

impl FileRun {
    fn start_run(seed: u64, is_tracing: bool) -> Self {
        let mut random = Rng::with_seed(seed);
        let has_one_server = QUOTA_RESTART_SEED_OFFSETS.contains(&(seed % FIRST_REPLICATED_SEED));
        let mut config = ClusterConfig { is_tracing, ..draw_config(&mut random, has_one_server) };
        config.select_format(seed);
        if seed.is_multiple_of(3) {
            config.min_append_streak = 1;
        }
        let mut is_mirrored = seed >= FIRST_MIRROR_SEED;
        if seed >= FIRST_INLINE_SEED {
            if seed < FIRST_SNAPSHOT_SEED || random.bool() {
                config.inline_file_bytes = draw_inline_limit(&mut random);
            }
            is_mirrored = random.bool();
        }
        if is_mirrored {
            draw_mirroring(&mut config, &mut random);
        }
        let mut workload = Workload::draw_workload(&mut random, config.inline_file_bytes);
        let has_strict_quota = STRICT_QUOTA_SEED_OFFSETS.contains(&(seed % FIRST_REPLICATED_SEED));
        if PUNCH_SEED_OFFSETS.contains(&(seed % FIRST_REPLICATED_SEED)) || has_strict_quota {
            workload.add_punches(&mut random);
        }
        let delays_writes = DELAYED_WRITE_SEED_OFFSETS.contains(&(seed % FIRST_REPLICATED_SEED));
        if delays_writes {
            workload.add_shared_overwrites();
        }
        let workload = Rc::new(workload);
        if is_tracing {
            println!("{config:#?}\n{workload:?}");
        }
        let client_count = config.get_client_count() - 1;
        if seed >= FIRST_SNAPSHOT_SEED {
            config.client_options.push(ClientOptions::default());
        }
        let worker_client = config.get_client_count() - 1;
        let max_delay = (config.disk_latency + config.network_latency) * 8;
        let mut cluster = Cluster::start_cluster(config);
        cluster.environment.scheduler.stragglers =
            random.bool().then_some(Stragglers { period: 8, max_delay });
        let shards = Vec::from_iter(
            cluster.get_all_shards().iter().map(|id| Rc::new(SimulatedShardAccess::new(id))),
        );
        for shard in shards.clone() {
            cluster.spawn_task(worker_client, async move |client| {
                let Err(error) = run_reclaim_worker(&client, &*shard).await;
                panic!("the reclaim worker stopped: {error}");
            });
        }
        let history =
            Rc::new(History::new(cluster.get_config(), client_count, workload.has_sole_writer));
        let mut injector = FileInjector::new(random.fork(), client_count, history.clone());
        if delays_writes {
            injector.add_delayed_writes();
        }
        let mirroring = is_mirrored.then(|| {
            Mirroring::start_workers(random.fork(), shards.clone(), &mut cluster, &mut injector)
        });
        let snapshots = (seed >= FIRST_SNAPSHOT_SEED).then(|| {
            let records = (workload.clone(), history.clone());
            Snapshots::start_task(random.fork(), &shards, &mut cluster, records)
        });
        let mut run = Self {
            snapshots,
            has_strict_quota,
            random,
            cluster,
            injector,
            mirroring,
            workload,
            history,
            slots: Vec::new(),
            shards,
        };
        for index in 0..client_count * run.random.draw_from(&[1, 2]) {
            let slot = run.create_slot(index % client_count);
            run.slots.push(slot);
        }
        run
    }

    fn create_caller(&mut self, node: usize) -> Caller {
        Caller::new(node, self.random.fork(), self.workload.clone(), self.history.clone())
    }

    fn create_slot(&mut self, client: usize) -> Slot {
        let node = self.injector.nodes[client];
        let caller = self.create_caller(node);
        Slot { client, node, task: self.cluster.spawn_task(client, async |_| caller) }
    }

    fn run_for(&mut self, duration: Duration) {
        self.injector.run_cluster(&mut self.cluster, duration);
        self.shards.iter().for_each(|shard| shard.serve_calls(&mut self.cluster));
        // Runs the tasks that the replies have woken.
        self.cluster.spawn_task(self.cluster.get_config().get_client_count() - 1, async |_| ());
        if let Some(mirroring) = &self.mirroring {
            mirroring.record_marks();
        }
        for index in 0..self.slots.len() {
            let Slot { client, node, .. } = self.slots[index];
            if node != self.injector.nodes[client] {
                self.slots[index] = self.create_slot(client);
            }
        }
    }

    fn wait_until(&mut self, description: &str, is_done: impl Fn(&Self) -> bool) {
        let deadline = self.cluster.get_time() + PROGRESS_TIMEOUT;
        while !is_done(self) {
            assert!(
                self.cluster.get_time() < deadline,
                "timed out in a healthy cluster before {description}"
            );
            self.run_for(POLL_INTERVAL);
        }
    }

    /// Does nothing if the slot's caller is in a call.
    fn start_call(
        &mut self,
        slot_index: usize,
        make_call: impl AsyncFnOnce(&mut Caller, &Client) + 'static,
    ) {
        let slot = &mut self.slots[slot_index];
        if let Some(mut caller) = slot.task.take_output() {
            slot.task = self.cluster.spawn_task(slot.client, async move |client| {
                make_call(&mut caller, &client).await;
                caller
            });
        }
    }

    fn run_workload(&mut self) {
        let config = self.cluster.get_config();
        let round_trip = (config.disk_latency + config.network_latency) * 4;
        // A caller that keeps its turn becomes a sole writer. Long gaps let leases end and return.
        let switch_period = self.random.draw_from(&[1, 1, 4, 12]);
        let gap_period = self.random.draw_from(&[6, 20, 100]);
        let mut remaining_count = self.random.draw_log_uniform(50, 300);
        let mut slot_index = 0;
        let mut start_time = self.cluster.get_time();
        while remaining_count > 0 {
            self.check_usage();
            if self.random.draw_one_in(switch_period) || !self.slots[slot_index].task.is_finished()
            {
                slot_index = self.random.usize(..self.slots.len());
            }
            if self.slots[slot_index].task.is_finished() {
                self.start_call(slot_index, async |caller, client| {
                    caller.make_random_call(client).await
                });
                self.injector.draw_fault(&self.cluster, self.slots[slot_index].client);
                if let Some(mirroring) = &mut self.mirroring {
                    mirroring.draw_event(&mut self.cluster, &mut self.injector);
                }
                draw_full_shard(&mut self.random, &self.cluster, &mut self.injector, &self.history);
                remaining_count -= 1;
                start_time = self.cluster.get_time();
            }
            assert!(
                self.cluster.get_time() - start_time < PROGRESS_TIMEOUT,
                "no call makes progress"
            );
            let delay = if self.random.draw_one_in(gap_period) {
                self.random.draw_duration(POLL_INTERVAL, OPEN_LEASE_TERM)
            } else {
                self.random.draw_duration(round_trip * switch_period / 32, round_trip * 4)
            };
            self.run_for(delay);
        }
    }

    fn close_files(&mut self) {
        self.injector.finish_faults(&mut self.cluster);
        trace!(self.cluster.environment.scheduler, "phase: all faults have ended");
        self.run_for(POLL_INTERVAL);
        let are_callers_idle = |run: &Self| run.slots.iter().all(|slot| slot.task.is_finished());
        self.wait_until("all calls returned", are_callers_idle);
        for slot_index in 0..self.slots.len() {
            self.start_call(slot_index, async |caller, _| caller.close_file().await);
        }
        self.wait_until("all files were closed", are_callers_idle);
        // A close that timed out continues in the background.
        self.run_for(OPEN_LEASE_TERM);
        self.snapshots.iter().for_each(|(snapshots, _)| snapshots.stop_task());
        self.wait_until("the last snapshot was complete", |run| {
            run.snapshots.iter().all(|(_, task)| task.is_finished())
        });
        if self.snapshots.is_some() {
            // An abandoned link counts as damaged once its source has changed.
            self.run_for(OPEN_LEASE_TERM);
            self.wait_until("all unfinished clones were reclaimed", |run| {
                let files = run.shards.iter().flat_map(|shard| shard.files.borrow().clone());
                let mut states = files.filter_map(|(_, state)| state.data);
                states.all(|it| *it.get_role() != InodeRole::UnfinishedClone || it.is_reclaiming)
            });
        }
    }

    fn check_snapshots(&mut self, deletes_snapshots: bool) {
        let Some((snapshots, _)) = &self.snapshots else { return };
        let task = snapshots.start_check(&mut self.cluster, deletes_snapshots);
        self.wait_until("all snapshots were read", |_| task.is_finished());
    }

    /// Returns the results of reading all files through a new client.
    fn read_files(&mut self) -> Vec<FileOperation> {
        self.cluster.apply_fault(Fault::RestartClient(0));
        let mut caller = self.create_caller(FINAL_NODE);
        let workload = self.workload.clone();
        let task = self.cluster.spawn_task(0, async move |client| {
            let mut results = Vec::new();
            for path in &workload.paths {
                match caller.open_path(&client, path, false).await {
                    Ok(()) => results.extend(
                        read_file(&mut caller, &client).await.expect("the cluster is healthy"),
                    ),
                    Err(error) => assert_eq!(error, Errno::ENOENT),
                }
            }
            results
        });
        self.wait_until("all files were read", |_| task.is_finished());
        task.take_output().expect("the task has returned")
    }

    fn cut_all_power(&mut self) {
        let servers = self.cluster.get_all_servers();
        servers.iter().for_each(|id| self.cluster.apply_fault(Fault::CutPower(id)));
        servers.iter().for_each(|id| self.cluster.apply_fault(Fault::StartServer(id)));
        for server in (0..self.cluster.get_config().data_server_count).map(DataServerId) {
            let fault = DataFault::Crash { loses_power: true, downtime: Duration::ZERO };
            self.cluster.apply_fault(Fault::DataServer(server, fault));
        }
    }

    fn get_mirroring(&self) -> &Mirroring {
        self.mirroring.as_ref().expect("the run keeps several copies")
    }

    fn wait_for_repair(&mut self) {
        // The workers report once they have seen the latest faults.
        self.run_for(POLL_INTERVAL);
        self.wait_until("all files were repaired", |run| {
            run.get_mirroring().is_settled(&run.cluster)
        });
        let Self { mirroring: Some(mirroring), cluster, .. } = self else { return };
        let comparison = mirroring.start_comparison(cluster);
        self.wait_until("all copies were compared", |_| comparison.is_finished());
    }

    fn lose_disk_after_repair(&mut self) {
        self.mirroring.iter_mut().for_each(|it| it.require_redundancy(&mut self.cluster));
        self.wait_for_repair();
        let server = DataServerId(self.random.u16(..self.cluster.get_config().data_server_count));
        self.cluster.apply_fault(Fault::DataServer(
            server,
            DataFault::FormatDisk { downtime: Duration::ZERO },
        ));
    }

    fn remove_files(&mut self) {
        trace!(self.cluster.environment.scheduler, "phase: all files are removed");
        for server in &self.cluster.data_servers {
            let status = server.get_status(self.cluster.get_time()).expect("the server is running");
            assert_eq!(status.damaged_object_count, 0, "a crash has damaged an object");
        }
        let workload = self.workload.clone();
        self.cluster.run_task(0, async move |client| {
            for path in &workload.paths {
                if let Err(error) = client.unlink(path).await {
                    assert_eq!(error, Errno::ENOENT);
                }
            }
        });
        self.run_for(OPEN_LEASE_TERM);
        if self.snapshots.is_some() {
            self.wait_until("only snapshots kept files", |run| {
                let mut entries = run.shards.iter().flat_map(|shard| shard.queue.borrow().clone());
                entries.all(|(_, reason)| matches!(reason, QueueReason::Retained { .. }))
            });
        }
    }

    fn check_reclamation(&mut self) {
        self.wait_until("all files were reclaimed", |run| {
            run.shards.iter().all(|shard| shard.queue.borrow().is_empty())
        });
        for (id, server) in (0..).map(DataServerId).zip(&self.cluster.data_servers) {
            let inodes = server.disk.list_files();
            assert!(
                inodes.is_empty()
                    || self.injector.may_leave_orphans()
                    || self.mirroring.as_ref().is_some_and(|it| it.may_leave_orphans(id)),
                "objects {inodes:?} remain on data server {id}"
            );
        }
        self.cluster.wait_until_settled();
        self.cluster.check_stores();
    }
}

/// Returns the offsets and lengths of the ranges that calls write to, in a file of `size`.
fn list_final_reads(size: u64) -> impl Iterator<Item = (u64, u64)> {
    let centers = (0..size).step_by(STRIPE_UNIT_BYTES as usize).chain([size]);
    centers.map(|center| (center.saturating_sub(2 * WINDOW_BYTES), 8 * WINDOW_BYTES))
}

/// Reads the size, and the ranges that calls write to.
async fn read_file(caller: &mut Caller, client: &Client) -> Option<Vec<FileOperation>> {
    let result = caller.make_call(client, FileOperation::GetSize { size: 0 }).await?;
    let FileOperation::GetSize { size } = result else { unreachable!("a call keeps its kind") };
    let mut results = vec![result];
    for (offset, length) in list_final_reads(size) {
        let read = FileOperation::Read { offset, length, data: Vec::new() };
        results.push(caller.make_call(client, read).await?);
    }
    Some(results)
}
