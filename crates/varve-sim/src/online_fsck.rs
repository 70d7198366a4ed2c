//! fsck of a consistent cut, taken while the workload and the faults go on.

use varve_core::{ClusterSnapshotState, StoreReader};
use varve_fsck::check_stores;
use varve_proto::{DirectoryHandle, ShardId};
use varve_txn::coverage::record_mark;

use crate::cluster::Cluster;
use crate::disk::MemoryStore;

/// Panics if `stores`, one for each shard, hold a damaged namespace.
pub(crate) fn run_fsck<'a>(
    stores: impl Iterator<Item = &'a MemoryStore>,
    initial_server_count: usize,
) {
    let stores: Vec<_> = stores.map(|store| store as &dyn StoreReader).collect();
    let report = check_stores(&stores, DirectoryHandle::create_root(initial_server_count))
        .expect("the stores are readable");
    assert!(report.fault_count == 0, "fsck found {:?}", report.findings);
    if report.half_applied_count > 0 {
        record_mark("fsck_saw_half_applied_transaction");
    }
}

/// The steps of `varve fsck`, with a request to one shard at a time.
pub(crate) struct OnlineFsck {
    id: u64,
    /// Each shard's count of starts. A restart ends the attempt, as it ends the command's connection.
    generations: Vec<u64>,
    are_all_ready: bool,
    stores: Vec<Option<MemoryStore>>,
}

impl OnlineFsck {
    /// Returns `None` if a shard is down or paused.
    pub(crate) fn begin_cluster_snapshot(cluster: &mut Cluster, id: u64) -> Option<Self> {
        let generations = cluster.servers.iter().map(|machine| machine.host.generation).collect();
        let fsck = Self {
            id,
            generations,
            are_all_ready: false,
            stores: vec![None; cluster.servers.len()],
        };
        let mut shards = cluster.get_all_shards().iter();
        if shards.all(|shard| {
            cluster.update_state_machine(shard, |shard| shard.begin_cluster_snapshot(id))
                == Some(true)
        }) {
            return Some(fsck);
        }
        fsck.end_cluster_snapshot(cluster);
        None
    }

    pub(crate) fn end_cluster_snapshot(self, cluster: &mut Cluster) {
        for shard in cluster.get_all_shards().iter() {
            cluster.update_state_machine(shard, |shard| shard.end_cluster_snapshot(self.id));
        }
    }

    fn get_state(&self, cluster: &Cluster, shard: ShardId) -> ClusterSnapshotState {
        let machine = &cluster.servers[shard.to_index()];
        let process = machine
            .get_state_machine()
            .filter(|_| machine.host.generation == self.generations[shard.to_index()]);
        process.map_or(ClusterSnapshotState::Absent, |process| {
            process.get_cluster_snapshot_state(self.id)
        })
    }

    /// Takes one step on `shard`. Returns whether the check has passed or was abandoned.
    pub(crate) fn advance_cluster_snapshot(
        &mut self,
        cluster: &mut Cluster,
        shard: ShardId,
    ) -> bool {
        let mut states =
            cluster.get_all_shards().iter().map(|shard| self.get_state(cluster, shard));
        if states.clone().any(|state| state == ClusterSnapshotState::Absent) {
            return true;
        }
        let are_all_ready = states.all(|state| state == ClusterSnapshotState::Ready);
        self.are_all_ready |= are_all_ready;
        match self.get_state(cluster, shard) {
            ClusterSnapshotState::Ready if self.are_all_ready => {
                cluster.update_state_machine(shard, |shard| shard.take_cluster_snapshot(self.id));
            }
            ClusterSnapshotState::Written => {
                self.stores[shard.to_index()] =
                    Some(cluster.get_disk(shard.to_unreplicated_server()).store.clone())
            }
            _ => {}
        }
        let is_complete = self.stores.iter().all(Option::is_some);
        if is_complete {
            run_fsck(self.stores.iter().flatten(), self.stores.len());
        }
        is_complete
    }
}
