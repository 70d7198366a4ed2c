//! Conditions that a cluster must reach once its faults allow it.

use std::time::Duration;

use varve_core::{Server, Settings};
use varve_proto::{ServerId, ServerSet};

use crate::cluster::{Cluster, PROGRESS_TIMEOUT};
use crate::disk::Disk;
use crate::fault::Fault;
use crate::online_fsck::run_fsck;
use crate::scheduler::Machine;
use crate::server::ExitCause;

impl Cluster {
    /// Waits until each of `servers` is serving and reaches the others.
    pub fn wait_until_connected(&mut self, servers: ServerSet) {
        self.wait_until(PROGRESS_TIMEOUT, |cluster| {
            servers.iter().try_for_each(|id| {
                let unreachable = cluster.get_unreachable_peers(id);
                let is_serving = cluster.get_server(id).is_some_and(|server| server.is_serving());
                match is_serving && (unreachable & servers).is_empty() {
                    true => Ok(()),
                    false => Err(format!("server {id} does not reach servers {unreachable:?}")),
                }
            })
        });
    }

    /// Waits until all other servers count `dead_servers` as down.
    pub fn wait_until_down(&mut self, dead_servers: ServerSet) {
        self.wait_until(PROGRESS_TIMEOUT, |cluster| {
            (cluster.get_all_servers() - dead_servers).iter().try_for_each(|id| {
                // A late frame makes its sender seem alive again.
                let has_late_frame = dead_servers.iter().any(|dead| {
                    cluster
                        .environment
                        .network
                        .has_frames_in_flight(Machine::Server(dead), Machine::Server(id))
                });
                match !has_late_frame && cluster.get_unreachable_peers(id) == dead_servers {
                    true => Ok(()),
                    false => {
                        Err(format!("server {id} has not noticed that {dead_servers:?} are down"))
                    }
                }
            })
        });
    }

    fn get_unreachable_peers(&self, id: ServerId) -> ServerSet {
        self.get_status(id).unreachable_peers.into_iter().collect()
    }

    /// Waits until the only locks on `live_servers` are those of transactions that the recovery
    /// rules cannot decide without the other servers. Returns the count of those transactions.
    pub fn wait_until_unlocked(&mut self, live_servers: ServerSet, timeout: Duration) -> usize {
        self.wait_until(timeout, |cluster| {
            let mut blocked_servers = ServerSet::EMPTY;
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
        let servers = self.get_all_servers();
        self.wait_until_connected(servers);
        self.wait_until(PROGRESS_TIMEOUT, |cluster| {
            servers.iter().try_for_each(|id| cluster.check_idle(id))
        });
        let undecided = self.get_audit().find_undecided(servers);
        assert!(undecided.is_empty(), "forgotten without a durable outcome: {undecided:?}");
    }

    fn check_idle(&self, id: ServerId) -> Result<(), String> {
        let status = self.get_status(id);
        let counts = [
            ("locked keys", status.locked_key_count as usize),
            ("unsettled transactions", status.unsettled_count as usize),
        ];
        let pending_work = self.get_server(id).into_iter().flat_map(Server::count_pending_work);
        match counts.into_iter().chain(pending_work).find(|&(_, count)| count > 0) {
            Some((name, count)) => Err(format!("server {id} has {count} {name}")),
            None => Ok(()),
        }
    }

    /// Writes a checkpoint on each server of a settled cluster, and runs fsck on the stores.
    pub fn check_stores(&mut self) {
        let servers = self.get_all_servers();
        // The first checkpoint that completes may have begun before the request.
        for _ in 0..2 {
            let count_checkpoints =
                |cluster: &Self, id| cluster.get_status(id).counters.checkpoint_count;
            let counts: Vec<u64> = servers.iter().map(|id| count_checkpoints(self, id)).collect();
            servers.iter().for_each(|id| self.apply_fault(Fault::RequestCheckpoint(id)));
            self.wait_until(PROGRESS_TIMEOUT, |cluster| {
                let is_late =
                    |id: &ServerId| count_checkpoints(cluster, *id) == counts[id.to_index()];
                servers
                    .iter()
                    .find(is_late)
                    .map_or(Ok(()), |id| Err(format!("server {id} has no new checkpoint")))
            });
        }
        run_fsck(servers.iter().map(|id| &self.get_disk(id).store));
    }

    /// Starts server `id` on `disk`, which lacks something that a connected peer has seen. It must
    /// refuse without ever serving. Then starts it on its own disk again.
    pub fn check_disk_refusal(&mut self, id: ServerId, disk: Disk) {
        let peers = self.get_all_servers() - id.into();
        self.apply_fault(Fault::KillServer(id));
        self.run_for(Duration::from_millis(1));
        self.wait_until_connected(peers);
        // A shorter timeout can end before a peer has connected.
        self.environment.config.settings.start_timeout = Settings::default().start_timeout;
        let own_disk = self.replace_disk(id, disk);
        self.apply_fault(Fault::StartServer(id));
        self.run_until(PROGRESS_TIMEOUT, |cluster| {
            cluster.get_server(id).is_none_or(|server| server.is_serving())
        });
        let cause = self.get_exit_cause(id);
        assert!(
            matches!(cause, Some(ExitCause::Refused(_))),
            "server {id} did not refuse an old disk: {cause:?}"
        );
        self.replace_disk(id, own_disk);
        self.apply_fault(Fault::StartServer(id));
        self.wait_until_connected(self.get_all_servers());
    }
}
