//! What a run with several copies of file contents adds: repair workers, administration, and faults
//! that destroy data.
//!
//! Data is destroyed only on one server, the *victim*, and only while no other has had a fault.
//! Every stripe then keeps an intact copy, so the byte-level model allows no loss.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use varve_maintenance::{CopyChecker, CopyReport, run_repair_worker};
use varve_proto::{
    DataServerId, DataServerMode, DataSettings, DataState, Errno, InodeId, QueueReason, Sharing,
    compute_server_digest,
};
use varve_txn::coverage::record_mark;

use super::injector::FileInjector;
use super::repair_worker::SimulatedShardAccess;
use crate::cluster::{Cluster, Task};
use crate::config::ClusterConfig;
use crate::data_server::DataFault;
use crate::fault::Fault;
use crate::random::RandomExt;
use crate::scheduler::trace;

/// Seeds from this one on keep two or three copies.
pub const FIRST_MIRROR_SEED: u64 = 3_000_000_000_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum EventKind {
    OldDisk,
    EmptyDisk,
    /// The victim stays down until all calls have returned, unless another fault restarts it.
    DestroyedServer,
    BadBlock,
    DamagedJournal,
    /// From here on, any server may fail, and none loses data.
    VictimRelease,
    WorkerPause,
    Drain,
    Rebalancing,
    CopyCountChange,
}

const EVENT_KINDS: &[EventKind] = {
    use EventKind::*;
    &[
        OldDisk,
        OldDisk,
        OldDisk,
        EmptyDisk,
        DestroyedServer,
        BadBlock,
        DamagedJournal,
        VictimRelease,
        WorkerPause,
        Drain,
        Rebalancing,
        CopyCountChange,
    ]
};

pub(super) fn draw_mirroring(config: &mut ClusterConfig, random: &mut Rng) {
    config.data_server_count = random.draw_from(&[2, 2, 3, 3, 4]);
    config.data_replica_count =
        random.draw_from(&[1, 2, 2, 2, 2, 3]).min(config.data_server_count as u8);
}

pub(super) struct Mirroring {
    random: Rng,
    kinds: Vec<EventKind>,
    /// One call in this many is followed by an event.
    period: u32,
    worker_client: usize,
    shards: Vec<Rc<SimulatedShardAccess>>,
    settings: DataSettings,
    has_bad_blocks: bool,
    /// The server that has returned on an old disk or with a damaged journal.
    restored_server: Option<DataServerId>,
    victim: Option<DataServerId>,
}

impl Mirroring {
    pub(super) fn start_workers(
        mut random: Rng,
        shards: Vec<Rc<SimulatedShardAccess>>,
        cluster: &mut Cluster,
        injector: &mut FileInjector,
    ) -> Self {
        let config = cluster.get_config();
        let has_victim = config.data_replica_count > 1 && !random.draw_one_in(4);
        injector.victim = has_victim.then(|| DataServerId(random.u16(..config.data_server_count)));
        let worker_client = config.get_client_count() - 1;
        let rebuild_delay = Duration::from_secs(random.draw_from(&[1, 600]));
        for shard in shards.clone() {
            cluster.spawn_task(worker_client, async move |client| {
                let Err(error) = run_repair_worker(&client, &*shard, rebuild_delay).await;
                panic!("the repair worker stopped: {error}");
            });
        }
        Self {
            kinds: EVENT_KINDS.iter().copied().filter(|_| random.bool()).collect(),
            period: random.draw_from(&[4, 12, 32]),
            random,
            worker_client,
            shards,
            settings: DataSettings::default(),
            has_bad_blocks: false,
            restored_server: None,
            victim: injector.victim,
        }
    }

    pub(super) fn record_marks(&self) {
        for (_, data) in self.list_linked_files() {
            let is_joining = data.layout.list_copies().any(|(_, copy)| copy.is_joining);
            for (name, is_reached) in [
                ("copy_removed", !data.removed_copies.is_empty()),
                ("copy_joining_under_writes", is_joining && data.lease.sharing != Sharing::None),
                (
                    "copies_may_differ_without_a_writer",
                    data.get_queue_reason() == Some(QueueReason::Comparison),
                ),
            ] {
                if is_reached {
                    record_mark(name);
                }
            }
        }
    }

