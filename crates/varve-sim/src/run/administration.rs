//! Runs in which a cluster starts without replicas, grows and is administered, under random faults.
//!
//! They start with 1 to 4 servers and no replicas, grow, and run `set-replicas`. Four of these follow:
//! added servers, added shards, another replica count, a failure domain, a drain and removal, empty
//! disks that start first, and a recovery from one member. Each command meets the faults of phase 1,
//! after which every call must end.

use std::time::Duration;

use fastrand::Rng;
use varve_proto::{MetadataServerSet, ShardSet};
use varve_replica::{ClusterMap, ReplicationRequest, ServerState};
use varve_txn::coverage::record_mark;

use super::Run;
use crate::cluster::PROGRESS_TIMEOUT;
use crate::config::ClusterConfig;
use crate::disk::Disk;
use crate::fault::Fault;
use crate::injector::Injector;
use crate::random::RandomExt;
use crate::scheduler::trace;

/// Seeds from this one on administer their clusters.
pub const FIRST_ADMINISTRATION_SEED: u64 = 1_250_000_000_000;

const REQUEST_INTERVAL: Duration = Duration::from_millis(200);
/// Longer than any failover.
const RECOVERY_DELAY: Duration = Duration::from_secs(8);

/// Turns a configuration with replicas into that of the cluster from which it will grow.
pub(super) fn draw_first_servers(config: &mut ClusterConfig, random: &mut Rng) {
    let final_count = config.server_count;
    config.server_count = random.draw_from(&[1, 1, 2, 3, 4]).min(final_count - 1);
    config.spare_server_count = final_count - config.server_count;
    config.shards_per_server = 1;
    config.replica_count = 1;
}

impl Run {
    pub(super) fn run_administration(&mut self) {
        self.run_faults();
        while self.cluster.get_config().server_count < 4 {
            self.cluster.add_server();
        }
        self.set_replica_count();
        let mut steps = [
            Self::add_spare_servers,
            Self::add_shards,
            Self::set_replica_count,
            Self::set_failure_domain,
            Self::remove_server,
            Self::start_empty_disks_first,
            Self::recover_from_one_member,
        ];
        self.random.shuffle(&mut steps);
        for run_step in &steps[..4] {
            run_step(self);
        }
    }

    /// Runs a workload under new random faults, and repairs them. Every call must then end.
    fn run_faults(&mut self) {
        let mut injector = Injector::new(self.random.fork(), &mut self.cluster);
        self.run_workload(&mut injector);
        injector.repair_faults(&mut self.cluster, MetadataServerSet::EMPTY);
        self.run_late_operations(PROGRESS_TIMEOUT);
    }

    /// Submits `request` just before random faults, and repeats it after them until `is_applied`.
    fn change_map(
        &mut self,
        request: ReplicationRequest,
        is_applied: impl Fn(&ClusterMap) -> bool,
    ) {
        trace!(self.cluster.environment.scheduler, "phase: {request:?}");
        let server = self.draw_server();
        let mut result = self.cluster.submit_request(server, request.clone());
        self.run_faults();
        let deadline = self.cluster.get_time() + PROGRESS_TIMEOUT;
        while !is_applied(&self.cluster.get_map()) {
            assert!(self.cluster.get_time() < deadline, "{request:?} has no effect: {result:?}");
            result = self.cluster.submit_request(server, request.clone());
            self.cluster.run_for(REQUEST_INTERVAL);
        }
        self.run_late_operations(PROGRESS_TIMEOUT);
    }

    fn set_replica_count(&mut self) {
        let replica_count = self.random.draw_from(&[2, 3, 3]);
        let request = ReplicationRequest::SetReplicaCount(replica_count);
        self.change_map(request, |map| map.replica_count == replica_count);
        self.cluster.environment.config.replica_count = replica_count;
    }

    fn add_spare_servers(&mut self) {
        (0..self.cluster.get_config().spare_server_count).for_each(|_| self.cluster.add_server());
        let server_count = self.cluster.get_config().server_count;
        self.change_map(ReplicationRequest::GetStatus, |map| map.servers.len() == server_count)
    }

