//! The phases of a run with replicas that follow the random faults.
//!
//! These runs have 4 to 7 servers, 1 or 2 shards on each, and 2 or 3 replicas. Phase 1 is the same,
//! without its fsck. Once all replicas are in sync again, phase 2 is one of these:
//!
//! - One or two servers stay dead or paused, and sometimes all others lose power. Every call must end.
//! - One server restarts on an old, an empty or a damaged disk, alone or after a power loss on all. It
//!   must catch up.
//!
//! Each new leader must have every record that any server has counted as durable, also by delivering an
//! early frame, and all checkpoints of a shard at one position must have the same digest.

use std::time::Duration;

use varve_proto::{MetadataServerId, MetadataServerSet};
use varve_txn::coverage::record_mark;

use super::Run;
use crate::cluster::PROGRESS_TIMEOUT;
use crate::disk::Disk;
use crate::fault::Fault;
use crate::injector::Injector;
use crate::random::RandomExt;
use crate::scheduler::trace;

/// A call may be refused for a lock, and its client may notice a power loss only after 4 s.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(15);
/// The least count of servers whose voters outlast two deaths.
const SIX_VOTER_SERVER_COUNT: usize = 6;

impl Run {
    pub(super) fn run_replicated_phases(
        &mut self,
        injector: &mut Injector,
        id: MetadataServerId,
        backup: Disk,
    ) {
        injector.repair_faults(&mut self.cluster, MetadataServerSet::EMPTY);
        self.run_late_operations(PROGRESS_TIMEOUT);
        self.slow_servers.iter_mut().for_each(|it| it.end_stalls(&mut self.cluster));
        self.cluster.wait_until_replicated();
        if self.random.bool() {
            self.slow_servers.iter_mut().for_each(|it| it.rotate_stalls(&mut self.cluster));
            self.run_failover();
        } else {
            self.run_with_bad_disk(id, backup);
        }
    }

    /// Starts calls, and returns while some of them are in progress.
    pub(super) fn start_interrupted_operations(&mut self) {
        self.start_late_operations();
        let config = self.cluster.get_config();
        let max_delay = (config.disk_latency + config.network_latency) * 32;
        self.cluster.run_for(self.random.draw_duration(max_delay / 32, max_delay));
    }

    /// Servers stay dead, and every call must still end.
    fn run_failover(&mut self) {
        let config = self.cluster.get_config();
        let has_three_replicas = config.replica_count >= 3;
        let tolerates_two = has_three_replicas && config.server_count >= SIX_VOTER_SERVER_COUNT;
        let dead_count = if tolerates_two && self.random.bool() { 2 } else { 1 };
        let dead_servers: MetadataServerSet = (0..dead_count).map(|_| self.draw_server()).collect();
        trace!(self.cluster.environment.scheduler, "phase: servers {dead_servers:?} stay dead");
        self.start_interrupted_operations();
        for id in dead_servers.iter() {
            let faults = [Fault::KillServer(id), Fault::CutPower(id), Fault::PauseServer(id)];
            self.cluster.apply_fault(self.random.draw_from(&faults));
        }
        if dead_count == 1 && has_three_replicas && self.random.draw_one_in(3) {
            record_mark("restarted_without_one_server");
            self.restart_servers(self.cluster.get_all_servers() - dead_servers);
        }
        self.run_late_operations(FAILOVER_TIMEOUT);
        dead_servers.iter().for_each(|id| self.cluster.apply_fault(Fault::ResumeServer(id)));
    }

    /// Server `id` restarts on an old, an empty or a damaged disk, alone or with all others.
    fn run_with_bad_disk(&mut self, id: MetadataServerId, backup: Disk) {
        trace!(self.cluster.environment.scheduler, "phase: server {id} gets a bad disk");
        let recent_backup = self.cluster.get_disk(id).copy_disk();
        self.run_late_operations(PROGRESS_TIMEOUT);
        self.start_interrupted_operations();
        self.cluster.apply_fault(Fault::CutPower(id));
        let disk = match self.random.u32(..4) {
            0 => backup,
            1 => recent_backup,
            2 => Disk::format_disk(id, self.cluster.get_config(), Default::default()),
            _ => {
                let mut disk = self.cluster.get_disk(id).copy_disk();
                let stores = disk.list_stores();
                // A server has no store once the controller has moved all its replicas away.
                if !stores.is_empty() {
                    let store = self.random.draw_from(&stores);
                    let key_prefix = self.random.draw_from(b"isz");
                    disk.find_store_mut(store)
                        .expect("the store was listed")
                        .damage_keys(key_prefix);
                }
                disk
            }
        };
        self.cluster.replace_disk(id, disk);
        let servers = if self.random.bool() { self.cluster.get_all_servers() } else { id.into() };
        self.restart_servers(servers);
        self.run_late_operations(PROGRESS_TIMEOUT);
        self.cluster.wait_until_replicated();
    }
}