    /// An old disk brings back deleted objects, which only `varve fsck --repair` removes.
    pub(super) fn may_leave_orphans(&self, server: DataServerId) -> bool {
        self.restored_server == Some(server)
    }

    fn list_linked_files(&self) -> Vec<(InodeId, DataState)> {
        let files = self.shards.iter().flat_map(|shard| shard.files.borrow().clone());
        let files = files.filter(|(_, state)| !state.is_temporary());
        files.filter_map(|(inode, state)| Some((inode, state.data?))).collect()
    }

    /// Call after a client has started a call.
    pub(super) fn draw_event(&mut self, cluster: &mut Cluster, injector: &mut FileInjector) {
        if self.kinds.is_empty() || !self.random.draw_one_in(self.period) {
            return;
        }
        let config = cluster.get_config();
        let server_count = config.data_server_count;
        let copy_count = self.settings.copy_count.get_value().unwrap_or(config.data_replica_count);
        let max_delay = (config.disk_latency + config.network_latency) * 12;
        let start = cluster.get_time() + self.random.draw_duration(max_delay / 64, max_delay);
        let downtime = self.random.draw_duration(max_delay / 64, config.settings.open_lease_term);

        let mut schedule_fault =
            |victim, fault| injector.schedule_fault(start, Fault::DataServer(victim, fault));
        match (self.random.draw_from(&self.kinds), self.victim) {
            (EventKind::OldDisk, Some(victim)) if self.random.bool() => {
                schedule_fault(victim, DataFault::SaveDisk)
            }
            (EventKind::OldDisk, Some(victim)) => {
                self.restored_server = Some(victim);
                schedule_fault(victim, DataFault::RestoreDisk { downtime })
            }
            (EventKind::EmptyDisk, Some(victim)) => {
                schedule_fault(victim, DataFault::FormatDisk { downtime })
            }
            (EventKind::DestroyedServer, Some(victim)) => schedule_fault(
                victim,
                DataFault::FormatDisk { downtime: Duration::from_secs(86_400) },
            ),
            (EventKind::BadBlock, Some(victim)) => {
                self.has_bad_blocks = true;
                schedule_fault(victim, DataFault::CorruptBlock);
            }
            (EventKind::DamagedJournal, Some(victim)) => {
                self.has_bad_blocks = true;
                self.restored_server = Some(victim);
                schedule_fault(victim, DataFault::DamageJournal { downtime });
            }
            // A removal of the other copy would leave a bad block as the only one.
            (EventKind::VictimRelease, _) if !self.has_bad_blocks => {
                self.victim = None;
                injector.schedule_victim_release(cluster.get_time() + max_delay);
            }
            (EventKind::WorkerPause, _) => {
                injector.schedule_fault(start, Fault::PauseClient(self.worker_client));
                injector.schedule_fault(start + downtime, Fault::ResumeClient(self.worker_client));
            }
            (EventKind::Drain, _) if u16::from(copy_count) < server_count => {
                let server = DataServerId(self.random.u16(..server_count));
                self.drain_only(cluster, Some(server));
            }
            (EventKind::Rebalancing, _) => {
                self.set_rebalancing(cluster, !self.settings.is_rebalancing.get_value())
            }
            (EventKind::CopyCountChange, _) => {
                let copy_count = self.random.u8(2..=3).min(server_count as u8);
                self.set_copy_count(cluster, copy_count);
            }
            _ => {}
        }
    }

    /// Cancels the drain of all other servers.
    fn drain_only(&mut self, cluster: &mut Cluster, drained_server: Option<DataServerId>) {
        for server in (0..cluster.get_config().data_server_count).map(DataServerId) {
            let is_drained = Some(server) == drained_server;
            let mode = if is_drained { DataServerMode::Draining } else { DataServerMode::Active };
            self.settings.set_server_mode(server, mode, 0);
        }
        self.publish_settings(cluster);
    }