    fn add_shards(&mut self) {
        record_mark("shards_added");
        let added_count = self.random.usize(1..=4);
        let shard_count = self.cluster.get_config().get_shard_count() + added_count;
        let request = ReplicationRequest::SetGroupCount(shard_count);
        self.change_map(request, |map| map.groups.len() == shard_count);
        self.cluster.environment.config.added_shard_count += added_count;
    }

    fn set_failure_domain(&mut self) {
        let servers: MetadataServerSet = (0..3).map(|_| self.draw_server()).collect();
        let request = ReplicationRequest::SetFailureDomain(servers, "rack".into());
        self.change_map(request, |map| map.failure_domains.iter().any(Option::is_some))
    }

    fn remove_server(&mut self) {
        self.add_spare_servers();
        if self.cluster.get_config().server_count > 4 {
            record_mark("server_removed");
            let server = self.draw_server();
            let request = ReplicationRequest::SetServerState(server, ServerState::Draining);
            self.change_map(request, |map| {
                map.servers[server.to_index()] == ServerState::Draining
                    && !map.involves_server(server)
            });
            let request = ReplicationRequest::SetServerState(server, ServerState::Removed);
            self.change_map(request, |map| map.servers[server.to_index()] == ServerState::Removed);
        }
    }

    /// Returns the members of a random shard but one, and that one.
    fn draw_members(&mut self) -> (MetadataServerSet, MetadataServerSet) {
        self.cluster.wait_until_replicated();
        let map = self.cluster.get_map();
        let members = &map.groups[self.random.usize(..map.groups.len())].targets;
        let survivor = self.random.draw_from(members).into();
        (MetadataServerSet::from_iter(members.iter().copied()) - survivor, survivor)
    }

    /// After a power loss, all members of a shard but one have empty disks, and start first.
    fn start_empty_disks_first(&mut self) {
        let (empty_servers, _) = self.draw_members();
        trace!(
            self.cluster.environment.scheduler,
            "phase: servers {empty_servers:?} are formatted"
        );
        record_mark("empty_disks_started_first");
        self.start_interrupted_operations();
        let servers = self.cluster.get_all_servers();
        servers.iter().for_each(|server| self.cluster.apply_fault(Fault::CutPower(server)));
        for server in empty_servers.iter() {
            let disk = Disk::format_disk(server, self.cluster.get_config(), Default::default());
            self.cluster.replace_disk(server, disk);
        }
        self.restart_servers(empty_servers);
        self.cluster.run_for(self.random.draw_duration(REQUEST_INTERVAL, RECOVERY_DELAY * 2));
        self.restart_servers(servers - empty_servers);
        self.run_late_operations(PROGRESS_TIMEOUT);
        self.cluster.wait_until_replicated();
    }

    /// All members of a shard lose power, and only one returns. Its recovery must lose nothing.
    fn recover_from_one_member(&mut self) {
        let (dead_servers, survivor) = self.draw_members();
        if !self.cluster.get_map().has_quorum(|voter| !dead_servers.contains(voter)) {
            return;
        }
        trace!(self.cluster.environment.scheduler, "phase: recovery without {dead_servers:?}");
        self.start_interrupted_operations();
        dead_servers.iter().for_each(|server| self.cluster.apply_fault(Fault::CutPower(server)));
        self.restart_servers(survivor);
        self.cluster.run_for(RECOVERY_DELAY);
        for (group, entry) in self.cluster.get_map().iterate_groups() {
            if entry.members.iter().any(|member| dead_servers.contains(member.server)) {
                record_mark("shard_recovered");
                self.cluster.recover_shard(group);
            }
        }
        self.run_late_operations(PROGRESS_TIMEOUT);
        // A recovery that the following faults interrupt would need another command.
        let shards = ShardSet::from_count(self.cluster.get_config().get_shard_count());
        let is_serving = self.cluster.run_until(PROGRESS_TIMEOUT, |cluster| {
            shards.iter().all(|id| cluster.get_state_machine(id).is_some_and(|it| it.is_serving()))
        });
        assert!(is_serving, "a recovered shard does not serve");
        self.restart_servers(dead_servers);
        self.run_faults()
    }
}
