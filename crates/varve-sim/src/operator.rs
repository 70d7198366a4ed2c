//! What an administrator does to a simulated cluster.

use std::sync::Arc;
use std::time::Duration;

use varve_core::Rollback;
use varve_host::Host;
use varve_proto::{AccessList, ClientId, MetadataServerId, ShardId, Timestamp};
use varve_replica::{ClusterMap, GroupId, ReplicationRequest};

use crate::cluster::{Cluster, draw_clock};
use crate::fault::Fault;
use crate::server::ServerMachine;

impl Cluster {
    /// Returns the ID of the present process of client `index`.
    pub fn get_client_id(&self, index: usize) -> ClientId {
        self.clients[index].get_client().get_client_id()
    }

    /// Sends `server` the eviction of `client`. Returns false if that server is down or paused.
    pub fn evict_client(&mut self, server: MetadataServerId, client: ClientId) -> bool {
        let evicted_clients = [(client, Timestamp(self.get_time().0 as i64))].into();
        let list = AccessList { evicted_clients, ..AccessList::default() };
        let merge_list = |host: &mut varve_host::Host| host.merge_access_list(&list);
        self.servers[server.to_index()].update_host(merge_list, &mut self.environment).is_some()
    }

    /// Has the effect of SIGTERM, except that the process stays until it is killed.
    pub fn begin_shutdown(&mut self, server: MetadataServerId) {
        self.servers[server.to_index()].update_host(
            |host| host.update_replicator(|replicator| replicator.begin_shutdown()),
            &mut self.environment,
        );
    }

    /// Ends a server without replicas as SIGTERM does once its transactions are decided.
    pub fn stop_server(&mut self, server: MetadataServerId) {
        self.servers[server.to_index()].update_host(Host::begin_stop, &mut self.environment);
        let is_ready = |cluster: &Self| {
            let shard = cluster.get_state_machine(server.to_unreplicated_shard());
            shard.is_none_or(|shard| shard.is_ready_to_stop())
        };
        assert!(self.run_until(Duration::from_secs(1), is_ready), "server {server} does not stop");
        self.apply_fault(Fault::CutPower(server));
    }

    fn iterate_hosts(&self) -> impl Iterator<Item = &Host> {
        self.servers.iter().filter_map(ServerMachine::get_host)
    }

    /// Returns the latest map of a running server.
    pub fn get_map(&self) -> Arc<ClusterMap> {
        let maps = self.iterate_hosts().map(|host| host.get_replicator().get_map());
        maps.max_by_key(|map| map.sequence).expect("a server is running").clone()
    }

    /// Formats and starts a spare server.
    pub(crate) fn add_server(&mut self) {
        let clock = draw_clock(&mut self.environment);
        let config = &mut self.environment.config;
        let server = MetadataServerId(config.server_count as u8);
        config.spare_server_count -= 1;
        config.added_server_count += 1;
        config.server_count += 1;
        self.servers.push(ServerMachine::new(server, clock, config));
        self.apply_fault(Fault::StartServer(server));
        let failure_domains = vec![None; self.servers.len()];
        for machine in &mut self.servers {
            machine.update_host(
                |host| host.set_servers(failure_domains.clone()),
                &mut self.environment,
            );
        }
    }

    pub fn submit_request(
        &mut self,
        server: MetadataServerId,
        request: ReplicationRequest,
    ) -> Result<(), String> {
        let submit = |host: &mut Host| host.update_replicator(|it| it.submit_request(request));
        let result = self.servers[server.to_index()].update_host(submit, &mut self.environment);
        result.unwrap_or_else(|| Err(format!("server {server} does not respond")))
    }

    /// Has `server` apply `rollback` in its next forced recovery of `shard`.
    pub fn prepare_rollback(
        &mut self,
        server: MetadataServerId,
        shard: ShardId,
        rollback: Rollback,
    ) {
        let prepare = |host: &mut Host| host.prepare_rollback(shard, rollback);
        self.servers[server.to_index()].update_host(prepare, &mut self.environment);
    }

    /// Acts like `varve recover` for a shard that has an intact member.
    pub(crate) fn recover_shard(&mut self, group: GroupId) {
        let map = self.get_map();
        let entry = map.get_entry(group).expect("the shard exists");
        let statuses =
            Vec::from_iter(self.iterate_hosts().map(|it| it.get_replicator().get_status()));
        let source = entry.choose_recovery_source(group, statuses.iter());
        let source = source.filter(|source| source.is_complete).expect("a member is intact");
        let request = ReplicationRequest::ForceRecovery {
            group,
            version: entry.version,
            starts_empty: false,
        };
        self.submit_request(source.server, request).expect("the shard has no leader");
    }
}