    fn set_copy_count(&mut self, cluster: &mut Cluster, copy_count: u8) {
        self.settings.copy_count.set_value(Some(copy_count), 0);
        self.drain_only(cluster, None);
    }

    fn set_rebalancing(&mut self, cluster: &mut Cluster, is_rebalancing: bool) {
        self.settings.is_rebalancing.set_value(is_rebalancing, 0);
        self.publish_settings(cluster);
    }

    /// Gives the new settings to two servers, of which one keeps its disk. The workers spread them.
    fn publish_settings(&self, cluster: &mut Cluster) {
        trace!(cluster.environment.scheduler, "{:?}", self.settings);
        for server in &mut cluster.data_servers[..2] {
            server.settings = self.settings.clone();
        }
    }

    /// Call once the faults have ended. Every file is to have two copies or more, and no bad block.
    pub(super) fn require_redundancy(&mut self, cluster: &mut Cluster) {
        if self.settings.copy_count.get_value().unwrap_or(cluster.get_config().data_replica_count)
            == 1
        {
            record_mark("second_copy_added_to_existing_files");
            self.set_copy_count(cluster, 2);
        }
        if self.settings != DataSettings::default() {
            self.set_rebalancing(cluster, false);
        }
        cluster.data_servers.iter().for_each(|server| server.run_scrub());
    }

    /// Returns whether `varve status` would report no work and no damage.
    pub(super) fn is_settled(&self, cluster: &Cluster) -> bool {
        let statuses =
            cluster.data_servers.iter().map(|server| server.get_status(cluster.get_time()));
        let Some(statuses) = statuses.collect::<Option<Vec<_>>>() else { return false };
        let digest = compute_server_digest(statuses.iter());
        let is_idle = |shard: &Rc<SimulatedShardAccess>| {
            let status = shard.status.get();
            status.scanned_server_digest == digest
                && status.degraded_file_count + status.moving_file_count == 0
                && shard.queue.borrow().iter().all(|(_, reason)| {
                    matches!(
                        reason,
                        QueueReason::Retained { may_differ: false, has_removed_copy: false, .. }
                    )
                })
        };
        statuses.iter().all(|status| status.damaged_object_count == 0)
            && self.shards.iter().all(is_idle)
    }

    /// The task panics unless all files have their count of intact copies, with equal bytes.
    pub(super) fn start_comparison(&self, cluster: &mut Cluster) -> Task<()> {
        let (files, settings) = (self.list_linked_files(), self.settings.clone());
        let copy_count =
            settings.copy_count.get_value().unwrap_or(cluster.get_config().data_replica_count);
        cluster.spawn_task(self.worker_client, async move |client| {
            let checker = CopyChecker {
                client: &client,
                down_servers: &BTreeSet::new(),
                compares_bytes: true,
            };
            for (inode, known_data) in files {
                let data = match client.get_file_state(inode, 0).await {
                    // Its last snapshot has been deleted.
                    Err(error) if error == Errno::ENOENT && known_data.is_retained() => continue,
                    result => result.unwrap().data.unwrap(),
                };
                if data.is_reclaiming && known_data.is_retained() {
                    continue;
                }
                let mut servers = data.layout.list_copies().map(|(_, copy)| copy.server);
                assert!(
                    !servers.any(|it| settings.is_draining(it)),
                    "inode {inode} uses a drained server"
                );
                drop(servers);
                let has_all_copies =
                    data.layout.stripes.iter().all(|it| it.copies.len() == copy_count.into());
                assert!(has_all_copies, "inode {inode} should have {copy_count} copies: {data:?}");
                assert!(!data.may_differ, "inode {inode} has may_differ, and is not queued");
                let report = checker.check_file(inode, data).await.unwrap();
                assert!(report == CopyReport::default(), "inode {inode}: {report:?}");
            }
        })
    }
}
