//! Conditions that a cluster must reach once its faults allow it.

use std::time::Duration;

use varve_core::{Settings, ShardStateMachine};
use varve_proto::{MetadataServerId, ShardId, ShardSet};
use varve_replica::ReplicaRole;

use crate::cluster::{Cluster, PROGRESS_TIMEOUT};
use crate::disk::{Disk, MemoryStore};
use crate::fault::Fault;
use crate::online_fsck::run_fsck;
use crate::scheduler::Machine;
use crate::server::ExitCause;

impl Cluster {
    /// Waits until each of `servers` is serving and reaches the others.
    pub fn wait_until_connected(&mut self, servers: ShardSet) {
        self.wait_until(PROGRESS_TIMEOUT, |cluster| {
            servers.iter().try_for_each(|id| {
                cluster.check_running(id)?;
                let unreachable = cluster.get_unreachable_peers(id);
                let is_serving =
                    cluster.get_state_machine(id).is_some_and(|shard| shard.is_serving());
                match is_serving && (unreachable & servers).is_empty() {
                    true => Ok(()),
                    false => Err(format!("server {id} does not reach servers {unreachable:?}")),
                }
            })
        });
    }

    /// Waits until all other servers count `dead_servers` as down.
    pub fn wait_until_down(&mut self, dead_servers: ShardSet) {
        self.wait_until(PROGRESS_TIMEOUT, |cluster| {
            (cluster.get_all_servers() - dead_servers.to_unreplicated_servers())
                .iter()
                .try_for_each(|id| {
                    // A late frame makes its sender seem alive again.
                    let has_late_frame = dead_servers.iter().any(|dead| {
                        cluster.environment.network.has_frames_in_flight(
                            Machine::Server(dead.to_unreplicated_server()),
                            Machine::Server(id),
                        )
                    });
                    match !has_late_frame
                        && cluster.get_unreachable_peers(id.to_unreplicated_shard()) == dead_servers
                    {
                        true => Ok(()),
                        false => Err(format!(
                            "server {id} has not noticed that {dead_servers:?} are down"
                        )),
                    }
                })
        });
    }

    /// A shard has no state machine while its leader changes, or while its disk is new.
    fn check_running(&self, id: ShardId) -> Result<(), String> {
        self.get_state_machine(id).map(drop).ok_or_else(|| format!("shard {id} has no leader"))
    }

    /// Waits until each shard has all its replicas in sync, and is served by its preferred leader.
    /// Returns at once in a cluster without replicas.
    pub fn wait_until_replicated(&mut self) {
        if self.get_config().replica_count > 1 {
            self.wait_until(PROGRESS_TIMEOUT * 2, |cluster| {
                cluster.get_all_servers().iter().try_for_each(|id| cluster.check_replicas(id))
            });
        }
    }

    fn check_replicas(&self, id: MetadataServerId) -> Result<(), String> {
        let host = self.get_host(id);
        let host =
            host.unwrap_or_else(|| panic!("server {id} stopped: {:?}", self.get_exit_cause(id)));
        let status = host.get_replicator().get_status();
        if status.is_planning || status.is_yielding || status.is_disk_slow {
            return Err(format!("server {id} may still move replicas"));
        }
        for (group, entry) in status.map.iterate_groups() {
            let role = status.replicas.iter().find(|it| it.group == group).map(|it| it.role);
            let is_correct = match entry.targets.iter().position(|&host| host == status.server) {
                Some(0) => role == Some(ReplicaRole::Leader) && host.is_serving(),
                Some(_) => role == Some(ReplicaRole::Follower),
                None => !entry.has_member(status.server),
            };
            if !is_correct || entry.targets.len() != self.get_config().replica_count {
                return Err(format!(
                    "server {id} is {role:?} of shard {group}, which has {entry:?}"
                ));
            }
        }
        Ok(())
    }

    fn get_unreachable_peers(&self, id: ShardId) -> ShardSet {
        self.get_status(id).unreachable_peers.into_iter().collect()
    }

    /// Waits until the only locks on `live_servers` are those of transactions that the recovery
    /// rules cannot decide without the other servers. Returns the count of those transactions.
    pub fn wait_until_unlocked(&mut self, live_servers: ShardSet, timeout: Duration) -> usize {
        self.wait_until(timeout, |cluster| {
            let mut blocked_servers = ShardSet::EMPTY;
            for (transaction, is_decidable) in cluster.get_audit().find_undecided(live_servers) {
                if is_decidable {
                    return Err(format!(
                        "servers {live_servers:?} have not decided {transaction:?}"
                    ));
                }
                blocked_servers = blocked_servers | (transaction.prepared - transaction.decided);
            }
            (live_servers - blocked_servers).iter().try_for_each(|id| {
                match cluster.get_status(id).locked_key_count {
                    0 => Ok(()),
                    count => Err(format!("server {id} has {count} locked keys")),
                }
            })
        });
        self.get_audit().find_undecided(live_servers).len()
    }

    /// Waits until all servers have finished every request and forgotten every transaction.
    pub fn wait_until_settled(&mut self) {
        let servers = self.get_all_shards();
        self.wait_until_replicated();
        self.wait_until_connected(servers);
        self.wait_until(PROGRESS_TIMEOUT, |cluster| {
            servers.iter().try_for_each(|id| cluster.check_idle(id))
        });
        let undecided = self.get_audit().find_undecided(servers);
        assert!(undecided.is_empty(), "forgotten without a durable outcome: {undecided:?}");
    }

    fn check_idle(&self, id: ShardId) -> Result<(), String> {
        self.check_running(id)?;
        let status = self.get_status(id);
        let counts = [
            ("locked keys", status.locked_key_count as usize),
            ("unsettled transactions", status.unsettled_count as usize),
        ];
        let pending_work =
            self.get_state_machine(id).into_iter().flat_map(ShardStateMachine::count_pending_work);
        match counts.into_iter().chain(pending_work).find(|&(_, count)| count > 0) {
            Some((name, count)) => Err(format!("server {id} has {count} {name}")),
            None => Ok(()),
        }
    }

    /// Writes a checkpoint on each server of a settled cluster, and runs fsck on the stores.
    pub fn check_stores(&mut self) {
        let servers = self.get_all_shards();
        // The first checkpoint that completes may have begun before the request.
        if !(self.write_checkpoints() && self.write_checkpoints()) {
            // A server may notice an earlier fault only now, and hand over.
            let is_yielding = self
                .get_all_servers()
                .iter()
                .filter_map(|id| self.get_host(id))
                .any(|host| host.get_replicator().get_status().is_yielding);
            assert!(is_yielding, "a leader of a settled cluster changed, but no server yields");
            self.wait_until_settled();
            assert!(self.write_checkpoints() && self.write_checkpoints(), "leaders keep changing");
        }
        let stores = Vec::from_iter(servers.iter().map(|id| self.copy_leader_store(id)));
        run_fsck(stores.iter(), self.get_config().get_initial_server_count());
    }

    /// Waits for a further checkpoint of each shard. Returns false if a leader changes before.
    fn write_checkpoints(&mut self) -> bool {
        let list_counts = |cluster: &Self| {
            Vec::from_iter(cluster.get_all_shards().iter().map(|shard| {
                let count = cluster
                    .get_state_machine(shard)
                    .map(|it| it.get_status().counters.checkpoint_count);
                (cluster.find_leader(shard), count)
            }))
        };
        let initial_counts = list_counts(self);
        let has_same_leaders = |cluster: &Self| {
            list_counts(cluster)
                .iter()
                .zip(&initial_counts)
                .all(|(new, old)| new.0.is_some() && new.0 == old.0)
        };
        self.get_all_servers().iter().for_each(|id| self.apply_fault(Fault::RequestCheckpoint(id)));
        self.wait_until(PROGRESS_TIMEOUT, |cluster| {
            match list_counts(cluster).iter().zip(&initial_counts).position(|(new, old)| new == old)
            {
                Some(shard) if has_same_leaders(cluster) => {
                    Err(format!("shard {shard} has no new checkpoint"))
                }
                _ => Ok(()),
            }
        });
        has_same_leaders(self)
    }

    pub(crate) fn copy_leader_store(&self, shard: ShardId) -> MemoryStore {
        let find_store = || {
            let leader = self.find_leader(shard)?;
            let (store, _) =
                self.get_host(leader)?.iterate_stores().find(|(it, _)| it.shard == shard)?;
            self.get_disk(leader).find_store(store)
        };
        find_store().expect("a leader has a store").without_damage()
    }

    /// Starts server `id` on `disk`, which lacks something that a connected peer has seen. It must
    /// refuse without ever serving. Then starts it on its own disk again.
    pub fn check_disk_refusal(&mut self, id: MetadataServerId, disk: Disk) {
        let peers = self.get_all_servers() - id.into();
        self.apply_fault(Fault::KillServer(id));
        self.run_for(Duration::from_millis(1));
        self.wait_until_connected(peers.to_unreplicated_shards());
        // A shorter timeout can end before a peer has connected.
        self.environment.config.settings.start_timeout = Settings::default().start_timeout;
        let own_disk = self.replace_disk(id, disk);
        self.apply_fault(Fault::StartServer(id));
        self.run_until(PROGRESS_TIMEOUT, |cluster| {
            let shard = cluster.get_state_machine(id.to_unreplicated_shard());
            cluster.get_host(id).is_none() || shard.is_some_and(|shard| shard.is_serving())
        });
        let cause = self.get_exit_cause(id);
        assert!(
            matches!(cause, Some(ExitCause::Refused(_))),
            "server {id} did not refuse an old disk: {cause:?}"
        );
        self.replace_disk(id, own_disk);
        self.apply_fault(Fault::StartServer(id));
        self.wait_until_connected(self.get_all_shards());
    }
}
